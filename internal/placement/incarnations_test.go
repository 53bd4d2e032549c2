package placement_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

type dialFunc = func(ctx context.Context, addr string) (net.Conn, error)

// dialOrProbe answers for the storage nodes, which have no processes in these tests.
func (g *group) dialOrProbe(dial dialFunc) dialFunc {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		if !strings.HasPrefix(addr, "node") {
			return dial(ctx, addr)
		}
		listener, ok := g.listeners.Load(addr)
		if !ok {
			return nil, errors.New("connection refused")
		}
		near, far := net.Pipe()
		go func() {
			_, _ = io.ReadFull(far, make([]byte, len(pdext.ProbeMagic)))
			pdext.AnswerProbe(far, listener.(pdext.ProbeReply))
		}()
		return near, nil
	}
}

func (m *member) claim(s *metapb.Store, claim pdext.Claim) (incarnation.Grant, *pdpb.Error) {
	request := registrationOf(s, claim)
	answer, err := m.pd.PutStore(m.ctx, request)
	refusal := m.refusal(answer, err)
	grant := pdext.DecodeRegistrationReply(answer).Grant
	return grant, refusal
}

func asking(run uint64) pdext.Claim {
	return pdext.Claim{Incarnation: incarnation.Incarnation{Run: run}}
}

// startProcess registers a new process that listens at the address it names, a while after
// whichever process was there before has stopped.
func (m *member) startProcess(s *metapb.Store) (incarnation.Grant, *pdpb.Error) {
	run := rand.Uint64() | 1
	m.leader() // A new leader counts silences from the start of its term.
	m.skipped.Add(int64(3 * time.Second))
	m.listeners.Store(s.Address, pdext.ProbeReply{Run: run})
	grant, refusal := m.claim(s, asking(run))
	if refusal == nil {
		m.listeners.Store(s.Address, pdext.ProbeReply{Run: run, Node: s.Id})
	}
	return grant, refusal
}

func (m *member) startAtItsAddress(s *metapb.Store) *pdpb.Error {
	_, refusal := m.startProcess(s)
	return refusal
}

func (m *member) beatWith(node uint64, stamp incarnation.Stamp) (pdext.Holding, *pdpb.Error) {
	beat := heartbeatOf(node, stamp.Incarnation)
	beat.Stamp = stamp
	request := beat.Encode(header())
	answer, err := m.pd.StoreHeartbeat(m.ctx, request)
	refusal := m.refusal(answer, err)
	return pdext.HoldingIn(answer.XXX_unrecognized), refusal
}

func TestIncarnationIsRefusedWhileTheIncumbentAnswersOrSendsHeartbeats(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	held, _ := a.startProcess(store(1))
	clone := &metapb.Store{Id: 1, Address: "node-elsewhere:1"}
	want(t, "refused while the holder answers", a.startAtItsAddress(clone) != nil, true)
	node, err := a.leader().Node(g.ctx, 1)
	labtest.Must(t, err)
	want(t, "the operator is told", strings.Contains(node.Refused, "still running"), true)

	g.listeners.Delete(store(1).Address)
	a.beatWith(1, incarnation.Stamp{Incarnation: held.Incarnation})
	_, refusal := a.claim(clone, asking(77))
	want(t, "refused while the holder is heard", refusal != nil, true)

	later, refusal := a.startProcess(clone)
	want(t, "once the holder is silent", refusal, nil)
	holding, refusal := a.beatWith(1, incarnation.Stamp{Incarnation: held.Incarnation, Writes: 5})
	want(t, "what the old holder is told", holding.Incarnation, later.Incarnation)
	want(t, "how its heartbeat is refused", refusal.GetType(), pdpb.ErrorType_UNKNOWN)
}

func TestCleanShutdownOutlastsAFailoverAndIsUsedOnce(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	first, _ := a.startProcess(store(1))
	_, refusal := a.claim(store(1), pdext.Claim{Incarnation: first.Incarnation, End: 40})
	want(t, "shutting down", refusal, nil)
	a.stop()
	b.lead()
	end := incarnation.Position{Run: first.Incarnation.Run, Writes: 40}
	noMark := incarnation.Position{}
	second, _ := b.startProcess(store(1))
	want(t, "the next start continues", second.Continues(end, noMark), true)
	third, _ := b.startProcess(store(1))
	want(t, "another start from that disk continues", third.Continues(end, noMark), false)
}

