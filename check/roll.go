package main

import (
	"fmt"
	"time"
)

// The scenarios in this file hold `recover` and `restore` to what the roll promises: they need no
// right clock, and they stop an old majority that is only cut off.

// noteAway records that these storage nodes are out of the members' reach from now on. If they are
// most, time may come to stand still, until the cluster has settled.
func (l *lab) noteAway(nodes []*machine) {
	if 2*len(nodes) > len(l.stores) && l.keepersLeft == 0 {
		l.keepersLeft = l.now()
	}
}

func (l *lab) noteKeepersBack() {
	if l.keepersLeft != 0 {
		l.addWindow(window{Fact: keepersAway, From: l.keepersLeft, To: l.now()})
		l.keepersLeft = 0
	}
}

// rebootAnHourSlow lets timestamps be given that are stored nowhere. Every machine then loses its
// power, and all but the members come back, with clocks that are an hour slow.
func (l *lab) rebootAnHourSlow() {
	each(l.stores, (*machine).powerOff)
	l.hold(20*second, "timestamps are given, and none is stored")
	each(l.machines, (*machine).powerOff)
	l.addWindow(window{Fact: clocksWrong, From: l.now(), To: never})
	for _, m := range l.machines {
		m.skew = -time.Hour
	}
	l.operatorSkew.Store(int64(-time.Hour))
	each(without(l.machines, l.members...), (*machine).start)
	each(l.stores, func(m *machine) { m.setClock(-time.Hour) }) // This checks the clock too.
}

// restoreAnHourSlow restores one backup twice. Clients must be served each time.
func restoreAnHourSlow(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	l.rebootAnHourSlow()
	for range 2 {
		l.restoreFrom(backup)
		l.settle()
		l.hold(10*second, "the restored group has only slow clocks", reachable, keysServed)
	}
}

// recoverAnHourSlow recovers from a member whose log is older than the others'.
func recoverAnHourSlow(l *lab) {
	members := l.shuffled(l.members)
	members[0].powerOff()
	l.rebootAnHourSlow()
	each(members[1:], (*machine).wipe)
	members[0].start()
	l.hold(3*second, "a majority is lost", noMajority)
	l.noteRecovery()
	l.insistNaming("recover --yes --addr " + members[0].addr())
	each(members[1:], (*machine).start)
	l.settle()
	l.hold(10*second, "the recovered group has only slow clocks", reachable, keysServed)
}

// recoverBesideCutOffMajority takes two members for lost, which reach each other and the clients.
// The operator works on the third's machine, and names the two without making sure. The roll must
// stop them all the same. All clocks are slow.
func recoverBesideCutOffMajority(l *lab) {
	members := l.leaderFirst()
	survivor := members[2]
	each(members, (*machine).excuse)
	l.slowAllClocks()
	l.isolate(members[:2]...)
	l.hold(3*second, "a majority reaches only the clients")
	l.noteRecovery()
	line := fmt.Sprintf("--net=/run/netns/%s %s recover --yes --addr %s --switched-off %s",
		survivor, l.binary, survivor.addr(), namesOf(members[:2]))
	l.await("recovering", func() string {
		_, stderr, code := l.commandOf("nsenter", stuckAfter, line)
		l.fault("recover on %s: exit %d: %.600q", survivor, code, stderr)
		if code != 0 {
			return stderr
		}
		return ""
	})
	l.hold(20*second, "the old majority runs beside the new group", mustServe)
	l.heal()
	l.settle()
}

// loseKeepers keeps most storage nodes away for twice the horizon. Timestamps must go on while all
// members hear each other, and again once the nodes are back, although a member is not.
func loseKeepers(l *lab) {
	away := l.shuffled(l.stores)[:len(l.stores)/2+1]
	l.noteAway(away)
	each(away, (*machine).powerOff)
	leader := l.leaderFirst()[0]
	leader.kill()
	l.holdAt("gateway", 15*second, "most keepers and a member are away", viaServed)
	leader.start()
	l.holdAt("gateway", 65*second, "most keepers are away", viaServed)
	leader = l.leaderFirst()[0]
	leader.kill()
	l.hold(5*second, "a member is missing too")
	each(away, (*machine).start)
	l.hold(15*second, "the keepers are back", mustServe)
	leader.start()
	l.settle()
}
