package main

import (
	"fmt"
	"time"
)

// The scenarios in this file have no storage node, and `meridian keeper` holds the roll in their
// place. So only timestamps and IDs are asked for.

const keeperCount = 3

func (l *lab) foundKeepers() {
	for i := range keeperCount {
		l.stores = append(l.stores, l.newMachine(fmt.Sprint("keeper", i), "keeper"))
	}
	each(l.stores, (*machine).start)
	l.awaitKeepers()
}

// awaitKeepers also outwaits two of the rolls that the leader signs every 5 s.
func (l *lab) awaitKeepers() {
	l.await("the keepers", func() string {
		var nodes []nodeInfo
		l.query(&nodes, "node list")
		alive := 0
		for _, n := range nodes {
			if n.isAlive() {
				alive++
			}
		}
		if alive != keeperCount {
			return fmt.Sprintf("the nodes are %+v", nodes)
		}
		return ""
	})
	l.hold(11*second, "the keepers get the roll")
}

// replaceKeepers keeps each one away, and then starts it on an empty disk. The first stays away for
// longer than the horizon.
func replaceKeepers(l *lab) {
	away := 45 * second
	for _, m := range l.shuffled(l.stores) {
		m.powerOff()
		leader := l.leaderFirst()[0]
		leader.kill()
		l.holdAt("gateway", away, "a keeper and a member are away", viaServed)
		away = 6 * second
		leader.start()
		m.wipe()
		m.start()
		l.settle()
		l.awaitKeepers()
	}
}

// restoreWithKeepers gives no time, so only the roll can keep timestamps from going back an hour.
func restoreWithKeepers(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	l.rebootAnHourSlow()
	for range 2 {
		each(l.members, (*machine).powerOff)
		each(l.members, (*machine).wipe)
		m := l.shuffled(l.members)[0]
		l.noteRecovery()
		l.insist("%s", l.restoreLine(backup, m, m.disk))
		each(l.members, (*machine).start)
		l.settle()
		l.awaitKeepers()
	}
}

// strandNodes replaces every member while one storage node is frozen and another is cut off. Both
// must find the new members through the other nodes.
func strandNodes(l *lab) {
	stores := l.shuffled(l.stores)
	l.gather(func(int) []*machine { return stores[2:] })
	l.insist("pause")
	stores[0].pause()
	stores[1].drop("ip saddr " + subnet + "0/24")
	old := l.members
	for range old {
		m := l.newMember(l.members)
		m.start()
		l.insist("member add %s=%s", m.name, m.addr())
		l.setMembers(append(l.members[:len(l.members):len(l.members)], m))
		l.await("adding a member", l.membersLack)
	}
	l.hold(long, "all that run learn the new members", mustServe)
	for _, m := range old {
		m.excuse()
		l.setMembers(without(l.members, m))
		l.insist("member remove --yes %s", m.name)
		m.kill()
	}
	stores[0].resume()
	l.heal()
	returned := l.now()
	l.await("the nodes that knew only the old members", func() string {
		var nodes []nodeInfo
		if !l.query(&nodes, "node list") {
			return "no nodes are listed"
		}
		for _, n := range nodes {
			if !n.isAlive() {
				return fmt.Sprintf("%+v is not heard", n)
			}
		}
		return ""
	})
	l.note("they were heard after %v", (l.now() - returned).Round(time.Millisecond))
	l.insist("resume")
	l.gather(func(int) []*machine { return stores[:3] })
	l.settle()
}
