package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client"
)

// The scenarios in this file use keys that are awkward to split between: very long ones, and
// ones that share more than their first eight bytes.

// useLongKeys looks up absent keys that are too long to write, often enough to have their range
// split for its heat. An operator then asks for a split at such a key.
func useLongKeys(l *lab) {
	tail := strings.Repeat("x", 15_000)
	c := l.newDB()
	l.retry("writing the keys", func() error { return l.commit(c, "t", "100", "w", "100") })
	l.insist("range split --key t")
	addr, route := l.leaderOf("user/")
	ctx, cancel := context.WithTimeout(l.load, 25*second)
	defer cancel()
	ts := l.timestamp(c)
	l.fault("look up long keys")
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for ctx.Err() == nil {
				key := fmt.Sprintf("user/%.8s%s", rand.Text(), tail)
				_, _ = l.direct.node(addr).KvGet(ctx,
					&kvrpcpb.GetRequest{Context: route, Key: []byte(key), Version: ts})
				_, _ = c.Snapshot(client.Timestamp(ts)).Get(ctx, []byte(key))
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
	c := l.newDB()
	sent := l.now()
	l.compare(kindConstant, sent, "the keys beside the long ones",
		l.balances(c, accountPair{"t", "w"}), beforeTransfer)
}

// rangeAt returns the range that holds a position, and its nodes. It asks for the route, since the
// command line may be wrong about which position a key has.
func (l *lab) rangeAt(at []byte) (id uint64, nodes []uint64) {
	router := l.newRouter()
	defer router.Close()
	l.retry("finding a route", func() error {
		ctx, cancel := context.WithTimeout(l.load, requestTimeout)
		defer cancel()
		route, err := router.Locate(ctx, at)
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
		below, _ := l.rangeAt([]byte("payments/1000"))
		above, _ := l.rangeAt([]byte("payments/9000"))
		l.compare(kindPlaced, sent, "whether a split at a long raw key parts its neighbours",
			below != above, true)
	}
}

// scanAcrossRawBound requires that, if such a split is accepted, transactional scans still end.
func scanAcrossRawBound(l *lab) {
	c := l.newDB()
	l.retry("writing the keys", func() error { return l.commit(c, "o", "1", "q", "1") })
	splitRawKeys(l)
	sent := l.now()
	snapshot := l.newDB().Snapshot(client.Timestamp(l.timestamp(c)))
	pairs, err := snapshot.Scan(l.load, []byte("o"), []byte("r"), 0)
	l.compare(kindScan, sent, "a scan across a long raw bound",
		fmt.Sprintf("%d keys, %.200v", len(pairs), err), "2 keys, <nil>")
}

// keepFiveReplicas asks for five replicas of a short prefix and a long one, and then loses two
// disks at once. Each rule must cover its keys.
func keepFiveReplicas(l *lab) {
	c := l.newDB()
	var keys []string
	for _, prefix := range []string{"ledger", "transfers"} {
		const rule = "rule set %[1]s --replicas 5 --start %[1]s/ --end %[1]s0 --yes"
		l.insist(rule, prefix)
		keys = append(keys, prefix+"/1042")
	}
	lacksReplicas := func(key string) bool {
		sent := l.now()
		_, nodes := l.rangeAt(position(key))
		for ; len(nodes) != 5 && l.now() < sent+long; _, nodes = l.rangeAt(position(key)) {
			time.Sleep(second)
		}
		l.compare(kindPlaced, sent, "the replicas of the key "+key, len(nodes), 5)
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
		l.expectValue(c, "with two of five replicas lost", key, "100")
		put(key, "200")
	}
	each(victims, (*machine).start)
}

// fillOnePrefix writes ten times split_bytes of keys with one long prefix, and then loses a
// node. Their ranges must be repaired, and must not shed empty ranges.
func fillOnePrefix(l *lab) {
	const mostRanges = registers + 32 // Even ranges of half of split_bytes would be only 20.
	c := l.newDB()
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
	_, nodes := l.rangeAt(position("payments/000100"))
	l.storeOf(nodes[0]).powerOff()
	l.settleStores()
}
