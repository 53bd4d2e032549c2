package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// The scenarios in this file use keys that are awkward to split between: very long ones, and raw
// ones that share more than their first eight bytes.

// useLongKeys looks up absent keys that are too long to write, often enough to have their range
// split for its heat. An operator then asks for a split at such a key.
func useLongKeys(l *lab) {
	tail := strings.Repeat("x", 15_000)
	c := l.newTxnClient()
	l.retry("writing the keys", func() error { return l.commit(c, "t", "100", "w", "100") })
	l.insist("range split --key t")
	ctx, cancel := context.WithTimeout(l.load, 25*second)
	defer cancel()
	ts := l.timestamp(c)
	l.fault("look up long keys")
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for ctx.Err() == nil {
				key := fmt.Sprintf("user/%.8s%s", rand.Text(), tail)
				_, _ = c.GetSnapshot(ts).Get(l.load, []byte(key))
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	readers.Wait()
	_, stderr, code := l.command(20*second, "range split --no-wait --key v/"+tail)
	l.fault("ask for a split at a long key: exit %d: %.200s", code, stderr)
	l.settleStores()
}

// loseTwoInTurn loses one node of four for good, and another once that has been repaired. Both stay
// dead, and every range must still have a majority.
func loseTwoInTurn(l *lab) {
	victims := l.shuffled(l.stores)[:2]
	victims[0].powerOff()
	l.settleStores()
	victims[1].powerOff()
	l.hold(10*second, "a second node is lost, after the repair", mustServe)
	c := l.newTxnClient()
	sent := l.now()
	l.compare(kindConstant, sent, "the keys beside the long ones",
		l.balances(c, accountPair{"t", "w"}), beforeTransfer)
}

// rawRange returns the range and the replicas along which a raw client reaches a key. It asks for
// the route, since the command line may be wrong about which position a key has.
func (l *lab) rawRange(key string) (id uint64, nodes []uint64) {
	router := l.newRouter()
	defer router.Close()
	l.retry("finding the route of "+key, func() error {
		ctx, cancel := context.WithTimeout(l.load, requestTimeout)
		defer cancel()
		route, err := router.Locate(ctx, []byte(key))
		if err != nil {
			return err
		}
		id = route.Range
		for _, replica := range route.Replicas {
			nodes = append(nodes, replica.Node)
		}
		return nil
	})
	return id, nodes
}

// splitRawKeys accepts a refusal, but not a split that parts nothing.
func splitRawKeys(l *lab) {
	sent := l.now()
	if l.operate(30*second, "range split --key raw:payments/5000") {
		below, _ := l.rawRange("payments/1000")
		above, _ := l.rawRange("payments/9000")
		l.compare(kindPlaced, sent, "whether a split at a long raw key parts its neighbours",
			below != above, true)
	}
}

// scanAcrossRawBound requires that, if such a split is accepted, transactional scans still end.
func scanAcrossRawBound(l *lab) {
	c := l.newTxnClient()
	l.retry("writing the keys", func() error { return l.commit(c, "o", "1", "q", "1") })
	splitRawKeys(l)
	sent := l.now()
	count := 0
	it, err := l.newTxnClient().GetSnapshot(l.timestamp(c)).Iter([]byte("o"), []byte("r"))
	for ; err == nil && it.Valid(); err = it.Next() {
		count++
	}
	l.compare(kindScan, sent, "a scan across a long raw bound",
		fmt.Sprintf("%d keys, %.200v", count, err), "2 keys, <nil>")
}

// keepFiveReplicas asks for five replicas of a short raw prefix and a long one, and then loses two
// disks at once. A rule may be refused, but one that is accepted must cover its keys.
func keepFiveReplicas(l *lab) {
	c := l.newRawClient()
	var keys []string
	for _, prefix := range []string{"ledger", "transfers"} {
		const rule = "rule set %[1]s --replicas 5 --start raw:%[1]s/ --end raw:%[1]s0 --yes"
		if l.operate(30*second, rule, prefix) {
			keys = append(keys, prefix+"/1042")
		}
	}
	lacksReplicas := func(key string) bool {
		sent := l.now()
		_, nodes := l.rawRange(key)
		for ; len(nodes) != 5 && l.now() < sent+long; _, nodes = l.rawRange(key) {
			time.Sleep(second)
		}
		l.compare(kindPlaced, sent, "the replicas of the raw key "+key, len(nodes), 5)
		return len(nodes) != 5
	}
	keys = slices.DeleteFunc(keys, lacksReplicas)
	time.Sleep(6 * second) // The last learners get their votes.
	put := func(key, value string) {
		l.retry("writing "+key, func() error { return c.Put(l.load, []byte(key), []byte(value)) })
	}
	for _, key := range keys {
		put(key, "100")
	}
	victims := l.shuffled(l.stores)[:2]
	each(victims, (*machine).powerOff)
	for _, key := range keys {
		l.expectRaw(c, "with two of five replicas lost", key, "100")
		put(key, "200")
	}
	each(victims, (*machine).start)
}

// fillOnePrefix writes ten times split_bytes of raw keys that cannot be split apart, and then loses
// a node. Their range may stay whole, but it must be repaired, and must not shed empty ranges.
func fillOnePrefix(l *lab) {
	const mostRanges = registers + 32 // Even ranges of half of split_bytes would be only 20.
	c := l.newRawClient()
	l.insist("settings set split_bytes=2MB")
	value := make([]byte, 100_000)
	for i := range 200 {
		rand.Read(value)
		key := fmt.Appendf(nil, "payments/%06d", i)
		l.retry("filling a range", func() error { return c.Put(l.load, key, value) })
	}
	sent := l.now()
	var o overview
	for l.now() < sent+long && o.Census.Ranges <= mostRanges {
		time.Sleep(second / 2)
		l.query(&o, "status")
	}
	l.compare(kindPlaced, sent, fmt.Sprintf("whether %d ranges are few for 20 MB", o.Census.Ranges),
		o.Census.Ranges <= mostRanges, true)
	if o.Census.Ranges > mostRanges {
		l.insist("settings set split_bytes=256MB") // The splits would starve the other scenarios.
	}
	_, nodes := l.rawRange("payments/000100")
	l.storeOf(nodes[0]).powerOff()
	l.settleStores()
}
