package main

import (
	"fmt"
	"slices"
	"time"
)

// The scenarios in this file add, replace and remove members.

func (l *lab) newMember(members []*machine) *machine {
	m := l.newMachine(fmt.Sprint("m", len(l.machines)), "member")
	m.flags = []string{"--peers", peerList(append(slices.Clone(members), m))}
	m.excuse()
	l.probe(m)
	return m
}

// replaceMember replaces a dead leader, and interrupts the command twice.
func replaceMember(l *lab) {
	old := l.leaderFirst()[0]
	old.powerOff()
	staying := without(l.members, old)
	m := l.newMember(staying)
	line := fmt.Sprintf("member replace %s %s=%s --yes", old.name, m.name, m.addr())
	time.Sleep(2 * second)
	l.operate(l.between(30*time.Millisecond, 300*time.Millisecond), "%s", line)
	l.atOnce(staying, l.between(100*time.Millisecond, 2*second), line)
	m.start()
	l.await("replacing a member", func() string {
		l.operate(20*second, "%s", line)
		l.setMembers(append(slices.Clone(staying), m))
		return l.membersLack()
	})
	m.flags = nil

	// The removed member comes back with its old list, as if nobody had taken it out of service.
	old.flags = []string{"--peers", peerList(append(staying, old))}
	old.excuse()
	old.start()
	l.hold(5*second, "a removed member runs", mustServe)
	old.kill()
	l.settle()
}

// growAndShrink adds a member while another is down, and then removes a dead one.
func growAndShrink(l *lab) {
	members := l.shuffled(l.members)
	members[0].kill()
	m := l.newMember(l.members)
	line := fmt.Sprintf("member add %s=%s", m.name, m.addr())
	l.atOnce(members[1:], 10*second, line)
	l.setMembers(append(slices.Clone(l.members), m))
	m.start()
	members[0].start()
	l.await("adding a member", func() string {
		l.operate(10*second, "%s", line)
		return l.membersLack()
	})
	m.flags = nil
	l.hold(long, "stock clients learn the members", mustServe)
	members[1].powerOff()
	l.setMembers(without(l.members, members[1]))
	l.await("removing a member", func() string {
		l.atOnce(l.members, 10*second, "member remove --yes "+members[1].name)
		return l.membersLack()
	})
	each(l.members, (*machine).powerOff)
	each(l.members, (*machine).start)
	l.settle()
}

// replaceLiveMember replaces a member that is well, and takes its machine out of service.
func replaceLiveMember(l *lab) {
	old := l.shuffled(l.members)[0]
	old.excuse()
	m := l.newMember(l.members)
	m.start()
	l.insist("member replace %s %s=%s --yes", old.name, m.name, m.addr())
	old.kill()
	l.setMembers(append(without(l.members, old), m))
	l.settle()
}