func TestANewLeaderKnowsThatAMovedNodeHasServed(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	a.startProcess(store(1))
	g.listeners.Delete(store(1).Address)
	moved, _ := a.startProcess(&metapb.Store{Id: 1, Address: "node-elsewhere:1"})
	_, refusal := a.beatWith(1, incarnation.Stamp{Incarnation: moved.Incarnation, Writes: 5})
	want(t, "its heartbeat", refusal, nil)
	a.stop()
	b.lead()
	empty := &metapb.Store{Id: 9, Address: "node-elsewhere:1"}
	protocol.SetJoin(empty, protocol.Join{Replaces: 1})
	want(t, "the empty node", b.startAtItsAddress(empty), nil)
	node, err := b.leader().Node(g.ctx, 1)
	labtest.Must(t, err)
	want(t, "the wiped node is lost", node.Lost, true)
}

func TestStampsOutlastAFailover(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	held, _ := a.startProcess(store(1))
	stamp := incarnation.Secret("secret").Sign(held.Incarnation, 12)
	a.beatWith(1, stamp)
	labtest.Await(t, func() error {
		if len(g.Records("placement/stamps")) == 0 {
			return errors.New("no stamp is in the log")
		}
		return nil
	})
	a.stop()
	b.lead()
	node, err := b.leader().Node(g.ctx, 1)
	labtest.Must(t, err)
	want(t, "stamp", node.Holding.Stamp, stamp)
}

func TestClaimingAnAddressDisplacesNobody(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.startProcess(store(3))
	g.listeners.Delete(store(3).Address)
	g.skipped.Add(int64(time.Minute))
	empty := &metapb.Store{Id: 9, Address: store(3).Address}
	protocol.SetJoin(empty, protocol.Join{Replaces: 3})
	_, refusal := a.claim(empty, asking(77))
	want(t, "refused", strings.Contains(refusal.GetMessage(), "does not answer there"), true)
	want(t, "the occupant's heartbeat", a.beat(header(), 3, 1e12), nil)
}

// After a recovery, an empty node takes the address of node 3, which may know of a rebuild.
func TestAStandInDoesNotAccountForItsPredecessor(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	g.members[0].startProcess(store(3))
	g.members[0].stop()
	g.recoveries.Add(1)
	b := g.members[1]
	b.lead()
	empty := &metapb.Store{Id: 9, Address: store(3).Address}
	protocol.SetJoin(empty, protocol.Join{Replaces: 3})
	want(t, "the empty node", b.startAtItsAddress(empty), nil)
	want(t, "its heartbeat", b.beat(header(), 9, 1e12), nil)
	time.Sleep(2 * time.Second) // The leader reviews its records once a second.
	node, err := b.leader().Node(g.ctx, 3)
	labtest.Must(t, err)
	want(t, "node 3 is lost", node.Lost, true)
	want(t, "the generation in which it is accounted for", node.AccountedIn, uint64(0))
}

func TestOldCopyThatMovedANodeDoesNotGetItCountedAsLost(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	held, _ := a.startProcess(store(3))
	a.beatWith(3, incarnation.Stamp{Incarnation: held.Incarnation, Writes: 5})
	g.listeners.Delete(store(3).Address)
	const elsewhere = "node-elsewhere:1"
	want(t, "the copy", a.startAtItsAddress(&metapb.Store{Id: 3, Address: elsewhere}), nil)
	empty := &metapb.Store{Id: 9, Address: elsewhere}
	protocol.SetJoin(empty, protocol.Join{Replaces: 3})
	want(t, "the same process, once it has been exposed", a.startAtItsAddress(empty), nil)
	node, err := a.leader().Node(g.ctx, 3)
	labtest.Must(t, err)
	want(t, "the original", []any{node.Addr, node.Lost}, []any{store(3).Address, false})
}

// The disk that was left behind has meanwhile been started, found old, and replaced by an empty
// one.
func TestNodeThatMovedAwayCanGoBackToItsAddress(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	a.startProcess(store(3))
	g.listeners.Delete(store(3).Address)
	want(t, "moving", a.startAtItsAddress(&metapb.Store{Id: 3, Address: "node-elsewhere:1"}), nil)
	want(t, "an empty node",
		a.startAtItsAddress(&metapb.Store{Id: 9, Address: store(3).Address}), nil)
	g.listeners.Delete("node-elsewhere:1")
	want(t, "going back", a.startAtItsAddress(store(3)), nil)
}

func TestAnotherClustersNodeAtTheOldAddressHoldsNoStartUp(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	a.startProcess(store(1))
	moved := &metapb.Store{Id: 1, Address: "node-elsewhere:1"}
	for _, cluster := range []uint64{0, clusterID, clusterID + 1} {
		a.listeners.Store(store(1).Address, pdext.ProbeReply{Run: 9, Node: 1, Cluster: cluster})
		if refusal := a.startAtItsAddress(moved); (refusal == nil) != (cluster == clusterID+1) {
			t.Errorf("beside a node of cluster %d, the start ends with: %v", cluster, refusal)
		}
	}
}
