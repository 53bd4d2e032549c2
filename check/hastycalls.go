package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

// The scenario in this file gives calls of package txn deadlines that end at every stage of them.

const shortestLimit = 20 * time.Microsecond

// deleteHastily repeats a DeleteSpan with ever longer deadlines, so that on any machine some end
// just as its routes have been looked up. Once a call has succeeded, the key must be gone.
func deleteHastily(l *lab) {
	const what = "a DeleteSpan with a deadline"
	c := l.newDB()
	l.fault("delete spans with short deadlines")
	end := l.now() + time.Minute
	var limit time.Duration
	for n := 0; n < 100 && l.now() < end; n++ {
		key := fmt.Sprintf("k%d/deleted/%09d", l.rand.IntN(registers), l.nonces.Add(1))
		l.put(c, []byte(key), []byte("1"))
		l.retry(what, func() (err error) {
			for limit = max(limit/16, shortestLimit); limit < 10*second; limit += limit / 4 {
				ctx, cancel := context.WithTimeout(l.load, limit)
				_, err = c.DeleteSpan(ctx, []byte(key), []byte(key+"z"))
				cancel()
				if err == nil {
					break
				}
			}
			return err
		})
		sent := l.now()
		l.compare(kindLasting, sent, "a key after "+what, l.balances(c, accountPair{key, key}), " ")
	}
}

// getBatchesHastily lets many calls of BatchGet expire. The same client must then still be served.
func getBatchesHastily(l *lab) {
	c := l.newDB()
	ts := l.timestamp(c)
	l.fault("read batches with short deadlines")
	end := l.now() + 30*second
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			// The deadline follows the time that a call takes, so many end as replies come.
			limit := time.Millisecond
			for n := 0; n < 2000 && l.now() < end; n++ {
				if l.auditAt(c, ts, limit) == nil {
					limit = max(limit/2, shortestLimit)
				} else {
					limit = min(limit+limit/16, second)
				}
			}
		})
	}
	callers.Wait()
	l.retry("reading after expired batches", func() error { return l.auditAt(c, ts, 10*second) })
}

func (l *lab) auditAt(c *txn.DB, ts uint64, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(l.load, limit)
	defer cancel()
	var keys [][]byte
	for i := range registers {
		keys = append(keys, accountKey(i))
	}
	o := op{Kind: kindAudit, Via: "hasty", Sent: l.now(), OK: true}
	entries, err := c.Snapshot(client.Timestamp(ts)).BatchGet(ctx, keys)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		o.Value += number(entry)
	}
	l.add(o)
	return nil
}
