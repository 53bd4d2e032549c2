package placement_test

import (
	"fmt"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// nodeKind is what a storage node says of itself.
type nodeKind struct {
	abilities       protocol.Abilities
	tellsTimestamps bool
}

var (
	kitNode   = nodeKind{abilities: protocol.ReportsAtOnce, tellsTimestamps: true}
	nodeKinds = map[string]nodeKind{
		"plain":     {},
		"telling":   {tellsTimestamps: true},
		"kit":       kitNode,
		"reference": {abilities: protocol.AllAbilities, tellsTimestamps: true},
	}
)

func (k nodeKind) describe(id uint64, fencedBy protocol.Founding) *metapb.Store {
	node := store(id)
	if k.abilities != 0 {
		protocol.AddAbilities(node, k.abilities)
		protocol.AddFencedBy(node, fencedBy)
	}
	return node
}

// tellHighest returns why the heartbeat of a node with data up to some timestamp is refused, or "".
func (k nodeKind) tellHighest(m *member, id uint64, ranges uint32, highest uint64) string {
	if !k.tellsTimestamps {
		highest = 0
	}
	return m.tellData(id, ranges, protocol.Node{HighestTimestamp: highest})
}

// join does as a node does that meets a coordinator, which may have no first range.
func (m *member) join(node *metapb.Store, first *metapb.Region) {
	if m.put(node).GetType() == pdpb.ErrorType_NOT_BOOTSTRAPPED {
		m.accepted(m.pd.Bootstrap(m.ctx,
			&pdpb.BootstrapRequest{Header: header(), Store: node, Region: first}))
	}
	want(m.t, "a registration", m.put(node), nil)
}

// restoreWithoutRoll is restore for a cluster that has no keepers.
func (m *member) restoreWithoutRoll(backup map[string][]byte) {
	m.resign()
	m.mu.Lock()
	m.records = registry.WithUnknownNodes(backup)
	m.mu.Unlock()
	m.recoveries.Add(1)
	m.lead()
}

// Three empty nodes join one after another, and a backup is made at each step. They are then
// written to, and the last write is so recent that the logged clock has not passed it.
func TestARestoreAtAnyStageOfJoiningTurnsNoSoundNodeAway(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	floor := timestamp.Timestamp(earlier)
	origins := map[string]leadership.Origin{
		"no floor":   {},
		"a floor":    {Timestamp: floor},
		"a given ID": {Timestamp: floor, Cluster: clusterID, Founding: ownFounding},
	}
	for kindName, kind := range nodeKinds {
		for originName, origin := range origins {
			t.Run(kindName+", "+originName, func(t *testing.T) {
				a := newEmptyGroup(t).members[0]
				a.found(leadership.OriginKey, origin)
				founding := max(protocol.Founding(origin.Founding), protocol.UnnamedFounding)
				for step, backup := range backUpWhileJoining(a, kind) {
					a.restoreWithoutRoll(backup)
					demandEntry(a, kind, founding, fmt.Sprint("with the backup of step ", step))
				}
			})
		}
	}
}

func backUpWhileJoining(a *member, kind nodeKind) (backups []map[string][]byte) {
	backups = append(backups, a.Records(""))
	first := on(report(100, "", "", 1, 1), 1).Region
	for id := uint64(1); id <= 3; id++ {
		a.join(kind.describe(id, protocol.NoFounding), first)
		backups = append(backups, a.Records(""))
	}
	for id := uint64(1); id <= 3; id++ {
		want(a.t, "an empty node", kind.tellHighest(a, id, 0, protocol.NoTimestamp), "")
		backups = append(backups, a.Records(""))
	}
	return backups
}

// demandEntry has the nodes come in the reverse order, so that none that is known vouches for them.
func demandEntry(a *member, kind nodeKind, founding protocol.Founding, when string) {
	written, err := a.Timestamp(a.ctx)
	labtest.Must(a.t, err)
	// Routes outlast a restore, so each time they report a range that has none.
	round := a.recoveries.Load()
	held := report(200+10*round, fmt.Sprint(round), fmt.Sprint(round+1), 5, 5)
	for id := uint64(3); id >= 1; id-- {
		a.join(kind.describe(id, founding), held.Region)
		if id == 2 {
			a.lead()
		}
		want(a.t, fmt.Sprint(when, ", node ", id), kind.tellHighest(a, id, 9, uint64(written)), "")
	}
	want(a.t, when+", their range is taken", a.takes(held), true)
}

func TestARestoreWithoutARollStillTurnsAwayWhatCannotBeSound(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, 0)
	isLetIn := func(id, highest uint64) bool { return kitNode.tellHighest(a, id, 9, highest) == "" }
	want(t, "a node that brings data is let in", isLetIn(2, earlier), false)
	a.restoreWithoutRoll(a.Records(""))
	want(t, "a node that the backup has as refused is let in", isLetIn(2, earlier), false)
	want(t, "a node that is ahead of the timestamps is let in", isLetIn(3, later), false)
	want(t, "a registration", a.put(kitNode.describe(7, protocol.NoFounding)), nil)
	a.lead()
	want(t, "a node that has never had a fence is let in", isLetIn(7, earlier), false)
}

// The roll is a little behind the log, so it can have a node as a newcomer that was then let in.
func TestARestoreByTheRollLetsInANodeThatHasItsFence(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newFoundedGroup(t, 0)
	want(t, "its registration", a.put(kitNode.describe(7, protocol.NoFounding)), nil)
	a.restore(a.Records(""))
	want(t, "its heartbeat", kitNode.tellHighest(a, 7, 9, earlier), "")
}
