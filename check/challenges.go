package main

import (
	"time"
)

// The scenarios in this file have a range's followers challenge a leader that has stopped serving.

// hangDisks freezes the file system of a node that leads every range, and then that of another.
func hangDisks(l *lab) {
	for _, m := range l.shuffled(l.stores)[:2] {
		l.giveFileSystem(m)
		l.leadFrom(l.nodeID(m))
		l.whileDiskHangs(m, func() { l.holdServing(15*second, "a storage node's disk hangs") })
		l.settleStores()
	}
}

// hangLeadersDisk does the same to the coordinator's leader.
func hangLeadersDisk(l *lab) {
	each(l.members, l.giveFileSystem)
	l.whileDiskHangs(l.leaderFirst()[0], func() {
		l.hold(15*second, "the leader's disk hangs", reachable, keysServed, mustServe)
	})
	l.settle()
}

func (l *lab) whileDiskHangs(m *machine, do func()) {
	l.fault("the disk of %s hangs", m)
	shell("fsfreeze --freeze %s", m.fileSystem())
	defer shell("fsfreeze --unfreeze %s", m.fileSystem())
	do()
}

// stutterStores silences one node after another for about as long as a challenge takes, so that
// leaders return just before, amid and just after their replacement.
func stutterStores(l *lab) {
	from := l.now()
	for l.now() < from+long {
		m := l.shuffled(l.stores)[0]
		f := []silence{frozen, cutOff}[l.rand.IntN(2)]
		f.begin(m)
		time.Sleep(l.between(second/2, 2*second))
		f.end(m)
		time.Sleep(l.between(0, second))
	}
	l.expect(mustServe, allKeys, from, l.now(), "the storage nodes stutter")
	l.settle()
}

// freezeLeaderAfterMoves moves each range's followers while a client is idle, and then freezes the
// leader. So the client's routes do not name the successor.
func freezeLeaderAfterMoves(l *lab) {
	const via = "old routes"
	stores := l.shuffled(l.stores)
	leader := stores[2]
	l.gather(func(int) []*machine { return stores[:3] })
	l.leadFrom(l.nodeID(leader))
	c := l.newDB()
	for prefix := range registers {
		l.insertWith(c, via, prefix)
	}
	l.gather(func(int) []*machine { return stores[2:] })
	l.leadFrom(l.nodeID(leader))
	leader.pause()
	from := l.now()
	for prefix := range registers {
		l.every(100*time.Millisecond, func() { l.insertWith(c, via, prefix) })
	}
	const why = "a leader is frozen, and its followers are new"
	l.holdServing(20*second, why)
	l.expectServed([]string{via}, from, l.now(), why)
	leader.resume()
	l.insist("resume")
	l.settleStores()
}
