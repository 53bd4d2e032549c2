package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client"
)

// The scenarios in this file aim at the serving lease. Nodes that hold all replicas of a range
// must stop before `range recover --accept-total-loss` replaces it, although they still answer each
// other. An outage of the coordinator looks the same to them, so it stops them too, but no sooner.

// The first two are the figures of docs/recovery.md.
const (
	servingLease = 40 * second // It counts from the last heartbeat that the coordinator accepted.
	rebuildWait  = 45 * second // The lost nodes must have been silent, and the leader led, so long.

	heartbeatGap = second // A node's silence may begin this long before its fault.
)

// These are spans of the registers' keys. The zero span holds all keys.
var (
	allKeys   = span{}
	lowerKeys = span{End: "k4"}
	upperKeys = span{Start: "k4"}
	lastKeys  = span{Start: "k7"}
)

// expect records a fact about some keys. The period may reach into the future.
func (l *lab) expect(f fact, keys span, from, to time.Duration, why string) {
	l.addWindow(window{Fact: f, Keys: keys, Why: why, From: from, To: to})
}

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
		cutBegan := l.now()
		mayRebuild := cutBegan - heartbeatGap + rebuildWait
		l.isolate(v.lost...)
		cutOff := l.now()
		stopOld := l.keepSendingAlong(func() []target { return oldRoutes })
		defer stopOld()
		// While the three serve, the other clients have no reason to look for new routes.
		stopFresh := l.keepSendingAlong(func() []target { return l.lowerHalf(router) })
		defer stopFresh()
		l.hold(6*second, "whole ranges reach no other server")
		givenUp := l.now()
		line += " --switched-off " + strings.ReplaceAll(v.ids, " ", ",") // That is false.
		var listed []span
		if isInterrupted {
			listed = l.listSpans(30*second, line+" --dry-run")
			if l.operate(30*second, "range recover --yes %s", v.ids) {
				l.observe("P4/refusal", "range recover accepted a total loss by itself")
			}
			l.operate(l.between(3*second, 5*second), "%s", line)
			mayRebuild = l.now() + rebuildWait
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
		l.hold(20*second, "the three run beside the rebuilt ranges", mustServe)
		healed := l.now()
		l.heal()
		l.hold(5*second, "the three reach everyone", mustServe)
		l.findRivals(v, cutOff)
		if rebuilt := l.requireBothSides(v.lost, cutOff, healed); rebuilt < mayRebuild {
			l.observe("P4/wait", "the new range served %v too early", mayRebuild-rebuilt)
		}
		// They would see the same if they had been suspended and given up.
		l.expectSilence(v.lost, cutOff, "they reach no outsider")
		l.replaceVictims(v)
	}
}

// expectSilence records that these nodes had to refuse all that was sent to them since a time.
func (l *lab) expectSilence(nodes []*machine, since time.Duration, why string) {
	for _, m := range nodes {
		l.addWindow(window{Fact: keysStopped, Via: m.addr(), Why: why, From: since, To: l.now()})
	}
}

// rebuildBesideWholeCluster is the same for a cluster of three. Its ranges have no outsiders, so
// they must serve for as long as their leases last, and only the rebuild's wait keeps them apart
// from the new ones.
func rebuildBesideWholeCluster(l *lab) {
	router := l.newRouter()
	defer router.Close()
	v := l.allStores()
	l.freezeRoutes()
	oldRoutes := l.lowerHalf(router)
	each(v.lost, (*machine).excuse)
	cutBegan := l.now()
	l.noteAway(v.lost)
	l.isolate(v.lost...)
	cutOff := l.now()
	l.expect(keysServed, allKeys, cutBegan, cutBegan+servingLease, "the three have leases")
	defer l.keepSendingAlong(func() []target { return oldRoutes })()
	defer l.keepSendingAlong(func() []target { return l.lowerHalf(router) })()
	l.replaceStores()
	l.hold(6*second, "a whole cluster goes on where no other server reaches it")
	givenUp := l.now()
	listed := l.listSpans(stuckAfter, "range recover --yes --json --accept-total-loss "+v.ids)
	l.admit(loss{Spans: listed, To: l.now(), GivenUp: givenUp})
	l.insist("resume")
	l.hold(20*second, "the three run beside the rebuilt ranges", mustServe)
	l.findRivals(v, cutOff)
	mayRebuild := cutBegan - heartbeatGap + rebuildWait
	if rebuilt := l.requireBothSides(v.lost, cutOff, l.now()); rebuilt < mayRebuild {
		l.observe("P4/wait", "the new range served %v too early", mayRebuild-rebuilt)
	}
	l.expectSilence(v.lost, cutOff+servingLease, "the lease has run out")
	each(v.lost, (*machine).kill)
}

