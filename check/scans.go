package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/txn"
)

// The scenarios in this file scan keys that never change, while their ranges split and merge. A
// scan may fail, but one that ends without an error must have returned each key once, in order.

// scannedKeys lie above all the registers.
var scannedKeys = strings.Fields("sa1 sb1 sc1 sd1 se1 sf1 sg1 sh1 si1 sj1 sk1 sl1 sm1 sn1")

func calm(l *lab) { l.hold(25*second, "nothing fails", mustServe) }

func scanAmidChurn(l *lab) {
	txns := l.newDB()
	for _, key := range scannedKeys {
		l.retry("writing the keys", func() error { return l.commit(txns, key, "1") })
	}
	l.insist("range split --key s")
	for _, key := range []string{"sc", "se", "sg", "si", "sk"} {
		// Many of these are refused, because a neighbour is changing.
		l.every(100*time.Millisecond, func() {
			l.command(5*second, "range split --key "+key)
			l.command(5*second, "range merge --key "+key)
		})
	}
	// Each client has its own cache of routes, and so its own chance to meet a merge halfway.
	for i := range 6 {
		txns := l.newDB()
		l.every(15*time.Millisecond, func() { l.scanTxn(txns, []byte("s"), []byte("t"), i > 0) })
	}
	l.every(200*time.Millisecond, func() { l.scanTxn(txns, []byte("k"), []byte("t"), coin()) })
	l.every(200*time.Millisecond, func() { l.scanTxn(txns, nil, nil, coin()) })
}

func coin() bool { return rand.N(2) == 0 }

// scanTxn also audits the bank, if the span holds its accounts.
func (l *lab) scanTxn(c *txn.DB, start, end []byte, isReverse bool) {
	sent := l.now()
	pairs, err := l.scan(c, start, end, anyOf(0, 2+rand.N(20)), isReverse)
	if err != nil {
		return
	}
	var keys []string
	total := uint64(0)
	for _, pair := range pairs {
		key := string(pair.Key)
		if strings.HasPrefix(key, "s") {
			keys = append(keys, key)
		} else if strings.HasSuffix(key, "/account") {
			total += number(pair.Value)
		}
	}
	l.addScan(sent, fmt.Sprintf("keys from %q to %q", start, end), keys, isReverse)
	if string(start) < "s" {
		l.compare(kindScan, sent, direction(isReverse)+" of the bank", total, bankTotal)
	}
}

// scan reads a span in one snapshot, in batches of a size, or at once if that is 0.
func (l *lab) scan(c *txn.DB, start, end []byte, batch int, isReverse bool) ([]txn.Pair, error) {
	ctx, cancel := context.WithTimeout(l.load, time.Minute)
	defer cancel()
	t, err := c.Begin(ctx)
	if err != nil {
		return nil, err
	}
	next := t.Scan
	if isReverse {
		next = t.ReverseScan
	}
	var all []txn.Pair
	for {
		pairs, err := next(ctx, start, end, batch)
		all = append(all, pairs...)
		if err != nil || batch == 0 || len(pairs) < batch {
			return all, err
		}
		last := pairs[len(pairs)-1].Key
		if !isReverse {
			start = append(slices.Clone(last), 0)
		} else if string(last) == string(start) {
			return all, nil
		} else {
			end = last
		}
	}
}

func (l *lab) addScan(sent time.Duration, what string, keys []string, isReverse bool) {
	if isReverse {
		slices.Reverse(keys)
	}
	l.compare(kindScan, sent, direction(isReverse)+" of "+what, keys, scannedKeys)
}

func direction(isReverse bool) string {
	if isReverse {
		return "a reverse scan"
	}
	return "a forward scan"
}

// scanOddBounds scans over the empty key, and over a bound that was asked for as an encoded key
// with one more byte.
func scanOddBounds(l *lab) {
	c := l.newDB()
	keys := []string{"", "a", "b", "c", "d", "e"}
	if err := l.commit(c, "", "1"); err != nil {
		l.note("the empty key is refused: %v", err)
		keys = keys[1:]
	}
	for _, key := range keys {
		l.put(c, []byte(key), []byte("1"))
	}
	_, header := l.coordinator()
	bound := append(position("c"), 0)
	l.await("splitting", func() string {
		conn := l.dial(l.leaderFirst()[0].addr(), "admin")
		defer conn.Close()
		answer, err := pdpb.NewPDClient(conn).SplitRegions(l.load,
			&pdpb.SplitRegionsRequest{Header: header, SplitKeys: [][]byte{bound}})
		l.fault("split at %x: %v %v", bound, answer, err)
		var ranges []rangeInfo
		if !l.query(&ranges, "range list") || len(ranges) == registers {
			return "no range was added"
		}
		return ""
	})
	for _, isReverse := range []bool{true, false} {
		for batch := range len(keys) + 1 {
			l.retry(direction(isReverse), func() error {
				return l.scanFew(c, keys, batch, isReverse)
			})
		}
	}
}

// scanFew scans from the first of the keys to f.
func (l *lab) scanFew(c *txn.DB, want []string, batch int, isReverse bool) error {
	sent := l.now()
	pairs, err := l.scan(c, []byte(want[0]), []byte("f"), batch, isReverse)
	if err != nil {
		return err
	}
	var keys []string
	for _, pair := range pairs {
		keys = append(keys, string(pair.Key))
	}
	if isReverse {
		slices.Reverse(keys)
	}
	question := fmt.Sprintf("%s from %q in batches of %d", direction(isReverse), want[0], batch)
	l.compare(kindScan, sent, question, fmt.Sprintf("%q", keys), fmt.Sprintf("%q", want))
	return nil
}
