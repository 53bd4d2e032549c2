package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client"
)

// The scenarios in this file hold package txn to promise 51. In an outage it can read at a
// timestamp that it has, along the routes that it has.

// oldReads is the name in the record of a client that reads at one timestamp throughout.
const oldReads = "old-reads"

// startOldReads returns once that client has been served by every range.
func (l *lab) startOldReads() {
	c := l.newDB()
	for prefix := range registers {
		key := fmt.Sprintf("k%d/constant", prefix)
		l.put(c, []byte(key), []byte("1"))
		snapshot := c.Snapshot(client.Timestamp(l.timestamp(c)))
		l.every(150*time.Millisecond, func() {
			o := op{Kind: kindConstant, Via: oldReads, Key: key, Want: "1", Sent: l.now()}
			found, err := snapshot.Get(l.load, []byte(key))
			o.Saw = string(found)
			o.OK = err == nil
			l.add(o)
		})
	}
	l.awaitServed(oldReads)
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
func (l *lab) awaitServed(clients ...string) {
	since := l.now()
	l.await("serving the clients", func() string {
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

// expectServed records that every range must serve each of the clients, for a period.
func (l *lab) expectServed(clients []string, from, to time.Duration, why string) {
	for _, via := range clients {
		l.addWindow(window{Fact: clientServed, Via: via, Why: why, From: from, To: to})
	}
}

// judgeClientService is judgeOutage for one client.
func judgeClientService(r *record, fail failFunc) {
	for _, w := range r.Windows {
		if w.Fact != clientServed {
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
	l.startOldReads()
	o := l.beginOutage(fail)
	l.expect(keysServed, allKeys, o.began, o.began+servingLease, "the members are down")
	l.expectServed([]string{oldReads}, o.began, o.began+servingLease, "in an outage")
	meanwhile()
	l.hold(o.down+servingLease-l.now(), "the leases last")
	l.endOutage(o, revive)
	l.expectServed([]string{oldReads}, l.now()-10*second, l.now(), "once the members are back")
	l.insist("resume")
	l.settle()
}

// serveInOutage leaves the ranges wherever the planner has put them, and all nodes alive.
func serveInOutage(l *lab) {
	l.serveThroughOutage((*machine).powerOff, (*machine).start, func() {})
}

// loseBystandersInOutage has two nodes that hold no replica fail. Each node keeps three of its five
// notaries.
func loseBystandersInOutage(l *lab) {
	stores := l.shuffled(l.stores)
	l.gather(func(int) []*machine { return stores[:3] })
	l.serveThroughOutage((*machine).pause, (*machine).resume, func() {
		l.hold(5*second, "the members hang")
		stores[4].pause()
		l.hold(5*second, "so does a storage node")
		stores[5].powerOff()
	})
}
