package placement_test

import (
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// restore has the member lead a generation that begins from a backup and the latest roll.
func (m *member) restore(backup map[string][]byte) {
	labtest.Must(m.t, m.leader().AwaitRoll(m.ctx))
	m.resign()
	records := m.restoredFrom(backup)
	m.mu.Lock()
	m.records = records
	m.mu.Unlock()
	m.recoveries.Add(1)
	m.lead()
}

func TestARestoreKeepsJustTheMaintenanceThatWasUnderWay(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	const (
		ended = 4 + iota
		lasting
		begun
	)
	fresh := report(100, "", "", 1, 2)
	fresh.Header = knowing(1)
	a.tell(fresh)
	labtest.Must(t, a.leader().Maintain(a.ctx, 6*time.Hour, ended, lasting))
	backup := a.Records("")
	aDayLater := map[string][]byte{"placement/uptime": []byte("86400000000000")}
	labtest.Must(t, a.Term().Commit(a.ctx, aDayLater))
	a.lead()
	fresh = report(100, "", "", 1, 3)
	fresh.Header = knowing(2)
	a.tell(fresh)
	labtest.Must(t, a.leader().Maintain(a.ctx, 0, ended))
	labtest.Must(t, a.leader().Maintain(a.ctx, 2*time.Hour, begun))

	a.restore(backup)
	for id, hours := range map[rangemap.NodeID]time.Duration{ended: 0, lasting: 6, begun: 2} {
		node, err := a.leader().Node(a.ctx, id)
		labtest.Must(t, err)
		left := max(node.MaintenanceUntil.Sub(seeded.Client().Wall()), 0).Round(time.Hour)
		if left != hours*time.Hour {
			t.Errorf("node %d has %v of maintenance left, and not %d hours", id, left, hours)
		}
	}
}

func TestANodeThatOnlyTheRollNamesIsNotTakenForTiKV(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGCScene(newGroup(t)).members[0]
	backup := a.Records("")
	newer := store(7)
	pdext.AddCorroborates(newer)
	want(t, "the start's refusal", a.startAtItsAddress(newer), nil)

	a.restore(backup)
	state, err := a.leader().GC(a.ctx)
	labtest.Must(t, err)
	want(t, "garbage collection stops", state.HasStockNodes, false)
	refuses, err := a.leader().RefusesClientGo()
	labtest.Must(t, err)
	want(t, "client-go is refused", refuses, true)
	clone := &metapb.Store{Id: 7, Address: "node-elsewhere:1"}
	want(t, "a copy is refused while the node runs", a.startAtItsAddress(clone) != nil, true)
}
