package leadership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A group is founded by an operator, never by a process that finds its directory empty. An empty
// directory may be a wiped member of a group that is alive, and a second cluster would repeat that
// group's timestamps.
//
// Both `meridian init` and `meridian restore` give one member a founding log, under which nobody
// votes or serves. Every member then stores a copy of the best founding log, and once all have,
// they regroup on it (regroup.go). So in a working group, an empty disk always means lost state,
// and never a member that has yet to be filled. And a founding that was interrupted, or begun on
// several members at once, ends in one group. spec/founding.pml checks this.

// foundingTerm is the term of a founding log. No leader ever serves in it.
const foundingTerm = 1

// RefusesUnwrappedKey is the record that exists while the setting admit_unwrapped_pd is off. A new
// cluster is founded with it. One that an earlier release founded lacks it, and so goes on serving
// its clients. Earlier releases keep the record without reading it.
const RefusesUnwrappedKey = "clients/refuses-unwrapped-pd"

// ErrFounded says that a cluster exists, so that there is nothing to found.
var ErrFounded = errors.New("the cluster has been founded already")

// founded says whether the log's group has got past its founding, so that it may have served.
func (l Log) founded() bool { return l.Term > foundingTerm }

// Founding is the log that starts a group from a state, once every member has stored it.
func Founding(s State) Log {
	s.RegroupTerm = 0
	s.Participants = nil
	s.Index = 1
	s.IndexTerm = foundingTerm
	return Log{Base: s, HardState: HardState{Term: foundingTerm}}
}

// compareFoundings puts rival founding logs in an order that all members agree on. Rivals come from
// two runs of `meridian init`, or from one backup that was restored on several members.
func compareFoundings(a, b State) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Ceiling, b.Ceiling),
		cmp.Compare(a.IDs, b.IDs), cmp.Compare(a.Cluster, b.Cluster))
}

// hasEnded says whether this is the founding log of a restore that has ended a generation for
// good, because the keepers of the roll have promised to follow it no more.
func (l Log) hasEnded(cluster, generation uint64) bool {
	return !l.founded() && l.Base.Records[HorizonKey] != nil &&
		l.Base.Cluster == cluster && l.Base.Generation > generation
}

// awaitsEmptyDirectories says whether this member's restore has ended the generation of a peer.
func (n *Node) awaitsEmptyDirectories() bool {
	var old []string
	for _, p := range n.peers.all {
		if n.peers.up(p) && n.rejoin.own.hasEnded(p.last.Cluster, p.last.Generation) {
			old = append(old, p.Name)
		}
	}
	if len(old) > 0 {
		n.rejoin.waitBecause(fmt.Sprintf("it was restored, but %s came back with old "+
			"directories: stop those, move their directories aside, and start them again",
			strings.Join(old, ", ")))
	}
	return len(old) > 0
}

// Found begins a new cluster of the members in --peers, if all of them are present and empty. It
// succeeds without a change if a founding is under way. After any error but ErrFounded and
// ErrFloorAhead, trying again may succeed.
func (n *Node) Found(t Time, origin Origin) error {
	n.advanceTime(t)
	if n.knowsOfCluster() {
		return ErrFounded
	}
	if !n.rejoin.own.Empty() || !n.bestEvidence().Log.Empty() {
		return nil
	}
	var silent []string
	level := n.config.MaxFormatLevel
	walls := []int64{n.WallMillis}
	for _, p := range n.peers.otherVoters() {
		if !n.peers.up(p) || n.rejoin.evidence[p.ID()] == nil {
			silent = append(silent, p.Name)
		}
		level = min(level, p.last.MaxFormatLevel)
		walls = append(walls, p.last.WallMillis)
	}
	if len(silent) > 0 {
		return fmt.Errorf("%s has yet to hear from %s", n.self.Name, strings.Join(silent, ", "))
	}
	if len(n.config.Peers) == 1 && n.Now-n.startedAt < upWithin {
		return fmt.Errorf("%s has just started, and listens for a group that lists it", n.self.Name)
	}
	slices.Sort(walls)
	state, err := origin.applyTo(State{
		Cluster:    n.random.Uint64()>>1 | 1,
		Generation: 1,
		// A new cluster has nothing to roll back to, so it starts with the newest format that
		// all of its members read.
		FormatLevel: level,
		Members:     n.config.Peers,
		Lists:       []string{n.config.Peers.String()},
		Records:     map[string][]byte{RefusesUnwrappedKey: []byte("true")},
	}, walls[len(walls)-majorityOf(len(walls))])
	if err == nil {
		n.adopt(Founding(state))
	}
	return err
}

// knowsOfCluster says whether this member, or one within reach, belongs to a cluster.
func (n *Node) knowsOfCluster() bool {
	inCluster := func(p *peer) bool { return n.peers.up(p) && p.last.Cluster != 0 }
	return n.state.Cluster != 0 || slices.ContainsFunc(n.peers.all, inCluster)
}

// foundingIsStored says whether every member has the best founding log. If this member lacks it,
// it begins to store it.
func (n *Node) foundingIsStored(best *evidence, members Members) bool {
	r := n.rejoin
	r.waitBecause("a new group is forming")
	lacks := func(m Member) bool {
		l := r.evidence[m.ID()].Log
		return l.Stale || compareFoundings(l.Base, best.Log.Base) != 0
	}
	if lacks(n.self) {
		if n.fillIn(best) {
			n.adopt(Founding(best.Log.Base))
		}
		return false
	}
	return !slices.ContainsFunc(members, lacks)
}
