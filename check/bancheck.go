package main

import (
	"slices"
	"time"
)

// The scenarios in this file aim at the ban check. A range's leader may answer a request only if,
// after the request arrived, it has heard from most of its notaries.
// That must silence a pair of nodes that `range recover` has given up, and must stop nothing else.
// Each scenario has three storage nodes, so that every range has a replica on each.

// rebuildBesideSuspendedPair pauses two nodes, rebuilds their ranges, and wakes them where only
// clients reach them. They are still a majority of the old ranges, but must answer nothing.
//
// SIGSTOP does not stop a process's clocks, as the suspension of a machine would. That no clock is
// relied on shows in rebuildBesideLivePair, where the pair must stop at the moment of the cut.
func rebuildBesideSuspendedPair(l *lab) {
	v := l.chooseVictims()
	caughtUp := l.catchUp(v)
	l.settle()
	oldRoutes := l.direct.targetsOn(v.lost)
	if len(oldRoutes) == 0 {
		panic(abandoned{"harness", "neither node of the pair has served a request"})
	}
	var earlier reserve
	l.direct.refill(&earlier, reserveSize)
	l.noteAway(v.lost)
	each(v.lost, (*machine).pause)
	suspended := l.now()
	l.isolate(v.lost...)
	l.hold(12*second, "two nodes are suspended", keysDown)
	givenUp := l.now()
	listed := l.rebuild(v)
	l.admit(loss{Spans: listed, From: caughtUp, To: l.now(), GivenUp: givenUp, CutOff: suspended})
	l.awaitWrites()

	// The first requests are already in the pair's sockets when it wakes.
	each(v.lost, (*machine).excuse)
	l.direct.sendAlong(oldRoutes, second)
	each(v.lost, (*machine).resume)
	go l.direct.sendAlong(oldRoutes, 14*second)
	// The pair's leases cover timestamps from before its suspension, so only its notaries stop
	// these.
	for range 30 {
		for _, t := range oldRoutes {
			go l.direct.sendFrom(&earlier, t, kindInsert, 4*second)
		}
		time.Sleep(second / 10)
	}
	l.hold(10*second, "the pair wakes cut off, beside the rebuilt ranges", mustServe)
	l.heal()
	l.hold(5*second, "the pair reaches everyone", mustServe)
	each(v.lost, (*machine).kill)
	l.findAnswersFrom(v.lost, suspended)
	l.replaceVictims(v)
}

// targetsOn returns the replicas on these machines that have lately served a request.
func (d *directClient) targetsOn(machines []*machine) []target {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(d.targets), func(t target) bool {
		return !hasAddr(machines, t.replica.Addr)
	})
}

func hasAddr(machines []*machine, addr string) bool {
	return slices.ContainsFunc(machines, func(m *machine) bool { return m.addr() == addr })
}

// sendAlong sends reads, writes and inserts to the targets for a period. It awaits no answer.
func (d *directClient) sendAlong(targets []target, period time.Duration) {
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(second / 4) {
		for _, t := range targets {
			for _, k := range []kind{kindRead, kindWrite, kindInsert} {
				go d.send(t, k, 4*second)
			}
		}
	}
}

// findAnswersFrom reports each request that these nodes served, if it was sent after since.
func (l *lab) findAnswersFrom(nodes []*machine, since time.Duration) {
	requests := 0
	for _, o := range l.snapshot().Ops {
		if o.Sent < since || !hasAddr(nodes, o.Via) {
			continue
		}
		requests++
		if o.OK {
			l.observe("P4/rival", "a node that must be silent served %+v", o)
		}
	}
	l.note("%d requests were sent to %v since %v", requests, nodes, since)
}

// serveWithoutCoordinator checks that ranges whose nodes are all alive need no coordinator while
// their serving leases last.
func serveWithoutCoordinator(l *lab) {
	l.noteAway(l.stores)
	l.cut(l.stores, append(slices.Clone(l.members), l.relay))
	for range 4 {
		l.hold(long/4, "the storage nodes reach only each other", mustServe)
	}
	l.heal()
	l.settle()
}

// handOverBesideDeadNode cuts one of the two live nodes off from the coordinator. Its ranges must
// be served after 5 s, by itself or by the other, and we allow 2 s more.
func handOverBesideDeadNode(l *lab) {
	stores := l.shuffled(l.stores)
	stores[0].powerOff()
	l.awaitWrites()
	l.cut(stores[1:2], append(slices.Clone(l.members), l.relay))
	l.hold(5*second, "a node is dead, and another reaches no member")
	l.hold(10*second, "the third node takes over", mustResume)
	l.heal()
	stores[0].start()
	l.settle()
}

// deposeBesideCoordinator cuts each node in turn off from the other nodes, but not from the
// members. It wakes believing that it still leads, and passes its ban check, so only the quorum
// check of its ranges can keep it from serving stale reads.
func deposeBesideCoordinator(l *lab) {
	for _, m := range l.shuffled(l.stores) {
		deposed := []*machine{m}
		oldRoutes := l.direct.targetsOn(deposed)
		m.pause()
		paused := l.now()
		l.cut(deposed, without(l.stores, m))
		l.awaitWrites()
		l.direct.sendAlong(oldRoutes, second)
		m.resume()
		go l.direct.sendAlong(oldRoutes, 3*second)
		l.hold(4*second, "a deposed leader reaches only the members", mustServe)
		l.findAnswersFrom(deposed, paused)
		l.heal()
		l.settle()
	}
}
