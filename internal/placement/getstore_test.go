package placement_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func (m *member) getStore(id uint64) *metapb.Store {
	answer, err := m.pd.GetStore(m.ctx, &pdpb.GetStoreRequest{Header: header(), StoreId: id})
	m.accepted(answer, err)
	return answer.Store
}

// drainSixth drains node 6, which holds nothing, and waits until it is removed.
func (g *group) drainSixth(t *testing.T) {
	m := g.members[0]
	m.tell(three()...)
	beatAll := func() {
		for id := range uint64(6) {
			m.beat(header(), id+1, 1e12)
		}
	}
	labtest.Await(t, func() error {
		beatAll()
		_, err := m.leader().Drain(g.ctx, 6)
		return err
	})
	labtest.Await(t, func() error {
		g.skipped.Add(int64(time.Second))
		beatAll()
		if node, _ := m.leader().Node(g.ctx, 6); node.State != rangemap.Removed {
			return errors.New("the empty node has not been removed")
		}
		return nil
	})
}

// client-go would never use that node again, even if a restore let it return.
func TestGetStoreCallsARemovedNodeDestroyedAndNoTombstone(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	m := g.members[0]
	g.drainSixth(t)
	got := m.getStore(6)
	want(t, "its state", got.State, metapb.StoreState_Offline)
	want(t, "its state in the newer form", got.NodeState, metapb.NodeState_Removing)
	want(t, "it is destroyed", got.PhysicallyDestroyed, true)
	all, err := m.pd.GetAllStores(g.ctx, &pdpb.GetAllStoresRequest{Header: header()})
	g.accepted(all, err)
	want(t, "its state in the list", all.Stores[5].State, metapb.StoreState_Tombstone)
}

// Without a tombstone, client-go keeps its idle routes to the node for ten minutes.
func TestGetStoreCallsARetiredNodeATombstone(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	m := g.members[0]
	shutDown := func(retires bool) pdpb.ErrorType {
		request := registrationOf(store(6), pdext.Claim{End: 1})
		if retires {
			protocol.AddRetired(request.Store)
		}
		answer, err := m.pd.PutStore(m.ctx, request)
		labtest.Must(t, err)
		return answer.Header.GetError().GetType()
	}
	want(t, "the answer before its removal", shutDown(true), pdpb.ErrorType_OK)
	g.drainSixth(t)
	want(t, "the answer to a plain shutdown", shutDown(false), pdpb.ErrorType_STORE_TOMBSTONE)
	want(t, "its state until it retires", m.getStore(6).State, metapb.StoreState_Offline)
	want(t, "the answer when it retires", shutDown(true), pdpb.ErrorType_OK)
	want(t, "its state then", m.getStore(6).State, metapb.StoreState_Tombstone)
	next := g.members[1]
	next.lead()
	next.leader()
	want(t, "its state under the next leader", next.getStore(6).State, metapb.StoreState_Tombstone)
}

// Only a restore lets a node register that has retired. Stock clients would never use it.
func TestARetiredNodeThatRegistersIsDrained(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	m := g.members[0]
	retired := store(6)
	protocol.AddRetired(retired)
	want(t, "the answer", m.put(retired).GetType(), pdpb.ErrorType_OK)
	node, err := m.leader().Node(g.ctx, 6)
	labtest.Must(t, err)
	want(t, "its state", node.State, rangemap.Draining)
}

// It refuses every copy, so as a serving node it would only draw moves that fail.
func TestTheDrainOfARetiredNodeCannotBeCancelled(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	retired := store(6)
	protocol.AddRetired(retired)
	want(t, "the answer", g.members[0].put(retired).GetType(), pdpb.ErrorType_OK)
	successor := g.members[1]
	successor.lead()
	if err := successor.leader().Undrain(g.ctx, 6); !errors.Is(err, placement.ErrRefused) {
		t.Errorf("cancelling the drain was not refused: %v", err)
	}
	node, err := successor.leader().Node(g.ctx, 6)
	labtest.Must(t, err)
	want(t, "its state", node.State, rangemap.Draining)
}

// client-go would fail every route that names that node.
func TestGetStoreGivesAnAddressToANodeThatARestoreForgot(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	g.recoveries.Add(1)
	m := g.members[1]
	m.lead()
	m.leader()
	m.beat(header(), 1, 1e12)
	waiting := &protocol.Serving{Witnesses: []uint64{9}}
	beat := pdext.Heartbeat{
		Figures: protocol.Figures{
			Stats: &pdpb.StoreStats{StoreId: 1}, Serving: waiting, ServingDigest: waiting.Digest(),
		},
	}
	_, _, err := m.leader().Heartbeat(g.ctx, beat, true)
	labtest.Must(t, err)
	_, err = m.leader().GiveUp(g.ctx, nil, 9)
	labtest.Must(t, err)
	if m.getStore(9).Address == "" {
		t.Error("the node has no address")
	}
}
