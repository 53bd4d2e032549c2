package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
)

// The scenarios in this file let the cluster collect garbage by itself, as in
// docs/garbage-collection.md.

// lifetime is the shortest that can be set.
const lifetime = 10 * second

// changingKey is written and deleted all the time, so it always has garbage.
func changingKey(prefix int) []byte { return fmt.Appendf(nil, "k%d/changing", prefix) }

type batchReader interface {
	BatchGet(context.Context, [][]byte) (map[string][]byte, error)
}

// view is what a snapshot or a transaction held when it was first read.
type view struct {
	reader  batchReader
	began   time.Duration
	content string
}

func (l *lab) readContent(reader batchReader) (string, error) {
	ctx, cancel := context.WithTimeout(l.load, longestStall)
	defer cancel()
	var keys [][]byte
	for prefix := range registers {
		keys = append(keys, changingKey(prefix), accountKey(prefix))
	}
	found, err := reader.BatchGet(ctx, keys)
	return fmt.Sprintf("%s", found), err
}

// newView reads a new snapshot, which only the lifetime protects.
func (l *lab) newView(c *txn.DB) (v view, ts client.Timestamp, err error) {
	v.began = l.now()
	ts, err = c.Timestamp(l.load)
	if err == nil {
		v.reader = c.Snapshot(ts)
		v.content, err = l.readContent(v.reader)
	}
	return v, ts, err
}

// reread requires the same values as before, or else an error, which it returns.
func (l *lab) reread(v view) error {
	sent := l.now()
	content, err := l.readContent(v.reader)
	age := l.now() - v.began
	if err == nil {
		l.compare(kindConstant, sent, fmt.Sprint("a snapshot of the age ", age), content, v.content)
	}
	if errors.Is(err, txn.ErrTooOld) && age < lifetime {
		l.observe("state/collected", "a snapshot of the age %v is too old", age)
	}
	return err
}

// collectEagerly also starts the clients that make garbage, and read around the safe point.
func collectEagerly(l *lab) {
	l.insist("gc set --lifetime %v --yes", lifetime)
	c := l.newDB()
	l.every(50*time.Millisecond, func() {
		key := changingKey(rand.N(registers))
		if coin() {
			_ = c.Put(l.load, key, digits(l.nonces.Add(1)))
		} else {
			_ = c.Delete(l.load, key)
		}
	})
	var views []view
	l.every(second/2, func() {
		v, _, err := l.newView(c)
		if err != nil {
			return
		}
		views = append(views[max(0, len(views)-80):], v)
		for range 8 {
			_ = l.reread(views[rand.N(len(views))])
		}
	})
}

// awaitCollection returns once a snapshot that is new now has been collected.
func awaitCollection(l *lab) {
	c := l.newDB()
	defer c.Close()
	var v view
	l.retry("reading a snapshot", func() (err error) {
		v, _, err = l.newView(c)
		return err
	})
	l.await("collecting a snapshot", func() string {
		if err := l.reread(v); !errors.Is(err, txn.ErrTooOld) {
			stdout, _, _ := l.command(5*second, "gc")
			return fmt.Sprintf("its error is %v, and gc says %q", err, stdout)
		}
		return ""
	})
	l.note("a snapshot was collected after %v", l.now()-v.began)
}

// abandonTransfers has gateways die amid transfers, and overwrites their primary keys. Nobody reads
// the other keys until the faults are over and the garbage has been collected.
func abandonTransfers(faults func(*lab)) func(*lab) {
	return func(l *lab) {
		c := l.newDB()
		defer c.Close()
		told := map[accountPair]error{}
		for i := range 6 {
			p := l.newAccountPair(c)
			told[p] = l.transferAndDie(p, []string{beforePrimary, afterPrimary}[min(i, 1)])
			if i > 0 {
				l.overwrite(c, p.payer)
			}
		}
		faults(l)
		awaitCollection(l)
		for p, err := range told {
			l.judgeTransfer(c, p, "a transfer was left to the collector", err)
		}
	}
}

func collectBesideDeadNode(l *lab) {
	m := l.busiestStore()
	m.kill()
	awaitCollection(l)
	m.start()
	l.settleStores()
}

// stopPayees takes the majority of the payees' ranges away, for longer than a commit record lives.
func stopPayees(l *lab) {
	stores := l.shuffled(l.stores)
	l.gather(func(prefix int) []*machine { return stores[2*(prefix/(registers/2)):][:3] })
	abandonTransfers(func(l *lab) {
		each(stores[3:], (*machine).kill)
		l.hold(2*lifetime, "the payees' ranges have no majority", keysDown)
		l.operate(10*second, "member handover")
		l.hold(3*lifetime, "the leader is new", keysDown)
		each(stores[3:], (*machine).start)
		l.settleStores()
	})(l)
	l.insist("resume")
}

// holdThroughFailovers keeps one snapshot by a transaction, and then another by an operator's hold.
func holdThroughFailovers(l *lab) {
	c := l.newDB()
	outlast := func(v view, how string, f silence) {
		leader := l.leaderFirst()[0]
		f.begin(leader)
		l.hold(3*lifetime, how+", and the leader "+f.name)
		f.end(leader)
		l.settle()
		if err := l.reread(v); errors.Is(err, txn.ErrTooOld) {
			l.observe("state/collected", "%s, and yet: %v", how, err)
		}
	}
	t, err := c.Begin(l.load)
	must(err)
	v := view{reader: t, began: l.now()}
	l.retry("reading in a transaction", func() error {
		v.content, err = l.readContent(t)
		return err
	})
	outlast(v, "a transaction runs", frozen)

	var ts client.Timestamp
	l.retry("reading a snapshot", func() error {
		v, ts, err = l.newView(c)
		return err
	})
	l.insist("gc hold audit %d --for 1h", uint64(ts))
	t.Rollback()
	outlast(v, "a service holds a snapshot", dead)
	l.insist("gc release audit")
	awaitCollection(l)
}
