package main

import (
	"context"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
)

// The scenarios in this file recover from a member whose routes are old. Storage nodes then confirm
// their ranges by digests, in which some ranges have changed and others have not.

// idleRanges have no traffic, so a deposed leader of one does not find out by itself.
const idleRanges = 40

func idleKey(i int) string { return fmt.Sprintf("z%02d/key", i) }

// splitIdleRanges splits at the keys of a format, for each step'th of those ranges.
func (l *lab) splitIdleRanges(format string, step int) {
	stock := l.newStockClient()
	defer stock.Close()
	var bounds [][]byte
	for i := 0; i < idleRanges; i += step {
		bounds = append(bounds, position(fmt.Sprintf(format, i)))
	}
	l.retry("splitting", func() error {
		answer, err := stock.SplitRegions(l.load, bounds)
		if err == nil && answer.FinishedPercentage < 100 {
			return fmt.Errorf("only %d%% are done", answer.FinishedPercentage)
		}
		return err
	})
}

// watchIdleRoutes asks for one route at a time, since one that is withheld would fail a whole scan.
func (l *lab) watchIdleRoutes() {
	servers, header := l.coordinator()
	for i := range idleRanges {
		request := &pdpb.GetRegionRequest{Header: header, RegionKey: position(idleKey(i))}
		l.every(second/3, func() {
			ctx, cancel := context.WithTimeout(l.load, requestTimeout)
			defer cancel()
			sent := l.now()
			answer, _ := anyOf(servers...).GetRegion(ctx, request)
			if r := answer.GetRegion(); r != nil {
				l.add(op{Kind: kindRoute, Via: idleKey(i), Key: idleKey(i),
					Value: r.RegionEpoch.Version, Sent: sent, OK: true})
				l.add(op{Kind: kindReplicas, Via: idleKey(i), Key: fmt.Sprint(r.Id),
					Value: r.RegionEpoch.ConfVer, Sent: sent, OK: true})
			}
		})
	}
}

func (l *lab) awaitIdleRoutes() {
	l.awaitAnswers("a route for each idle range", idleRanges, func(o op) bool {
		return o.Kind == kindRoute && o.Via == o.Key
	})
}

// stopWithRoutes returns a member that has stored the present routes, and will hear of no others.
func (l *lab) stopWithRoutes() *machine {
	l.awaitIdleRoutes()
	time.Sleep(5 * second)
	m := l.shuffled(l.members)[0]
	m.stop()
	return m
}

func (l *lab) recoverOnlyFrom(survivor *machine) {
	each(without(l.members, survivor), (*machine).wipe)
	survivor.start()
	l.noteRecovery()
	l.insistNaming("recover --yes --addr " + survivor.addr())
}

// recoverBesideDeposedNode has the recovered member hear first from a node that was frozen as the
// leader of all idle ranges. The two agree on every route, and half of those are old.
func recoverBesideDeposedNode(l *lab) {
	l.insist("pause")
	l.awaitLastMove()
	router := l.newRouter()
	defer router.Close()
	var home []*machine
	l.await("finding the last range", func() string {
		replicas := l.replicasOf(router, registers-1)
		if len(replicas) != 3 {
			return fmt.Sprint("its replicas are ", replicas)
		}
		for _, t := range replicas {
			home = append(home, l.storeOf(t.replica.Node))
		}
		return ""
	})
	l.splitIdleRanges("z%02d", 1)
	l.watchIdleRoutes()
	survivor := l.stopWithRoutes()
	c := l.newDB()
	home[0].pause()
	l.cut(home[:1], home[1:])
	l.splitIdleRanges("z%02d/half", 2)
	for i := 0; i < idleRanges; i += 2 {
		l.put(c, []byte(idleKey(i)), []byte("1"))
	}
	l.awaitIdleRoutes()
	for _, m := range []*machine{survivor, l.relay} {
		m.drop(fromAny(home[1:]) + " tcp dport 2379") // They can still be asked for the roll.
	}
	l.recoverOnlyFrom(survivor)
	home[0].resume()
	l.hold(10*second, "only a deposed node speaks for the ranges")
	l.heal()
	each(l.members, (*machine).start)
	l.awaitIdleRoutes()
	for i := 0; i < idleRanges; i += 2 {
		l.expectValue(c, "after a recovery", idleKey(i), "1")
	}
	l.settle()
}

// recoverWithStaleMap has the recovered member believe that a dead node still has replicas. No
// range is short, so a repair could only come from that map. The leader changes twice on the way.
func recoverWithStaleMap(l *lab) {
	l.splitIdleRanges("z%02d", 1)
	l.watchIdleRoutes()
	l.watchMoves()
	survivor := l.stopWithRoutes()
	gone := l.busiestStore()
	gone.excuse()
	l.insist("drain --yes %d", l.nodeID(gone))
	gone.powerOff()
	l.stores = without(l.stores, gone)
	l.splitIdleRanges("z%02d/half", 3)
	l.awaitIdleRoutes()
	from := l.now()
	l.recoverOnlyFrom(survivor)
	each(l.members, (*machine).start)
	l.hold(l.repairWait+3*second, "a member with a stale map leads", mustServe)
	for range 2 {
		l.insist("member handover")
		l.awaitIdleRoutes()
	}
	l.settle()
	l.addWindow(window{Fact: storesWell, Why: "a stale map", From: from, To: l.now()})
}
