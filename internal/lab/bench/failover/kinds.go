package failover

import (
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/rig"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/sickness"
)

// kind is one sort of fault. Whatever its strike does, the method mend must undo.
type kind struct {
	name   string
	victim victim
	// needsFaultyMachine says that the processes must run on the machine of package fault. Other
	// kinds run them exactly as they ship.
	needsFaultyMachine bool
	// strikesSite says that the fault strikes every server in the victim's site.
	strikesSite bool
	strike      func(*cluster.Cluster, *cluster.Node) error
}

type victim int

const (
	nobody victim = iota
	theLeader
	aFollower
	aRelay
	inNextSite // A member in the site after the leader's, which in 2+2+1 is the other near one.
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
	{name: "site-killed", victim: theLeader, strikesSite: true, strike: killSite},
	{name: "site-frozen", victim: theLeader, strikesSite: true, strike: freezeSite},
	{
		name:               "site-cut-off",
		victim:             theLeader,
		strikesSite:        true,
		needsFaultyMachine: true,
		strike: func(c *cluster.Cluster, n *cluster.Node) error {
			site := rig.SiteOf(c, n)
			cluster.Partition(site, cluster.Except(c.Nodes(), site...))
			return nil
		},
	},
	{name: "next-site-frozen", victim: inNextSite, strikesSite: true, strike: freezeSite},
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

// Kinds names the faults that a group with so many relays, in one site or in three, can be given.
func Kinds(relays int, hasSites bool) (names []string) {
	for _, k := range kinds {
		if (k.victim != aRelay || relays > 0) && (hasSites || !k.strikesSite) {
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
	case inNextSite:
		among = cluster.Except(c.Members, rig.SiteOf(c, leader)...)[:1]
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

func freezeSite(c *cluster.Cluster, member *cluster.Node) error {
	for _, n := range rig.SiteOf(c, member) {
		n.Freeze()
	}
	return nil
}

func killSite(c *cluster.Cluster, member *cluster.Node) error {
	err := freezeSite(c, member) // Otherwise the last one could take over first.
	for _, n := range rig.SiteOf(c, member) {
		n.Kill()
	}
	return err
}

func (k kind) mend(c *cluster.Cluster, victim *cluster.Node) (err error) {
	if victim.Host != nil {
		c.Heal()
		victim.Host.MendDisk()
	}
	if !k.strikesSite {
		return victim.Revive()
	}
	for _, n := range rig.SiteOf(c, victim) {
		err = errors.Join(err, n.Revive())
	}
	return err
}
