package main

import "fmt"

// The scenarios in this file hold storage nodes to what their notaries promise: an old disk is
// found out beside a dead node, and a sound one need not wait for that node.

// oldDiskBesideDeadNode lets two replicas go on without the third. One of the two then dies, and
// the other is put back, with or without its memory. It and the laggard must serve nothing.
func oldDiskBesideDeadNode(keepsMemory bool) func(*lab) {
	return func(l *lab) {
		stores := l.shuffled(l.stores)
		dead := stores[0]
		victim := stores[1]
		laggard := stores[2]
		l.gather(func(int) []*machine { return stores[:3] })
		victim.pause()
		disk := l.copyOf(victim.disk)
		memory := l.copyOf(victim.memory)
		l.isolate(laggard)
		victim.resume()
		l.awaitWrites()
		l.hold(l.between(0, 3*second), "two replicas go on")
		dead.powerOff()
		victim.powerOff()
		victim.useDisk(disk)
		if keepsMemory {
			victim.memory = memory
		}
		l.heal()
		victim.start()
		l.hold(25*second, "an old disk meets the laggard beside a dead node", keysDown, keysStopped)
		dead.start()
		l.awaitWrites()
		l.insist("resume")
		l.settleStores()
	}
}

// cutPowerBesideDeadNode has a node lose its power, with a sound disk, just after another has died.
func cutPowerBesideDeadNode(l *lab) {
	stores := l.shuffled(l.stores)
	l.gather(func(int) []*machine { return stores[:3] })
	each(stores[:2], (*machine).powerOff)
	stores[1].start()
	l.hold(10*second, "a node has lost its power beside a dead one", mustServe)
	l.hold(10*second, "the dead node stays away", keysServed)
	stores[0].start()
	l.insist("resume")
	l.settle()
}

// cutPowerAndMissNode drops every unsynced write. One storage node does not return, and every range
// must serve without an operator.
func cutPowerAndMissNode(l *lab) {
	away := l.shuffled(l.stores)[0]
	servers := l.cutAllPower()
	each(l.shuffled(without(servers, away)), (*machine).start)
	l.hold(15*second, "a storage node stays away after a power cut", mustServe)
	l.hold(10*second, "the others go on", keysServed)
	away.start()
	l.settle()
}

// cutPowerAndMissZone drops every unsynced write, and the leader's zone does not return. If the
// members do not recover by themselves, the operator follows docs/recovery.md.
func cutPowerAndMissZone(l *lab) {
	l.awaitOneReplicaPerZone()
	zone := l.stores[2*l.rand.IntN(3):][:2]
	nodes := []uint64{l.nodeID(zone[0]), l.nodeID(zone[1])}
	member := l.leaderFirst()[0]
	servers := l.cutAllPower()
	l.noteRecovery()
	each(l.shuffled(without(servers, member, zone[0], zone[1])), (*machine).start)
	l.hold(selfRecovery, "a zone stays away after a power cut")
	if !l.operate(10*second, "timestamp") {
		l.noteRecovery()
		// With keepers silent, only a member's own certificate is known not to be revoked.
		asked := without(l.members, member)[0]
		l.insist("recover --yes --addr %s --certs %s --disk-lost %s,later-members "+
			"--switched-off %d,%d%s",
			asked.addr(), l.certs(asked.name), member, nodes[0], nodes[1], offByNow())
		for _, id := range nodes {
			l.insist("node remove --yes %d", id)
		}
	}
	l.hold(15*second, "the other zones have recovered", mustServe)
	l.hold(10*second, "they go on", keysServed)
}

func (l *lab) awaitOneReplicaPerZone() {
	zoneOf := map[uint64]int{}
	for i, m := range l.stores {
		zoneOf[l.nodeID(m)] = i / 2
	}
	l.await("spreading the replicas", func() string {
		var ranges []rangeInfo
		if !l.query(&ranges, "range list") || len(ranges) == 0 {
			return "no ranges are listed"
		}
		for _, r := range ranges {
			zones := map[int]bool{}
			for _, replica := range r.Replicas {
				zones[zoneOf[replica.Node]] = true
			}
			if len(zones) != 3 || len(r.Replicas) != 3 {
				return fmt.Sprintf("the range %+v is not spread", r)
			}
		}
		return ""
	})
}
