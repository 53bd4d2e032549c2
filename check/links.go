package main

import "time"

// The scenarios in this file break links while a majority stays connected (P8).

// holdLinkFault holds a fault of the network under which P8 applies.
func (l *lab) holdLinkFault(d time.Duration, why string) {
	l.fault("%s", why)
	l.hold(d, why, reachable)
	l.heal()
	l.settle()
}

func hideLeader(l *lab) {
	l.leaderFirst()[0].drop("ip saddr { " + clientsIP + ", " + l.relay.ip + " }")
	l.holdLinkFault(long, "only members and storage nodes reach the leader")
}

func chain(l *lab) {
	members := l.leaderFirst()
	l.cut(members[:1], members[1:2])
	l.holdLinkFault(15*second, "the leader is cut off from one follower")
}

func cutRelay(l *lab) {
	l.isolate(l.relay)
	l.holdLinkFault(15*second, "the relay reaches no member")
}

func blockUDP(l *lab) {
	l.leaderFirst()[0].drop("meta l4proto udp")
	l.holdLinkFault(15*second, "the leader gets no datagrams")
}

func lossyLeader(l *lab) {
	l.leaderFirst()[0].drop("numgen random mod 100 < 20")
	l.holdLinkFault(15*second, "the leader loses 20% of its packets")
}
