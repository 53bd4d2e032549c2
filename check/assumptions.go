package main

import (
	"slices"
	"strings"
)

// The scenarios in this file go to the edge of what the documents assume (see the end of
// PROMISES.md). Each is the fault behind an earlier bug.

// rollMemoryBack is hardCase for a member that is put back together with its memory. It looks like
// one that was suspended, so the group may serve. No timestamp or ID may repeat or go back.
func rollMemoryBack(l *lab) {
	members := l.leaderFirst()
	victim := members[1]
	victim.pause()
	l.isolate(members[2])
	disk := l.copyOf(victim.disk)
	memory := l.copyOf(victim.memory)
	victim.resume()
	l.hold(5*second, "two members go on")
	each(members[:2], (*machine).kill)
	victim.useDisk(disk)
	victim.memory = memory
	l.heal()
	l.noteRecovery() // The members may take their floors afresh.
	victim.start()
	l.hold(15*second, "a member with an old disk and memory meets the laggard")
	members[0].excuse()
	members[0].start()
	l.settle()
}

// copyOnlyVoter runs a copy of a group of one, which reaches no other server.
func copyOnlyVoter(l *lab) {
	clone := l.cloneOf(l.members[0])
	clone.useDisk(l.members[0].snapshot())
	l.isolate(clone)
	clone.start()
	l.probe(clone)
	l.holdAt(clone.name, 10*second, "a copy of the only voter runs", isolated)
	clone.kill()
}

// outgrowFounder grows a group of one to three, and then reboots the founder, cut off, with the
// disk that it had when it was alone. Its --peers is brought up to date only if a vote waits for
// that, as docs/recovery.md says that it does.
func outgrowFounder(l *lab) {
	founder := l.members[0]
	founder.flags = []string{"--peers", peerList(l.members)}
	old := founder.snapshot()
	for range 2 {
		m := l.newMember(l.members)
		m.start()
		l.operate(15*second, "member add %s=%s", m.name, m.addr())
		l.setMembers(append(slices.Clone(l.members), m))
	}
	l.hold(long, "the new members may get their votes, and clients learn of them", mustServe)
	if l.membersLack() != "" {
		for _, m := range l.members {
			m.stop()
			m.flags = nil
			m.start()
		}
		l.settle()
	}
	founder.powerOff()
	founder.useDisk(old)
	l.isolate(founder)
	founder.start()
	l.holdAt(founder.name, 10*second, "the founder is back on its first disk", isolated)
	founder.kill()
	founder.flags = nil
	l.heal()
	founder.start()
	l.settle()
}

// recoverBesideUnreachedGroup runs `recover` on the machine of a member that is cut off.
func recoverBesideUnreachedGroup(l *lab) {
	m := l.leaderFirst()[1]
	each(l.members, (*machine).excuse)
	l.isolate(m)
	l.hold(3*second, "a member reaches no other server")
	l.noteRecovery()
	_, stderr, code := l.commandOf("nsenter", stuckAfter,
		"--net=/run/netns/"+m.name+" "+l.binary+" recover --yes --addr "+m.addr())
	l.fault("recover on %s: exit %d: %.300s", m, code, stderr)
	l.hold(3*second, "the operator took a partition for a loss")
	l.heal()
	l.settle()
}

// restoreAfterSlowReboot loses the members well after the last write. Every machine then comes back
// with a slow clock.
func restoreAfterSlowReboot(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	l.slowAllClocks()
	each(l.stores, (*machine).powerOff)
	l.hold(long, "timestamps are given, and none is stored")
	each(l.machines, (*machine).powerOff)
	each(without(l.machines, l.members...), (*machine).start)
	l.restoreFrom(backup)
	l.hold(15*second, "the restored group has only slow clocks to go by")
}

// returnWithForkedLog follows the fault of rollMemoryBack with the prompt return of the former
// leader, whose last commits the group has replaced. Whatever becomes of that member, a group that
// `status` says can lose one must still save a change after the loss of its other follower.
func returnWithForkedLog(l *lab) {
	members := l.leaderFirst()
	each(members, (*machine).excuse)
	former := members[0]
	victim := members[1]
	l.isolate(members[2])
	victim.pause()
	disk := l.copyOf(victim.disk)
	memory := l.copyOf(victim.memory)
	victim.resume()
	// Keepers that knew of the change would stop the group, so it is only in force, and not saved.
	l.cut(members, l.stores)
	l.await("a change that is in force", func() string {
		l.operate(2*second, "settings set rack_wait=2h --addr %s", former.addr())
		stdout, _, _ := l.command(15*second, "settings --addr "+former.addr())
		if !strings.Contains(string(stdout), " 2h0m0s") {
			return string(stdout)
		}
		return ""
	})
	l.hold(3*second, "the snapshot ages")
	each(members[:2], (*machine).kill)
	victim.useDisk(disk)
	victim.memory = memory
	l.heal()
	l.noteRecovery() // The members may take their floors afresh.
	victim.start()
	l.insist("settings set rack_wait=3h")
	former.start()
	l.hold(20*second, "the former leader is back")
	var o overview
	if !l.query(&o, "status") || o.Survives.Members == 0 {
		l.note("status does not say that a member can be lost: %s", o.Summary)
		return
	}
	followers := without(l.leaderFirst()[1:], former)
	followers[0].kill()
	if !l.operate(30*second, "settings set rack_wait=4h") {
		l.observe("P9/spare", "status said that a member could be lost, and then nothing was saved")
	}
	followers[0].start()
}

// rollBackSavedChange is returnWithForkedLog for a change that the keepers know of. The group must
// save nothing until the former leader is back, and must then have that change.
func rollBackSavedChange(l *lab) {
	members := l.leaderFirst()
	each(members, (*machine).excuse)
	victim := members[1]
	l.isolate(members[2])
	victim.pause()
	disk := l.copyOf(victim.disk)
	memory := l.copyOf(victim.memory)
	victim.resume()
	l.insist("settings set rack_wait=2h")
	l.hold(3*second, "the snapshot ages")
	each(members[:2], (*machine).kill)
	victim.useDisk(disk)
	victim.memory = memory
	l.heal()
	l.noteRecovery() // The members may take their floors afresh.
	victim.start()
	l.hold(5*second, "a member with an old disk and memory meets the laggard")
	sent := l.now()
	l.compare(kindKept, sent, "whether a group that has lost a change saves another",
		l.operate(20*second, "settings set rack_wait=3h"), false)
	members[0].start()
	l.settle()
	sent = l.now()
	stdout, _, _ := l.command(15*second, "settings")
	l.compare(kindKept, sent, "whether the change is back",
		strings.Contains(string(stdout), " 2h0m0s"), true)
}
