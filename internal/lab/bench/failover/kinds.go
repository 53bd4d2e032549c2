package failover

import (
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/sickness"
)

// kind is one sort of fault. Whatever its strike does, the function mend must undo.
type kind struct {
	name   string
	victim victim
	// needsFaultyMachine says that the processes must run on the machine of package fault. Other
	// kinds run them exactly as they ship.
	needsFaultyMachine bool
	strike             func(*cluster.Cluster, *cluster.Node) error
}

type victim int

const (
	nobody victim = iota
	theLeader
	aFollower
	aRelay
	eachMember // Each in turn, for a fault that is too brief to need an election.
	asSickness // Whichever node the sickness of the same name chooses.
)

const hiccup = 50 * time.Millisecond

var kinds = []kind{
	{
		name:   "none",
		victim: nobody,
		strike: func(*cluster.Cluster, *cluster.Node) error { return nil },
	},
	{name: "leader-killed", victim: theLeader, strike: kill},
	{name: "leader-frozen", victim: theLeader, strike: freeze},
	{
		name:               "leader-cut-off",
		victim:             theLeader,
		needsFaultyMachine: true,
		strike: func(c *cluster.Cluster, n *cluster.Node) error {
			cluster.Partition([]*cluster.Node{n}, c.Nodes())
			return nil
		},
	},
	{
		name:               "leader-disk-hung",
		victim:             theLeader,
		needsFaultyMachine: true,
		strike: func(_ *cluster.Cluster, n *cluster.Node) error {
			n.Host.HangDisk()
			return nil
		},
	},
	{
		name:   "leader-stopped",
		victim: theLeader,
		strike: func(_ *cluster.Cluster, n *cluster.Node) error { return n.Stop() },
	},
	{name: "follower-killed", victim: aFollower, strike: kill},
	{name: "follower-frozen", victim: aFollower, strike: freeze},
	{name: "relay-killed", victim: aRelay, strike: kill},
	{name: "relay-frozen", victim: aRelay, strike: freeze},
	{
		name:   "cpu-hiccup",
		victim: eachMember,
		strike: func(_ *cluster.Cluster, n *cluster.Node) error {
			n.Freeze()
			time.Sleep(hiccup)
			n.Thaw()
			return nil
		},
	},
	{
		name:               "disk-hiccup",
		victim:             eachMember,
		needsFaultyMachine: true,
		strike: func(_ *cluster.Cluster, n *cluster.Node) error {
			// A member seldom writes, so a disk that hung for one instant would rarely be noticed.
			n.Host.SlowDisk(hiccup)
			return nil
		},
	},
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

// SickKinds names the sicknesses that a group with so many relays can be given.
func SickKinds(relays int) (names []string) {
	for _, f := range sickness.All {
		if !f.NeedsRelay || relays > 0 {
			names = append(names, f.Name)
		}
	}
	return names
}

func kindNamed(name string) kind {
	if _, sick := sickness.Named(name); sick {
		return kind{name: name, victim: asSickness}
	}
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
