package main

import (
	"slices"
	"time"
)

// The scenarios in this file take storage nodes away, to see what `status` then claims (P9).

func loseTwoStores(l *lab) {
	victims := l.shuffled(l.stores)[:2]
	each(victims, (*machine).kill)
	l.hold(15*second, "two of three storage nodes are dead", keysDown)
	each(victims, (*machine).start)
	l.settle()
}

func splitStores(l *lab) {
	l.cut(l.stores[:1], l.stores[1:])
	l.cut(l.stores[1:2], l.stores[2:])
	l.hold(long, "the storage nodes are cut off from each other", keysDown)
	l.heal()
	l.settle()
}

func hideStores(l *lab) {
	l.noteAway(l.stores)
	l.cut(l.stores, append(slices.Clone(l.members), l.relay))
	l.hold(long, "the members reach no storage node")
	l.heal()
	l.settle()
}

func powerCut(l *lab) {
	away := l.shuffled(l.stores)[0]
	each(l.machines, (*machine).powerOff)
	each(without(l.machines, away), (*machine).start)
	l.hold(15*second, "a storage node stays away after a power cut", mustServe)
	away.start()
	l.settle()
}

// awaitAllClear requires that a cluster with nothing wrong is called healthy in the end.
func awaitAllClear(l *lab) {
	for end := l.now() + stuckAfter; l.now() < end; time.Sleep(second) {
		var o overview
		if l.query(&o, "status") && o.Verdict == "healthy" {
			return
		}
	}
	stdout, _, _ := l.command(15*second, "status")
	l.observe("P9/healthy", "nothing is wrong, but status says: %s", stdout)
}
