package main

import "time"

// The scenarios in this file empty, put back or copy members' disks (P7).

// hardCase lets a bare majority go on, and then puts back the disk of one of it while the rest of
// it is away. That one and the laggards are a majority which has missed entries.
func hardCase(lag time.Duration) func(*lab) {
	return func(l *lab) {
		members := l.shuffled(l.members)
		half := len(members) / 2
		laggards := members[:half]
		victim := members[half]
		upToDate := members[half+1:]
		old := victim.snapshot()
		l.isolate(laggards...)
		l.saveChange(victim)
		l.hold(lag, "a bare majority goes on")
		victim.powerOff()
		each(upToDate, (*machine).kill)
		victim.useDisk(old)
		l.heal()
		victim.start()
		l.hold(long, "an old disk meets the laggards", noMajority)
		each(upToDate, (*machine).start)
		l.settle()
	}
}

// moveAndMoveBack is the hard case on a machine that has kept its memory of the old disk.
func moveAndMoveBack(l *lab) {
	members := l.shuffled(l.members)
	laggard := members[0]
	victim := members[1]
	upToDate := members[2]
	victim.stop()
	disk := victim.disk
	memory := victim.memory
	victim.powerOff()
	victim.useDisk(l.copyOf(disk))
	victim.start()
	l.settle()
	laggard.pause()
	l.isolate(laggard)
	l.saveChange(victim)
	l.hold(4*second, "two go on")
	victim.kill()
	upToDate.kill()
	victim.useDisk(disk)
	victim.memory = memory
	laggard.resume()
	l.heal()
	victim.start()
	l.hold(long, "a member is moved back, and meets the laggard", noMajority)
	upToDate.start()
	l.settle()
}

// damageMembers empties or puts back a minority of the disks, with or without a reboot.
func damageMembers(l *lab) {
	for range 3 {
		victims := l.leaderFirst()[l.rand.IntN(2):][:len(l.members)/2]
		var disks []string
		each(victims, func(m *machine) { disks = append(disks, m.snapshot()) })
		time.Sleep(l.between(second/2, 4*second))
		for i, m := range victims {
			m.kill()
			if l.rand.IntN(2) == 0 {
				m.powerOff()
			}
			m.useDisk(disks[i])
			if l.rand.IntN(3) == 0 {
				m.wipe()
			}
		}
		each(victims, (*machine).start)
		if l.hasInit {
			l.atOnce(l.members, 3*second, "init")
		}
		l.settle()
	}
}

// cloneMember runs a copy of the leader beside it. The two reach different followers.
func cloneMember(l *lab) {
	members := l.leaderFirst()
	clone := l.cloneOf(members[0])
	clone.useDisk(members[0].snapshot())
	l.cut(members[:2], []*machine{members[2], clone})
	clone.start()
	l.probe(clone)
	l.hold(15*second, "a member and its copy each reach one follower")
	l.heal()
	l.hold(5*second, "a member and its copy reach everyone")
	clone.kill()
	l.settle()
}

func lonelyMember(l *lab) {
	m := l.shuffled(l.members)[0]
	m.powerOff()
	m.wipe()
	m.flags = []string{"--peers", peerList([]*machine{m})}
	l.isolate(m)
	m.start()
	l.holdAt(m.name, long, "a wiped member lists only itself", isolated, mustServe)
	m.kill()
	m.flags = nil
	m.wipe()
	l.heal()
	m.start()
	l.settle()
}

// saveChange has a member confirm a new setting. Members that lack it may not recover by
// themselves.
func (l *lab) saveChange(at *machine) {
	l.insist("settings set rack_wait=%v --addr %s", never+l.now().Round(second), at.addr())
}
