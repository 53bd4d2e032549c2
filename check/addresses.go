package main

import (
	"fmt"
	"net"
	"os"
	"strings"
)

// The scenarios in this file take the servers' names away, and change their addresses.

// byNames is the scenario in which the members are known by name.
const byNames = "dns-outage"

const hostsFile = "/run/hosts"

// publicAddr is the address that others are given for a member.
func (m *machine) publicAddr() string {
	if m.lab.name == byNames {
		return m.name + ".test:2379"
	}
	return m.addr()
}

// useOwnResolver replaces two files, in the scenario's own mounts only. A name that is not in the
// first is asked of a server in the scenario's network.
func (l *lab) useOwnResolver() {
	l.publishNames(l.members)
	shell(`echo nameserver %s > /run/resolv.conf
		mount --bind /run/resolv.conf /etc/resolv.conf; mount --bind %s /etc/hosts`,
		clientsIP, hostsFile)
}

func (l *lab) publishNames(machines []*machine) {
	hosts := "127.0.0.1 localhost\n"
	each(machines, func(m *machine) { hosts += fmt.Sprintf("%s %s.test\n", m.ip, m.name) })
	must(os.WriteFile(hostsFile, []byte(hosts), 0o644))
}

// reconnectWithoutNames resets the members' connections while the server of names is silent, and
// again while it refuses.
func reconnectWithoutNames(l *lab) {
	silent, err := net.ListenPacket("udp", clientsIP+":53")
	must(err)
	l.fault("the members' names are gone")
	l.publishNames(nil)
	l.holdServing(8*second, "Go's resolver forgets the names, which takes 5 s")
	if l.operate(3*second, "timestamp") {
		panic(abandoned{"harness", "a new process has found the members without their names"})
	}
	for range 2 {
		for _, m := range l.members {
			m.drop("meta l4proto udp")
			shell(`nsenter --net=/run/netns/%s nft \
				'add rule ip faults in tcp dport 2379 reject with tcp reset'`, m)
		}
		l.hold(8*second, "the members' connections are reset")
		l.heal()
		l.hold(longestStall, "all reconnect")
		l.holdServing(10*second, "all have reconnected without names")
		silent.Close()
	}
	l.publishNames(l.members)
	l.settle()
}

// dropLargePackets leaves the leader heard by its followers, whose calls no longer reach it.
func dropLargePackets(l *lab) {
	members := l.leaderFirst()
	l.fault("large packets do not reach the leader")
	members[0].drop("meta length gt 1000")
	l.await("a handover", func() string {
		var o overview
		l.query(&o, "status --addr "+members[1].addr())
		if o.Leader == "" || o.Leader == members[0].name {
			return fmt.Sprintf("the leader is %q", o.Leader)
		}
		return ""
	})
	l.holdServing(12*second, "large packets do not reach the former leader")
	l.heal()
	l.settle()
}

// rotateStores brings each storage node back at the address of the next.
func rotateStores(l *lab) {
	l.noteAway(l.stores)
	each(l.stores, []func(*machine){(*machine).kill, (*machine).powerOff}[l.round%2])
	l.fault("the storage nodes take each other's addresses")
	first := l.stores[0]
	for _, m := range l.stores[1:] {
		first.disk, m.disk = m.disk, first.disk
		first.memory, m.memory = m.memory, first.memory
		first.holder, m.holder = m.holder, first.holder
	}
	each(l.shuffled(l.stores), (*machine).start)
	l.settleStores()
	var nodes []nodeInfo
	sent := l.now()
	if l.query(&nodes, "node list") {
		l.compare(kindKept, sent, "the number of nodes", len(nodes), len(l.stores))
	}
}

// rotateMembers moves every member to the address of the next, as docs/recovery.md says. The
// clients can then find the group at the addresses that they have.
func rotateMembers(l *lab) {
	members := l.leaderFirst()
	each(members, (*machine).kill)
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s --data %s", backup, members[0].disk)
	each(members, (*machine).powerOff)
	each(members, (*machine).wipe)
	var names, peers []string
	for i, m := range members {
		m.holder = members[(i+1)%len(members)].name
		names = append(names, m.holder)
		peers = append(peers, m.holder+"="+m.addr())
	}
	each(members, func(m *machine) { m.flags = []string{"--peers", strings.Join(peers, ",")} })
	l.noteRecovery()
	l.insist("restore %s --yes --name %s --data %s --switched-off %s --peers %s", backup,
		members[0].holder, members[0].disk, strings.Join(names, ","), strings.Join(peers, ","))
	each(members, (*machine).start)
	l.settle()
	l.holdServing(10*second, "the group has moved")
}