// allStores makes victims of all the nodes in a cluster of three.
func (l *lab) allStores() victims {
	ids := fmt.Sprint(l.nodeID(l.stores[0]), l.nodeID(l.stores[1]), l.nodeID(l.stores[2]))
	return victims{lost: l.stores, ids: ids}
}

// replaceStores starts as many new storage nodes as there are, and cuts them off from the old ones.
func (l *lab) replaceStores() {
	old := l.stores
	l.stores = nil
	for i := range old {
		l.stores = append(l.stores, l.newMachine(fmt.Sprint("s", len(old)+i), "store"))
	}
	l.cut(old, l.stores)
	each(l.stores, (*machine).start)
}

// serveBesideOutsiders cuts the three nodes of half the ranges off from the coordinator alone.
func serveBesideOutsiders(l *lab) {
	router := l.newRouter()
	defer router.Close()
	unheard := l.gatherVictims(router).lost
	l.freezeRoutes()
	cutBegan := l.now()
	l.cut(unheard, append(slices.Clone(l.members), l.relay))
	cutOff := l.now()
	l.expect(keysServed, allKeys, cutBegan, cutBegan+servingLease, "three nodes reach no member")
	l.hold(servingLease+8*second, "the leases run out")
	l.expectSilence(unheard, cutOff+servingLease, "the lease has run out")
	l.heal()
	l.insist("resume")
	l.settle()
}

func (l *lab) newRouter() *client.Router {
	router, err := client.NewRouter(l.seeds(), l.options("gateway")...)
	must(err)
	return router
}

// gatherVictims pauses the planner, and moves the lower half of the ranges to three of six nodes
// and the rest to the others.
func (l *lab) gatherVictims(router *client.Router) victims {
	return l.gatherHalves(router, l.shuffled(l.stores))
}

// gatherHalves is gatherVictims with the first three of these nodes as the victims.
func (l *lab) gatherHalves(router *client.Router, stores []*machine) victims {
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
	l.awaitMoves(func() (lack string) {
		for prefix := range registers {
			lack += l.moveTowards(l.replicasOf(router, prefix), halves[prefix/(registers/2)])
		}
		return lack
	})
	l.settle()
	return victims{lost: stores[:3], ids: fmt.Sprint(halves[0][0], halves[0][1], halves[0][2])}
}

