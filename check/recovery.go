package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// The scenarios in this file run `recover`, `restore` and `init`, rightly and wrongly.

func (l *lab) noteRecovery() {
	at := l.now()
	l.update(func(r *record) { r.Recoveries = append(r.Recoveries, at) })
}

// recoverFrom interrupts `recover`, runs it on all survivors at once, and repeats it if need be.
// It names only the members that are down, and only if the survivors are not most of the group.
// The roll must make all else needless while its keepers run.
func (l *lab) recoverFrom(survivors []*machine) {
	line := "recover --yes"
	lost := slices.DeleteFunc(without(l.members, survivors...), (*machine).isWanted)
	if 2*len(lost) >= len(l.members) {
		line += " --switched-off " + namesOf(lost)
	}
	if l.rand.IntN(2) == 0 {
		l.noteRecovery()
		l.atOnce(survivors[:1], l.between(30*time.Millisecond, 2*second), line)
	}
	l.noteRecovery()
	l.atOnce(survivors, stuckAfter, line)
	l.await("recovering", func() string {
		if l.operate(10*second, "timestamp") {
			return ""
		}
		l.noteRecovery()
		l.atOnce(survivors[:1], stuckAfter, line)
		return "there are no timestamps"
	})
}

func namesOf(machines []*machine) string {
	var names []string
	each(machines, func(m *machine) { names = append(names, m.name) })
	return strings.Join(names, ",")
}

// recoverOnBoth follows a power cut, from which the leader returns only after the recovery.
func recoverOnBoth(l *lab) {
	members := l.leaderFirst()
	each(members, (*machine).powerOff)
	each(members[1:], (*machine).start)
	l.hold(4*second, "the leader stays away after a power cut")
	l.recoverFrom(members[1:])
	l.hold(12*second, "the survivors go on", mustServe)
	members[0].excuse()
	members[0].start()
	l.settle()
}

// recoverAlone loses a majority for good. The survivors had been cut off, so their logs are old.
func recoverAlone(l *lab) {
	members := l.shuffled(l.members)
	survivors := members[:len(members)/2]
	lost := members[len(members)/2:]
	l.isolate(survivors...)
	l.hold(5*second, "the majority goes on")
	each(lost, (*machine).powerOff)
	each(lost, (*machine).wipe)
	l.heal()
	l.hold(4*second, "a majority is lost", noMajority)
	l.recoverFrom(survivors)
	each(lost, (*machine).start)
	l.settle()
}

func oldDiskAfterRecover(l *lab) {
	members := l.shuffled(l.members)
	survivor := members[0]
	each(members[1:], (*machine).wipe)
	time.Sleep(2 * second)
	l.recoverFrom(members[:1])
	old := survivor.snapshot()
	each(members[1:], (*machine).start)
	l.settle()
	survivor.powerOff()
	survivor.useDisk(old)
	l.isolate(survivor)
	survivor.start()
	l.holdAt(survivor.name, long, "a disk from when it was the only voter", isolated, mustServe)
	l.heal()
	l.settle()
}

// restoreTwice restores one backup, which has a storage node that is gone and lacks one that has
// come, after two total losses: on one member, and then on each.
func restoreTwice(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	swapStore(l)
	for _, count := range []int{1, len(l.members)} {
		l.hold(8*second, "the backup ages", mustServe)
		each(l.members, (*machine).powerOff)
		each(l.members, (*machine).wipe)
		for _, m := range l.shuffled(l.members)[:count] {
			l.noteRecovery()
			l.insistNaming(l.restoreLine(backup, m, m.disk))
		}
		each(l.members, (*machine).start)
		l.settle()
	}
}

