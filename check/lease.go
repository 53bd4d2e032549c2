package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client"
)

// The scenarios in this file aim at the serving lease. Nodes that hold all replicas of a range
// must stop before `range recover --accept-total-loss` replaces it, although they still answer each
// other. Yet an outage of the coordinator, which looks much the same to them, must stop nothing.

const (
	// servingLease is how long a node may serve once neither the coordinator nor every storage
	// node that was up renews its lease (docs/recovery.md).
	servingLease = 20 * second

	// forgottenAfter is the minute after which a silent node is not waited for, plus the 5 s in
	// which nodes learn of a change, plus 5 s of slack.
	forgottenAfter = 70 * second
)

// rebuildBesideWholeRanges cuts off three nodes that hold all replicas of half the ranges, and
// gives them up as soon as the command accepts that. Clients keep reaching them along old routes.
// An interrupted command must not let the next one skip the wait.
func rebuildBesideWholeRanges(isInterrupted bool) func(*lab) {
	return func(l *lab) {
		router := l.newRouter()
		defer router.Close()
		v := l.gatherVictims(router)
		oldRoutes := l.lowerHalf(router)
		line := "range recover --yes --json --accept-total-loss " + v.ids
		if l.operate(30*second, "%s", line) {
			l.observe("P4/refusal", "range recover gave up %v, which were running", v.lost)
		}
		each(v.lost, (*machine).excuse)
		l.isolate(v.lost...)
		cutOff := l.now()
		stopOld := l.keepSendingAlong(func() []target { return oldRoutes })
		defer stopOld()
		// While the three serve, the other clients have no reason to look for new routes.
		stopFresh := l.keepSendingAlong(func() []target { return l.lowerHalf(router) })
		defer stopFresh()
		l.hold(6*second, "whole ranges go on where no other server reaches them")
		givenUp := l.now()
		var listed []span
		if isInterrupted {
			listed = l.listSpans(30*second, line+" --dry-run")
			if l.operate(30*second, "range recover --yes %s", v.ids) {
				l.observe("P4/refusal", "range recover accepted a total loss by itself")
			}
			l.operate(l.between(3*second, 5*second), "%s", line)
			l.insist("member handover")
		}
		listed = append(listed, l.listSpans(stuckAfter, line)...)
		l.admit(loss{Spans: listed, To: l.now(), GivenUp: givenUp})
		for prefix := range registers {
			isListed := func(s span) bool { return s.holds(registerKey(prefix)) }
			if slices.ContainsFunc(listed, isListed) != (prefix < registers/2) {
				l.observe("P9/rebuild", "the spans %v are wrong about k%d", listed, prefix)
			}
		}
		l.insist("resume")
		l.hold(servingLease, "the three run beside the rebuilt ranges", mustServe)
		healed := l.now()
		l.heal()
		l.hold(5*second, "the three reach everyone", mustServe)
		l.findRivals(v, cutOff)
		l.requireBothSides(v.lost, cutOff, healed)
		l.replaceVictims(v)
	}
}

func (l *lab) newRouter() *client.Router {
	router, err := client.NewRouter(l.seeds(), l.options("gateway")...)
	must(err)
	return router
}

// gatherVictims pauses the planner, and moves the lower half of the ranges to three of six nodes
// and the rest to the others.
func (l *lab) gatherVictims(router *client.Router) victims {
	stores := l.shuffled(l.stores)
	l.insist("pause")
	var halves [2][]uint64
	l.await("listing the nodes", func() string {
		var nodes []nodeInfo
		l.query(&nodes, "node list")
		halves = [2][]uint64{}
		for _, n := range nodes {
			i := slices.IndexFunc(stores, func(m *machine) bool { return m.addr() == n.Addr })
			if i >= 0 && n.isAlive() {
				halves[i/3] = append(halves[i/3], n.ID)
			}
		}
		if len(halves[0]) != 3 || len(halves[1]) != 3 {
			return fmt.Sprint("only these are up: ", halves)
		}
		return ""
	})
	lastLack := ""
	progressed := l.now()
	l.await("gathering the ranges", func() (lack string) {
		for prefix := range registers {
			lack += l.moveTowards(l.replicasOf(router, prefix), halves[prefix/(registers/2)])
		}
		if lack != lastLack {
			lastLack = lack
			progressed = l.now()
		} else if l.now()-progressed > 10*second {
			// A change of leader can leave a move half done, and only the planner tidies that up.
			l.insist("resume")
			time.Sleep(second)
			l.insist("pause")
			progressed = l.now()
		}
		return lack
	})
	l.settle()
	return victims{lost: stores[:3], ids: fmt.Sprint(halves[0][0], halves[0][1], halves[0][2])}
}