// awaitMoves repeats move, which says what is still lacking, while the planner is paused.
func (l *lab) awaitMoves(move func() (lack string)) {
	lastLack := ""
	progressed := l.now()
	l.await("gathering the ranges", func() string {
		lack := move()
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
	route, err := router.Locate(ctx, position(registerKey(prefix)))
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

// requireBothSides is a control. A rival could not have been found unless the lost nodes had served
// a register, and were still sent its writes once the range that replaced theirs had answered. It
// returns when that range first answered.
func (l *lab) requireBothSides(lost []*machine, cutOff, healed time.Duration) time.Duration {
	var lastAsked, lastOld, firstNew time.Duration
	for _, o := range l.snapshot().Ops {
		if o.Kind != kindWrite || o.Key != registerKey(0) || o.Got > healed {
			continue
		}
		isOld := hasAddr(lost, o.Via)
		if isOld {
			lastAsked = max(lastAsked, o.Sent)
		}
		if isOld && o.OK {
			lastOld = max(lastOld, o.Sent)
		} else if o.OK && o.Sent >= cutOff && firstNew == 0 {
			firstNew = o.Got
		}
	}
	l.note("after the cut, the old range served for %v, and the new from %v",
		lastOld-cutOff, firstNew-cutOff)
	if lastOld < cutOff-longestStall || firstNew == 0 || lastAsked < firstNew {
		panic(abandoned{"harness", "clients did not use both the old range and the new"})
	}
	return firstNew
}

// freezeRoutes stops the planner, since clients can learn no new route during an outage. It also
// renews their routes: an old one works while its leader stays, but may not name the next leader.
func (l *lab) freezeRoutes() {
	l.insist("pause")
	l.direct.isRefreshing.Store(true)
	defer l.direct.isRefreshing.Store(false)
	time.Sleep(6 * second) // Moves in flight are finished.
	l.awaitWrites()
}

// outage is a period without members. They begin to fail at began, and have all failed at down.
type outage struct{ began, down time.Duration }

func (l *lab) beginOutage(fail func(*machine)) outage {
	began := l.now()
	each(l.members, fail)
	return outage{began, l.now()}
}

// outlastLeases returns 8 s after the last lease must have run out.
func (l *lab) outlastLeases(o outage) {
	l.hold(o.down+servingLease+8*second-l.now(), "the leases run out")
}

// endOutage requires that nothing was served since the leases ran out, and that all ranges serve
// again within 10 s of the coordinator's first timestamp.
func (l *lab) endOutage(o outage, revive func(*machine)) {
	ended := l.now()
	l.expect(noMajority, allKeys, o.down, ended, "all members are down")
	l.expect(keysStopped, allKeys, o.down+servingLease, ended, "the leases have run out")
	each(l.members, revive)
	var back time.Duration
	l.await("the first timestamp", func() string {
		r := l.snapshot()
		var isBack bool
		back, isBack = firstAnswer(r.answered(kindTimestamp), ended)
		if !isBack {
			return "there is none"
		}
		return ""
	})
	if back-ended > 20*second {
		l.observe("live/service", "the first timestamp came %v after the outage", back-ended)
	}
	l.hold(back+5*second-l.now(), "the coordinator is back")
	l.hold(10*second, "the storage nodes go on", mustServe, keysServed)
}

// loseNodeDuringOutage has a node hang and wake within the lease. That must stop no range, which
// takes its ranges an election. Once the leases have run out, a restart must not renew them, and
// the coordinator must.
func loseNodeDuringOutage(l *lab) {
	router := l.newRouter()
	defer router.Close()
	lower := l.gatherVictims(router).lost
	l.freezeRoutes()
	o := l.beginOutage((*machine).powerOff)
	leased := o.began + servingLease
	l.expect(keysServed, allKeys, o.began, leased, "the members are off")

	lower[0].pause()
	l.hold(20*second, "a storage node hangs during the outage")
	lower[0].resume()
	l.outlastLeases(o)

	upper := without(l.stores, lower...)
	each(upper, (*machine).kill)
	each(upper, (*machine).start)
	lower[1].powerOff()
	l.hold(8*second, "three storage nodes have restarted, and one is dead")
	l.endOutage(o, (*machine).start)
	lower[1].start()
	l.insist("resume")
	l.settle()
}

const deadOutsider = "the only outsider is dead"

// loseOutsiderDuringOutage has the fourth of four nodes die. It has no replica.
func loseOutsiderDuringOutage(l *lab) {
	stores := l.shuffled(l.stores)
	l.gather(func(int) []*machine { return stores[:3] })
	l.freezeRoutes()
	o := l.beginOutage((*machine).powerOff)
	l.hold(15*second, "the members are off", keysServed)
	stores[3].powerOff()
	l.hold(o.began+servingLease-l.now(), deadOutsider, keysServed)
	l.outlastLeases(o)
	l.endOutage(o, (*machine).start)
	stores[3].start()
	l.insist("resume")
	l.settle()
}

// loseNodeBeforeOutage checks that a dead node whose replicas were replaced stops nothing, and that
// a range with one replica serves as long as the others.
func loseNodeBeforeOutage(l *lab) {
	router := l.newRouter()
	defer router.Close()
	dead := l.shuffled(l.stores)[0]
	dead.powerOff()
	l.hold(15*second, "a storage node is dead", mustServe)
	l.settle()
	l.insist("rule set single --yes --replicas 1 --start %s", lastKeys.Start)
	awaitSingle := func() {
		l.await("shrinking the last range", func() string {
			if replicas := l.replicasOf(router, registers-1); len(replicas) != 1 {
				return fmt.Sprintf("it is on %+v", replicas)
			}
			return ""
		})
	}
	awaitSingle()
	l.freezeRoutes()
	awaitSingle()

	o := l.beginOutage((*machine).pause)
	l.expect(keysServed, allKeys, o.began, o.began+servingLease, "members hang")
	l.outlastLeases(o)
	l.endOutage(o, (*machine).resume)
	dead.wipe()
	dead.start()
	l.insist("rule remove single --yes")
	l.insist("resume")
	l.settle()
}