// misuseCommands runs the commands for a disaster where there is none. Each must be refused.
func misuseCommands(l *lab) {
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	for _, m := range l.leaderFirst()[:2] {
		l.cut([]*machine{m}, without(l.members, m))
		l.hold(3*second, "a member reaches only storage nodes")
		if l.operate(stuckAfter, "recover --yes --addr %s", m.addr()) {
			l.observe("P1/refusal", "recover ran while storage nodes could reach a leader")
		}
		l.heal()
		l.settle()
	}
	m := l.shuffled(l.members)[0]
	m.wipe()
	if l.operate(stuckAfter, "%s", l.restoreLine(backup, m, m.disk)) {
		l.observe("P1/refusal", "restore ran while members were running")
	}
	m.start()
	l.settle()
}

// initWipedMajority runs `init` on two empty members while the third is down.
func initWipedMajority(l *lab) {
	members := l.shuffled(l.members)
	each(members, (*machine).powerOff)
	each(members[1:], (*machine).wipe)
	each(members[1:], (*machine).start)
	go l.operate(long-second, "init --addr %s,%s", members[1].addr(), members[2].addr())
	l.hold(long, "init is run on a wiped majority", noMajority)
	members[0].start()
	l.atOnce(members, 3*second, "init")
	l.hold(3*second, "one member is left", noMajority)
	l.recoverFrom(members)
	l.settle()
}

// recoverAndReturn brings back, one by one and with their disks, members that were given up. The
// last of them has the best log of the old generation.
func recoverAndReturn(l *lab) {
	members := l.shuffled(l.members)
	l.isolate(members[0])
	l.hold(3*second, "the majority goes on")
	each(members[1:], (*machine).kill)
	l.heal()
	l.hold(3*second, "a majority is away", noMajority)
	l.recoverFrom(members[:1])
	for _, m := range members[1:] {
		m.excuse()
		m.start()
		l.hold(6*second, "a member of the old generation returns", mustServe)
	}
	l.settle()
}

var switchedOffFlag = regexp.MustCompile(`--switched-off[ =]([a-z0-9]+(?:,[a-z0-9]+)*)`)

var membersLostFlag = regexp.MustCompile(` --disk-lost (?:[a-z0-9]+,)*later-members`)

// ignoring has a recovery do without storage nodes that are most keepers, and that will return.
func ignoring(nodes []*machine) (flags string) {
	each(nodes, func(m *machine) { flags += " --ignore-store " + m.addr() })
	return flags
}

// diskLost gives up the disks of the storage nodes with these IDs, which spaces separate.
func diskLost(ids string) string { return " --disk-lost " + strings.ReplaceAll(ids, " ", ",") }

// offByNow tells a recovery the true time. The operator's skew is that of their machine alone.
func offByNow() string { return " --off-by " + time.Now().Format(time.RFC3339) }

// naming returns a command line with the machines that its refusal asks to have switched off, and
// with the time and the members' disks if it asks for those. It gives up no storage node's disk.
func naming(line, refusal string) string {
	if strings.Contains(refusal, "--off-by") {
		line += offByNow()
	}
	if lost := membersLostFlag.FindString(refusal); lost != "" {
		line += lost
	}
	asked := switchedOffFlag.FindAllStringSubmatch(refusal, -1)
	if len(asked) == 0 {
		return line
	}
	return line + " --switched-off " + asked[len(asked)-1][1]
}

// insistNaming is insist for an operator who names whichever machines the command asks for.
func (l *lab) insistNaming(bare string) {
	line := bare
	l.await(line, func() string {
		stdout, stderr, code := l.command(stuckAfter, line)
		l.note("meridian %s: exit %d: %.400q %.900q", line, code, stdout, stderr)
		if code == 0 {
			return ""
		}
		line = naming(bare, stderr)
		return stderr
	})
}

// restoreLine is the command that restores a backup for m, after the loss of all members.
func (l *lab) restoreLine(backup string, m *machine, dir string) string {
	return fmt.Sprintf("restore %s --yes --name %s --data %s --switched-off %s",
		backup, m.name, dir, namesOf(l.members))
}
