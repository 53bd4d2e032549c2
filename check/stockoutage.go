package main

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/rawkv"
)

// The scenarios in this file hold client-go to promise 51. The storage nodes tell it from other
// clients, and treat it by whether its connection has a stream of batches, and since when. Any call
// but a swap opens one. Every client has its routes beforehand, since none is given in an outage.

// These are the clients' names in the record.
const (
	oldStreams = "old-streams" // It has put keys since before the outage.
	oldSwaps   = "old-swaps"   // It swaps, on connections that have such streams.
	oldReads   = "old-reads"   // It has read at one timestamp since before the outage.
	newStreams = "new-streams" // It only swaps until the outage, and then puts keys.
	onlySwaps  = "only-swaps"  // It never opens a stream.
)

var outageClients = []string{oldStreams, oldSwaps, oldReads, newStreams, onlySwaps}

func (l *lab) newSwappingClient() *rawkv.Client {
	return l.newRawClient().SetAtomicForCAS(true)
}

func (l *lab) insertWith(c *rawkv.Client, via string, prefix int) {
	o := op{Kind: kindInsert, Via: via, Key: l.newKey(prefix)}
	l.write(o, func() error { return c.Put(l.load, []byte(o.Key), []byte("1")) })
}

// swapper returns a function that swaps one key. It never reads, which would open a stream.
func (l *lab) swapper(c *rawkv.Client, via string, prefix int) func() {
	key := fmt.Sprintf("k%d/swapped/%s", prefix, via)
	var old []byte
	return func() {
		o := op{Kind: kindSwap, Via: via, Key: key, Count: number(old), Sent: l.now()}
		o.Value = l.nonces.Add(1)
		found, isSwapped, err := c.CompareAndSwap(l.load, []byte(key), old, digits(o.Value))
		o.OK = err == nil
		if isSwapped {
			old = digits(o.Value)
		} else if o.OK {
			o.Kind = kindNoSwap
			old = found
		}
		l.add(o)
	}
}

// startOutageClients returns once each client has been served by every range. The caller sets the
// flag when the members are down.
func (l *lab) startOutageClients() (isOutage *atomic.Bool) {
	const pause = 150 * time.Millisecond
	isOutage = new(atomic.Bool)
	old := l.newSwappingClient()
	late := l.newSwappingClient()
	streamless := l.newSwappingClient()
	txns := l.newTxnClient()
	for prefix := range registers {
		l.every(pause, func() { l.insertWith(old, oldStreams, prefix) })
		l.every(pause, l.swapper(old, oldSwaps, prefix))
		l.every(pause, l.swapper(streamless, onlySwaps, prefix))
		swap := l.swapper(late, newStreams, prefix)
		l.every(pause, func() {
			if isOutage.Load() {
				l.insertWith(late, newStreams, prefix)
			} else {
				swap()
			}
		})
		key := fmt.Sprintf("k%d/constant", prefix)
		l.retry("writing "+key, func() error { return l.commit(txns, key, "1") })
		ts := l.timestamp(txns)
		l.every(pause, func() {
			o := op{Kind: kindConstant, Via: oldReads, Key: key, Want: "1", Sent: l.now()}
			found, err := txns.GetSnapshot(ts).Get(l.load, []byte(key))
			o.Saw = string(found.Value)
			o.OK = err == nil
			l.add(o)
		})
	}
	l.awaitStock(outageClients...)
	time.Sleep(3 * second) // The nodes' heartbeats confirm the streams.
	return isOutage
}

// servedTo returns the calls of one client that the range of a prefix has served.
func (r *record) servedTo(via string, prefix int) (served []op) {
	start := fmt.Sprintf("k%d/", prefix)
	for _, o := range r.Ops {
		if o.OK && o.Via == via && strings.HasPrefix(o.Key, start) {
			served = append(served, o)
		}
	}
	return served
}

// awaitStock returns once every range has served a new call of each of these clients.
func (l *lab) awaitStock(clients ...string) {
	since := l.now()
	l.await("serving the stock clients", func() string {
		r := l.snapshot()
		for _, via := range clients {
			for prefix := range registers {
				if _, isServed := firstAnswer(r.servedTo(via, prefix), since); !isServed {
					return fmt.Sprintf("%s gets nothing from k%d", via, prefix)
				}
			}
		}
		return ""
	})
}

// expectStock records that every range must serve each of the stock clients, for a period.
func (l *lab) expectStock(clients []string, from, to time.Duration, why string) {
	for _, via := range clients {
		l.addWindow(window{Fact: stockServed, Via: via, Why: why, From: from, To: to})
	}
}

// judgeStockService is judgeOutage for one stock client.
func judgeStockService(r *record, fail failFunc) {
	for _, w := range r.Windows {
		if w.Fact != stockServed {
			continue
		}
		for prefix := range registers {
			gap := longestGap(r.servedTo(w.Via, prefix), w.From, w.To)
			if gap > longestStall {
				fail(w.From, "%s, %s got nothing from k%d for %v", w.Why, w.Via, prefix, gap)
			}
		}
	}
}

// serveThroughOutage requires every range to serve for as long as the leases last, and afterwards.
// meanwhile runs early in the outage.
func (l *lab) serveThroughOutage(fail, revive func(*machine), meanwhile func()) {
	l.freezeRoutes()
	isOutage := l.startOutageClients()
	o := l.beginOutage(fail)
	isOutage.Store(true)
	l.expect(keysServed, allKeys, o.began, o.began+servingLease, "the members are down")
	l.expectStock(outageClients, o.began, o.began+servingLease, "in an outage")
	meanwhile()
	l.hold(o.down+servingLease-l.now(), "the leases last")
	l.endOutage(o, revive)
	l.expectStock(outageClients, l.now()-10*second, l.now(), "once the members are back")
	l.insist("resume")
	l.settle()
}

// serveStockInOutage leaves the ranges wherever the planner has put them, and all nodes alive.
func serveStockInOutage(l *lab) {
	l.serveThroughOutage((*machine).powerOff, (*machine).start, func() {})
}

// loseBystandersInOutage has the nodes that hold no replica fail one after the other, all but one.
// The time until half of them have failed is also judged by itself, so that what is known to be
// refused afterwards cannot hide a finding there.
func loseBystandersInOutage(l *lab) {
	stores := l.shuffled(l.stores)
	l.gather(func(int) []*machine { return stores[:3] })
	bystanders := stores[4:]
	l.serveThroughOutage((*machine).pause, (*machine).resume, func() {
		began := l.now()
		for i, m := range bystanders {
			l.hold(5*second, "the members hang")
			if i == 1 {
				const why = "while most outsiders are alive"
				l.expect(keysServed, allKeys, began, l.now(), why)
				l.expectStock([]string{oldStreams, oldSwaps, oldReads}, began, l.now(), why)
			}
			[]func(){m.pause, m.powerOff}[i%2]()
		}
	})
}
