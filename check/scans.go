package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/util/codec"
)

// The scenarios in this file scan keys that never change, while their ranges split and merge. A
// scan may fail, but one that ends without an error must have returned each key once, in order.

// scannedKeys exist both as raw and as transactional keys. They lie above all the registers.
var scannedKeys = strings.Fields("sa1 sb1 sc1 sd1 se1 sf1 sg1 sh1 si1 sj1 sk1 sl1 sm1 sn1")

func calm(l *lab) { l.hold(25*second, "nothing fails", mustServe) }

func scanAmidChurn(l *lab) {
	txns := l.newTxnClient()
	raw := l.newRawClient()
	for _, key := range scannedKeys {
		l.retry("writing the keys", func() error { return l.commit(txns, key, "1") })
		l.retry("writing the keys", func() error {
			return raw.Put(l.load, []byte(key), []byte("1"))
		})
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
		txns := l.newTxnClient()
		raw := l.newRawClient()
		l.every(15*time.Millisecond, func() { l.scanTxn(txns, []byte("s"), []byte("t"), i > 0) })
		l.every(15*time.Millisecond, func() { l.scanRaw(raw, i > 0) })
	}
	l.every(200*time.Millisecond, func() { l.scanTxn(txns, []byte("k"), []byte("t"), coin()) })
	l.every(200*time.Millisecond, func() { l.scanTxn(txns, nil, nil, coin()) })
}

func coin() bool { return rand.N(2) == 0 }

// scanTxn also audits the bank, if the span holds its accounts.
func (l *lab) scanTxn(c *txnkv.Client, start, end []byte, isReverse bool) {
	sent := l.now()
	txn, err := c.Begin()
	if err != nil {
		return
	}
	txn.GetSnapshot().SetScanBatchSize(2 + rand.N(20))
	open := func() (iterator, error) { return txn.Iter(start, end) }
	if isReverse {
		open = func() (iterator, error) { return txn.IterReverse(end, start) }
	}
	var keys []string
	total := uint64(0)
	it, err := open()
	for ; err == nil && it.Valid(); err = it.Next() {
		key := string(it.Key())
		if strings.HasPrefix(key, "s") {
			keys = append(keys, key)
		} else if strings.HasSuffix(key, "/account") {
			total += number(it.Value())
		}
	}
	if err != nil {
		return
	}
	what := fmt.Sprintf("transactional keys from %q to %q", start, end)
	l.addScan(sent, what, keys, isReverse)
	if string(start) < "s" {
		l.compare(kindScan, sent, direction(isReverse)+" of the bank", total, bankTotal)
	}
}

// iterator is the part of the stock client's own, whose package is internal, that a scan needs.
type iterator interface {
	Valid() bool
	Next() error
	Key() []byte
	Value() []byte
}

func (l *lab) scanRaw(c *rawkv.Client, isReverse bool) {
	sent := l.now()
	var found [][]byte
	var err error
	if isReverse {
		found, _, err = c.ReverseScan(l.load, []byte("t"), []byte("s"), 100)
	} else {
		found, _, err = c.Scan(l.load, []byte("s"), []byte("t"), 100)
	}
	if err != nil {
		return
	}
	var keys []string
	for _, key := range found {
		keys = append(keys, string(key))
	}
	l.addScan(sent, "raw keys", keys, isReverse)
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
// with one more byte. Each scan may fail, but a plain one in each direction must succeed.
func scanOddBounds(l *lab) {
	c := l.newTxnClient()
	keys := []string{"", "a", "b", "c", "d", "e"}
	for _, key := range keys {
		l.retry("writing the keys", func() error { return l.commit(c, key, "1") })
	}
	_, header := l.coordinator()
	bound := append(codec.EncodeBytes(nil, []byte("c")), 0)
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
		for batch := 2; batch <= len(keys); batch++ {
			_ = l.scanFew(c, keys, batch, isReverse)
			l.retry(direction(isReverse), func() error {
				return l.scanFew(c, keys[1:], batch, isReverse)
			})
		}
	}
}

// scanFew scans from the first of the keys to f, and ends a scan that gives too many.
func (l *lab) scanFew(c *txnkv.Client, want []string, batch int, isReverse bool) error {
	sent := l.now()
	txn, err := c.Begin()
	if err != nil {
		return err
	}
	txn.GetSnapshot().SetScanBatchSize(batch)
	open := func() (iterator, error) { return txn.Iter([]byte(want[0]), []byte("f")) }
	if isReverse {
		open = func() (iterator, error) { return txn.IterReverse([]byte("f"), []byte(want[0])) }
	}
	var keys []string
	ended := make(chan error, 1)
	go func() {
		it, err := open()
		for ; err == nil && it.Valid() && len(keys) <= len(want); err = it.Next() {
			keys = append(keys, string(it.Key()))
		}
		ended <- err
	}()
	select {
	case err = <-ended:
	case <-time.After(stuckAfter): // The client can loop inside one call, which takes no context.
		panic(abandoned{"live/stuck", direction(isReverse) + " never ends"})
	}
	if err != nil {
		return err
	}
	if isReverse {
		slices.Reverse(keys)
	}
	question := fmt.Sprintf("%s from %q in batches of %d", direction(isReverse), want[0], batch)
	l.compare(kindScan, sent, question, fmt.Sprintf("%q", keys), fmt.Sprintf("%q", want))
	return nil
}
