package main

import "time"

// The scenarios in this file take the members' majority away, by partitions and pauses.

func splitAll(l *lab) {
	for _, m := range l.leaderFirst()[:2] {
		l.isolate(m)
	}
	l.hold(long, "every member is alone", noMajority)
	l.heal()
	l.settle()
}

func isolateLeader(l *lab) {
	leader := l.leaderFirst()[0]
	l.isolate(leader)
	l.holdAt(leader.name, long, "the leader is cut off", isolated, mustServe, noSpareMember)
	l.heal()
	l.settle()
}

func wakeAlone(l *lab) {
	leader := l.leaderFirst()[0]
	leader.pause()
	l.isolate(leader)
	time.Sleep(l.between(second/5, 4*second))
	leader.resume()
	l.holdAt(leader.name, 5*second, "the leader wakes alone", isolated)
	l.heal()
	l.settle()
}

func loseTwo(l *lab) {
	followers := l.leaderFirst()[1:]
	each(followers, (*machine).pause)
	l.hold(12*second, "both followers hang", noMajority)
	each(followers, (*machine).resume)
	l.settle()
}
