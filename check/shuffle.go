package main

import (
	"time"
)

// The scenarios in this file draw histories that nobody thought of. A disk is put back to any
// snapshot of the whole run, in the middle of reboots and partitions. Only one disk is damaged at
// a time, so every promise applies.

// shuffleMembers sometimes keeps a member away until it is demoted, so that some snapshots are
// of a group of two voters.
func shuffleMembers(l *lab) {
	members := l.shuffled(l.members)
	l.keepSnapshots(members)
	away := []time.Duration{0, second, 3 * second, 12 * second}[l.rand.IntN(4)]
	undo := l.injectFault(members[0])
	l.hold(away, "one member is in trouble")
	l.keepSnapshots(members[1:])
	if l.rand.IntN(2) == 0 {
		undo()
		time.Sleep(l.between(0, second))
		undo = l.injectFault(members[1])
		l.hold(l.between(0, 2*second), "another member is in trouble")
	}
	l.putBackAmidTrouble(members[2], l.members, undo)
	l.settle()
}

func shuffleStores(l *lab) {
	stores := l.shuffled(l.stores)
	l.keepSnapshots(stores)
	undo := l.injectFault(stores[0])
	l.hold(l.between(0, 7*second), "one storage node is in trouble")
	l.putBackAmidTrouble(stores[1], without(l.machines, l.relay), undo)
	l.settleStores()
}

func (l *lab) keepSnapshots(machines []*machine) {
	for _, m := range machines {
		m.snapshots = append(m.snapshots, m.snapshot())
	}
}

// putBackAmidTrouble restarts the victim on an old disk, just as an earlier fault is undone and
// other machines get new faults.
func (l *lab) putBackAmidTrouble(victim *machine, peers []*machine, undo func()) {
	if l.rand.IntN(2) == 0 {
		victim.stop()
	}
	victim.powerOff()
	victim.useDisk(l.copyOf(victim.snapshots[l.rand.IntN(len(victim.snapshots))]))
	undo()
	others := l.shuffled(without(peers, victim))
	var undos []func()
	for _, m := range others[:1+l.rand.IntN(len(others))] {
		undos = append(undos, l.injectFault(m))
	}
	victim.start()
	for _, undo := range undos {
		l.hold(l.between(0, 8*second/time.Duration(len(undos))), "an old disk amid trouble")
		undo()
	}
}