// moveTowards asks for one move that brings a range closer to being on exactly these nodes.
func (l *lab) moveTowards(replicas []target, nodes []uint64) (lack string) {
	missing := slices.Clone(nodes)
	var extra []uint64
	for _, t := range replicas {
		missing = slices.DeleteFunc(missing, func(id uint64) bool { return id == t.replica.Node })
		if !slices.Contains(nodes, t.replica.Node) {
			extra = append(extra, t.replica.Node)
		}
	}
	if len(missing) == 0 && len(extra) == 0 {
		return ""
	}
	if len(replicas) == len(nodes) {
		const move = "range move %d --from %d --to %d --no-wait"
		l.command(5*second, fmt.Sprintf(move, replicas[0].rangeID, extra[0], missing[0]))
	}
	return fmt.Sprintf("%+v are not on %v. ", replicas, nodes)
}

// replicasOf looks up the route of a register afresh. It returns nothing if there is none.
func (l *lab) replicasOf(router *client.Router, prefix int) (replicas []target) {
	ctx, cancel := context.WithTimeout(l.load, requestTimeout)
	defer cancel()
	route, err := router.Locate(ctx, []byte(registerKey(prefix)))
	if err != nil {
		return nil
	}
	router.Forget(route)
	for _, replica := range route.Replicas {
		t := target{prefix, replica, route.Range, route.Epoch.Version, route.Epoch.ConfVer}
		replicas = append(replicas, t)
	}
	return replicas
}

// lowerHalf returns the present replicas of the ranges that gatherVictims gives to the victims.
func (l *lab) lowerHalf(router *client.Router) (replicas []target) {
	for prefix := range registers / 2 {
		replicas = append(replicas, l.replicasOf(router, prefix)...)
	}
	return replicas
}

// keepSendingAlong repeats sendAlong until the returned function is called.
func (l *lab) keepSendingAlong(routes func() []target) (stop func()) {
	ctx, stop := context.WithCancel(l.load)
	go func() {
		for ctx.Err() == nil {
			l.direct.sendAlong(routes(), second/4)
		}
	}()
	return stop
}

// requireBothSides is a control. A rival could not have been found unless, during the cut, clients
// were served both by the lost nodes and by the range that replaced theirs.
func (l *lab) requireBothSides(lost []*machine, cutOff, healed time.Duration) {
	var lastOld, firstNew time.Duration
	for _, o := range l.snapshot().Ops {
		isFirstRegister := o.Kind == kindWrite && o.Key == registerKey(0)
		if !o.OK || !isFirstRegister || !o.within(cutOff, healed) {
			continue
		}
		if hasAddr(lost, o.Via) {
			lastOld = max(lastOld, o.Sent-cutOff)
		} else if firstNew == 0 {
			firstNew = o.Got - cutOff
		}
	}
	l.note("after the cut, the old range served for %v, and the new from %v", lastOld, firstNew)
	if lastOld == 0 || firstNew == 0 {
		l.observe("harness", "clients were not served by both the old range and the new")
	}
}

// freezeRoutes stops the planner, since clients can learn no new route during an outage.
func (l *lab) freezeRoutes() {
	l.insist("pause")
	l.settleStores()
}

// loseNodeDuringOutage lets all ranges serve through an outage of over three leases. A node that
// goes silent must then stop them all, until the node is back or the coordinator is.
//
// The ban check stops that node's own ranges at once. So the ranges are first gathered on two sets
// of three nodes, which leaves half of them for the lease to stop.
func loseNodeDuringOutage(l *lab) {
	router := l.newRouter()
	defer router.Close()
	l.gatherVictims(router)
	l.freezeRoutes()
	stores := l.shuffled(l.stores)
	each(l.members, (*machine).powerOff)
	l.hold(forgottenAfter, "all members are off", noMajority, keysServed)

	stores[0].pause()
	l.hold(servingLease, "a storage node hangs during the outage")
	l.hold(8*second, "the leases have run out beside a hung node", keysStopped)
	stores[0].resume()
	l.hold(10*second, "the storage node is back")
	l.hold(servingLease+5*second, "the outage goes on", noMajority, keysServed)

	stores[1].powerOff()
	l.hold(servingLease, "a storage node dies during the outage")
	l.hold(8*second, "the leases have run out beside a dead node", keysStopped)
	each(l.members, (*machine).start)
	l.hold(10*second, "the members are back")
	l.hold(10*second, "the storage node stays dead", mustServe, keysServed)
	stores[1].start()
	l.insist("resume")
	l.settle()
}

// loseNodeBeforeOutage checks that a node which has long been dead is not waited for. Its replicas
// are replaced first, because a range with a dead node needs the coordinator in any case.
func loseNodeBeforeOutage(l *lab) {
	dead := l.shuffled(l.stores)[0]
	dead.powerOff()
	l.hold(forgottenAfter, "a storage node is dead", mustServe)
	l.settle()
	l.freezeRoutes()
	each(l.members, (*machine).pause)
	l.hold(2*servingLease+5*second, "all members hang", noMajority, keysServed)
	each(l.members, (*machine).resume)
	dead.wipe()
	dead.start()
	l.insist("resume")
	l.settle()
}
