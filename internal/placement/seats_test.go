package placement_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/seats"
)

// seatedNodes stands in for storage nodes that consent to every change of their seats.
type seatedNodes struct {
	// running has the incarnation of each node that sends heartbeats.
	running map[uint64]incarnation.Incarnation
	told    map[uint64]pdext.Seating
}

func (m *member) startSeatedNodes(ids ...uint64) seatedNodes {
	s := seatedNodes{map[uint64]incarnation.Incarnation{}, map[uint64]pdext.Seating{}}
	for _, id := range ids {
		grant, refusal := m.claim(store(id), asking(id))
		want(m.t, "registering", refusal, nil)
		s.running[id] = grant.Incarnation
	}
	return s
}

func (m *member) beatConsenting(
	node uint64, from incarnation.Incarnation, consent seats.Consent,
) pdext.Seating {
	beat := heartbeatOf(node, from)
	beat.Consent = consent
	answer, err := m.pd.StoreHeartbeat(m.ctx, beat.Encode(header()))
	m.accepted(answer, err)
	return pdext.DecodeHeartbeatReply(answer).Seating
}

// await sends heartbeats until node 1 has just these seats.
func (s seatedNodes) await(m *member, wanted ...uint64) pdext.Seating {
	m.t.Helper()
	m.leader()
	labtest.Await(m.t, func() error {
		for node, from := range s.running {
			consent := seats.Consent{Version: s.told[node].Version, ByBoth: true}
			s.told[node] = m.beatConsenting(node, from, consent)
		}
		if got := s.told[1]; !got.Seated || got.IsChanging() || !slices.Equal(got.Seats, wanted) {
			return fmt.Errorf("node 1 has %+v, and not the seats %v", got, wanted)
		}
		return nil
	})
	return s.told[1]
}

func TestSeatsAreLoggedAndADeadNotaryIsReplaced(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t) // Nodes 5 and 6 have no incarnations, like TiKV.
	a := g.members[0]
	b := g.members[1]
	nodes := a.startSeatedNodes(1, 2, 3, 4)
	before := nodes.await(a, 2, 3, 4)
	want(t, "the address of a notary", before.Addrs[3], store(3).Address)

	b.lead()
	b.leader()
	after := b.beatConsenting(1, nodes.running[1], seats.Consent{})
	want(t, "the version after a failover", after.Version, before.Version)

	delete(nodes.running, 4)
	g.skipped.Add(int64(11 * time.Second))
	nodes.await(b, seats.Log, 2, 3)

	request := registrationOf(store(1), asking(77))
	g.skipped.Add(int64(3 * time.Second))
	answer, err := b.pd.PutStore(g.ctx, request)
	g.accepted(answer, err)
	atStart := pdext.DecodeRegistrationReply(answer).Seating
	want(t, "the seats at a start", fmt.Sprint(atStart.Seats), "[0 2 3]")
}

// The node holds no replica, so nothing else keeps it. Node 1 is slow to agree to other seats.
func TestADrainedNodeStaysUntilItIsNobodysNotary(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	nodes := a.startSeatedNodes(1, 2, 3, 4)
	nodes.await(a, 2, 3, 4)
	a.tell(report(100, "", "", 3, 1))
	for node := uint64(5); node <= 6; node++ {
		a.beatConsenting(node, incarnation.Incarnation{}, seats.Consent{})
	}
	_, err := a.leader().Drain(g.ctx, 4)
	labtest.Must(t, err)
	isRemoved := func() bool {
		node, err := a.leader().Node(g.ctx, 4)
		labtest.Must(t, err)
		return node.State == rangemap.Removed
	}
	for range 8 {
		g.clock.Sleep(500 * time.Millisecond)
		if isRemoved() {
			t.Fatal("it was removed while it was still a notary")
		}
		for node, from := range nodes.running {
			a.beatConsenting(node, from, seats.Consent{})
		}
	}
	delete(nodes.running, 4)
	nodes.await(a, seats.Log, 2, 3)
	labtest.Await(t, func() error {
		if !isRemoved() {
			return errors.New("it has not been removed")
		}
		return nil
	})
}

func TestTheWaitOfADrainIsMissedWhenRemoved(t *testing.T) {
	mutant.Mutant{
		File: "internal/placement/nodes.go", Old: "!l.isNeededAsNotary(n.ID)", New: "true",
		Says: "still a notary",
	}.CaughtBy(t, "./internal/placement", "^TestADrainedNodeStays")
}

func TestNoSeatsAreGivenOrLoggedUntilAnUpgradeIsFinalized(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	g.unfinalized.Store(true)
	a := g.members[0]
	nodes := a.startSeatedNodes(1, 2, 3)
	for range 4 {
		for node, from := range nodes.running {
			want(t, "has no seats", a.beatConsenting(node, from, seats.Consent{}).IsZero(), true)
		}
		g.clock.Sleep(200 * time.Millisecond)
	}
	want(t, "records of seats", len(g.Records("placement/seats/")), 0)
	labtest.Must(t, a.leader().FinalizeUpgrade(g.ctx))
	nodes.await(a, seats.Log, 2, 3)
}

func TestSeatsChangeAlthoughEachRollIsSlowToSettle(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	nodes := a.startSeatedNodes(1, 2, 3, 4)
	nodes.await(a, 2, 3, 4)
	g.rollIsSlow.Store(true)
	delete(nodes.running, 4)
	g.skipped.Add(int64(11 * time.Second))
	nodes.await(a, seats.Log, 2, 3)
}
