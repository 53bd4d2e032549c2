package failover

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// kind is one sort of fault. Whatever it does, mend undoes.
type kind struct {
	name   string
	victim victim
	// lying says that the fault needs a machine that lies. Other kinds run the processes just as they ship.
	lying  bool
	strike func(*cluster.Cluster, *cluster.Node) error
}

type victim int

const (
	nobody victim = iota
	theLeader
	aFollower
	aRelay
	eachMember // In turn. The fault is too brief to need an election.
)

const hiccup = 50 * time.Millisecond

var kinds = []kind{
	{name: "none", victim: nobody, strike: func(*cluster.Cluster, *cluster.Node) error { return nil }},
	{name: "leader-killed", victim: theLeader, strike: kill},
	{name: "leader-frozen", victim: theLeader, strike: freeze},
	{name: "leader-cut-off", victim: theLeader, lying: true, strike: func(c *cluster.Cluster, n *cluster.Node) error {
		cluster.Partition([]*cluster.Node{n}, c.Nodes())
		return nil
	}},
	{name: "leader-disk-hung", victim: theLeader, lying: true, strike: func(_ *cluster.Cluster, n *cluster.Node) error {
		n.Host.HangDisk()
		return nil
	}},
	{name: "leader-stopped", victim: theLeader, strike: func(_ *cluster.Cluster, n *cluster.Node) error { return n.Stop() }},
	{name: "follower-killed", victim: aFollower, strike: kill},
	{name: "follower-frozen", victim: aFollower, strike: freeze},
	{name: "relay-killed", victim: aRelay, strike: kill},
	{name: "relay-frozen", victim: aRelay, strike: freeze},
	{name: "cpu-hiccup", victim: eachMember, strike: func(_ *cluster.Cluster, n *cluster.Node) error {
		n.Freeze()
		time.Sleep(hiccup)
		n.Thaw()
		return nil
	}},
	{name: "disk-hiccup", victim: eachMember, lying: true, strike: func(_ *cluster.Cluster, n *cluster.Node) error {
		// A member seldom writes, so a disk that hung for one instant would rarely be noticed.
		n.Host.SlowDisk(hiccup)
		return nil
	}},
}

// Kinds names the faults that a group with so many relays can be given.
func Kinds(relays int) (names []string) {
	for _, k := range kinds {
		if k.victim != aRelay || relays > 0 {
			names = append(names, k.name)
		}
	}
	return names
}

func kindNamed(name string) kind {
	return kinds[slices.IndexFunc(kinds, func(k kind) bool { return k.name == name })]
}

// outage says whether the fault takes a node away, so that the group has something to recover from.
func (k kind) outage() bool { return k.victim != nobody && k.victim != eachMember }

func (v victim) pick(c *cluster.Cluster, leader *cluster.Node, turn int) *cluster.Node {
	among := []*cluster.Node{leader}
	switch v {
	case aFollower:
		among = cluster.Except(c.Members, leader)
	case aRelay:
		among = c.Relays
	case eachMember:
		among = c.Members
	}
	return among[turn%len(among)]
}

func kill(_ *cluster.Cluster, n *cluster.Node) error {
	n.Kill()
	return nil
}

func freeze(_ *cluster.Cluster, n *cluster.Node) error {
	n.Freeze()
	return nil
}

func mend(c *cluster.Cluster, n *cluster.Node) error {
	if n.Host != nil {
		c.Heal()
		n.Host.MendDisk()
	}
	return n.Revive()
}
