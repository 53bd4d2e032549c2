package main

import "time"

// The scenarios in this file reboot a machine beside a dead one, which must need no operator.

// selfRecovery is how long docs/recovery.md says to wait for members to recover by themselves.
const selfRecovery = 45 * second

func rebootBesideDeadMember(l *lab) {
	members := l.shuffled(l.members)
	members[0].powerOff()
	// The log should show when the dead member loses its vote.
	go func() {
		for range 5 {
			time.Sleep(3 * second)
			l.operate(3*second, "member")
		}
	}()
	l.hold(16*second, "a member is dead", mustServe, noSpareMember)
	for i, rebooting := range [][]*machine{members[1:2], members[2:]} {
		if i == 0 {
			each(rebooting, (*machine).stop)
		}
		each(rebooting, (*machine).powerOff)
		each(rebooting, (*machine).start)
		l.hold(10*second, "a reboot beside a dead member", mustResume)
	}
	each(members[1:], (*machine).powerOff)
	l.noteRecovery()
	each(members[1:], (*machine).start)
	l.hold(selfRecovery, "both voters reboot beside a dead member")
	l.hold(10*second, "they have recovered by themselves", mustResume)
	members[0].start()
	l.settle()
}

// rebootAfterHiccups is the same case on a busy machine, where the survivors pause now and then.
func rebootAfterHiccups(l *lab) {
	members := l.shuffled(l.members)
	members[0].powerOff()
	for i := range 4 {
		time.Sleep(4 * second)
		members[1+i%2].pause()
		time.Sleep(400 * time.Millisecond)
		members[1+i%2].resume()
	}
	time.Sleep(2 * second)
	members[1].stop()
	members[1].powerOff()
	members[1].start()
	l.hold(10*second, "a reboot beside a dead member, after hiccups", mustResume)
	members[0].start()
	l.settle()
}

func rebootBesideDeadStore(l *lab) {
	stores := l.shuffled(l.stores)
	stores[0].powerOff()
	l.hold(16*second, "a storage node is dead", mustServe)
	for _, m := range stores[1:] {
		m.stop()
		m.powerOff()
		m.start()
		l.hold(10*second, "a clean reboot beside a dead storage node", mustResume)
	}
	stores[0].start()
	l.settle()
}
