package placement_test

import (
	"encoding/json"
	"maps"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/nodekit/protocol"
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
	protocol.AddAbilities(newer, protocol.AllAbilities)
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

func TestANodeWhoseRemovalARestoreHasMissedIsRemovedAgain(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	contents, err := new(placement.RollReader).Read(leadership.State{Records: a.Records("")})
	labtest.Must(t, err)
	rolled := maps.Clone(contents.Records)
	rolled[registry.Key(4)] = []byte(`{"id":4,"lost":true}`)
	missed, err := json.Marshal(roll.Missed{Removed: contents.RemovedIn(rolled, contents.Records)})
	labtest.Must(t, err)
	labtest.Must(t, a.Term().Commit(a.ctx, map[string][]byte{roll.MissedKey: missed}))
	a.clock.Sleep(3 * time.Second)
	for id, isServing := range map[rangemap.NodeID]bool{4: false, 5: true} {
		node, err := a.leader().Node(a.ctx, id)
		labtest.Must(t, err)
		want(t, "the node serves", node.State == rangemap.Serving, isServing)
	}
	want(t, "it can be undrained", a.leader().Undrain(a.ctx, 4) == nil, false)

	rolled[registry.UnknownBelowKey] = []byte("9")
	want(t, "a forgotten rebuild's losses", len(contents.RemovedIn(rolled, contents.Records)), 0)
}

func TestClientsGetNoSafePointOnceTheRollHasRunOut(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	for _, hasRunOut := range []bool{true, false} {
		g.rollHasRunOut.Store(hasRunOut)
		_, err := a.leader().ResolvedSafePoint(g.ctx)
		want(t, "the safe point is refused", err != nil, hasRunOut)
		_, err = a.leader().EtcdKeys(g.ctx)
		want(t, "etcd's keys are refused", err != nil, hasRunOut)
		_, err = a.leader().SafePointForNode(g.ctx)
		labtest.Must(t, err)
	}
}
