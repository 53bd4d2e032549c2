package placement_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// logKeepers commits the records of keepers 4 to 6, and a roll that they hold. It then begins a
// term that has read those.
func (m *member) logKeepers(edit func(*registry.Record)) {
	keepers := []uint64{4, 5, 6}
	records := map[string][]byte{}
	for _, id := range keepers {
		var r registry.Record
		r.NodeRecord = rangemap.NodeRecord{ID: rangemap.NodeID(id), State: rangemap.Serving}
		r.Keeper = true
		r.Others = protocol.KeepsRoll | protocol.HoldsNoData
		edit(&r)
		records[registry.Key(r.ID)], _ = json.Marshal(r)
	}
	ledger := roll.Ledger{Latest: roll.Roll{Former: keepers, Keepers: keepers}}
	records[roll.LedgerKey], _ = json.Marshal(ledger)
	m.leader()
	labtest.Must(m.t, m.Term().Commit(m.ctx, records))
	m.lead()
	m.service.NoteReachedKeepers(m.leader().Fence(), keepers)
}

// isRemovedWhile lets three seconds pass, in which some nodes send heartbeats.
func (m *member) isRemovedWhile(id rangemap.NodeID, heard ...uint64) bool {
	for range 6 {
		for _, node := range heard {
			m.beat(header(), node, 0)
		}
		time.Sleep(protocol.HeartbeatInterval)
	}
	node, err := m.leader().Node(m.ctx, id)
	labtest.Must(m.t, err)
	return node.State == rangemap.Removed
}

func TestAKeeperIsDrainedOnlyIfTheRollCanSpareIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.logKeepers(func(*registry.Record) {})
	a.isRemovedWhile(5, 5, 6)
	_, err := a.leader().Drain(g.ctx, 5)
	labtest.Must(t, err)
	want(t, "removed beside a keeper that has just died", a.isRemovedWhile(5, 5, 6), false)
	want(t, "removed while it restarts", a.isRemovedWhile(5, 6), false)
	a.service.NoteFailingKeepers(a.leader().Fence(), []uint64{4})
	_, err = a.leader().Drain(g.ctx, 5)
	want(t, "refused beside a dead keeper", errors.Is(err, placement.ErrRefused), true)
	a.service.NoteFailingKeepers(a.leader().Fence(), nil)
	want(t, "removed once the others are heard", a.isRemovedWhile(5, 4, 5, 6), true)
}

func TestADisplacedKeeperIsKeptWhileRangesWaitForIt(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	g.recoveries.Add(1)
	a := g.members[0]
	for _, isAwaited := range []bool{true, false} {
		a.logKeepers(func(r *registry.Record) {
			r.Lost = r.ID == 4
			r.Displaced = r.Lost
			r.IsCommonWitness = r.Lost && isAwaited
		})
		want(t, "the displaced keeper is kept", !a.isRemovedWhile(4, 5, 6), isAwaited)
	}
}
