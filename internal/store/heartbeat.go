package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/calls"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/traffic"
	"github.com/ledgerline/meridian/internal/version"
	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// sentHeartbeat is a heartbeat, and what its answer is judged by.
type sentHeartbeat struct {
	pdext.Heartbeat
	// known is the fence that the loop had stored when it gave its figures.
	known leadership.Fence
	// mustList and mustRedraw say why the loop wants the list of nodes again.
	mustList, mustRedraw bool
	// lists is what the leader will hold if it accepts the heartbeat.
	lists sentLists
	// toldBefore is process.toldCoordinator as of the heartbeat before.
	toldBefore uint64
	// after, at and atMillis are when it left, by the notaries' rounds, by the node's clock and by
	// the oracle's.
	after    notary.Ticket
	at       time.Duration
	atMillis int64
}

// heartbeat sends one store heartbeat, and acts on the answer.
func (s *session) heartbeat(ctx context.Context) error {
	if err := s.correctRecord(ctx); err != nil {
		return err
	}
	sent, err := s.compose(ctx)
	if err != nil {
		return err
	}
	answer, err := s.deliver(ctx, sent)
	fence, fenced := protocol.FenceOf(answer.GetHeader())
	if fenced && fence.Generation < sent.known.Generation {
		return fmt.Errorf(
			"%s leads a group that has been replaced by generation %d: stop its members",
			s.Addr, sent.known.Generation)
	}
	reply := pdext.DecodeHeartbeatReply(answer)
	if answer != nil {
		if err := s.process.checkHolding(reply.Holding, sent.toldBefore); err != nil {
			return err
		}
	}
	if err != nil {
		return s.takeRefusal(ctx, err)
	}
	if err := s.takeReply(ctx, sent, reply, fence.Generation); err != nil {
		return err
	}
	if sent.mustList {
		s.relistNodes(ctx)
	} else if sent.mustRedraw {
		s.redrawCandidates(ctx)
	}
	return s.noteFence(ctx, answer.Header)
}

// compose takes its figures from the loop, so a node whose disk hangs falls silent, and is repaired
// like a dead one.
func (s *session) compose(ctx context.Context) (*sentHeartbeat, error) {
	p := s.process
	h := new(sentHeartbeat)
	err := p.call(ctx, func(n *node) {
		h.known = n.fence
		n.meter.TakeLatency()
		h.Heartbeat = n.stats()
		h.mustList = n.mustListNodes()
		h.mustRedraw = n.mustRedrawCandidates()
		h.Serving = new(n.serving())
		h.Unreachable = n.nominees.Unreachable()
		h.Leftovers = n.leftovers()
		h.LeadersDigest = n.leaderAdvice.digest
	})
	if err != nil {
		return nil, err
	}
	s.omitKnownLists(h)
	// A stamp is repeated until it is accepted. Otherwise a node that was put back with its memory
	// would come to believe that it had sent the very stamp that exposes it (level1_stampcheck.go).
	if s.unansweredStamp == nil {
		s.unansweredStamp = new(p.mesh.Stamp())
	}
	h.Stamp = *s.unansweredStamp
	h.MaxFormatLevel = version.MaxFormatLevel
	h.DiskFormatLevel = uint64(p.formatLevel())
	h.Consent, h.after = p.notaries.BeforeHeartbeat()
	h.Letters = p.notaries.LettersToSend(h.Unreachable)
	h.toldBefore = p.toldCoordinator.Swap(h.Stamp.Writes)
	p.addSpace(h.Stats)
	return h, nil
}

// omitKnownLists leaves only the digest of lists that this leader has lately accepted.
func (s *session) omitKnownLists(h *sentHeartbeat) {
	now := s.process.Machine.Now()
	h.lists = s.lists
	if h.lists.fence != h.known || now-h.lists.at > resendListsInterval {
		h.lists = sentLists{fence: h.known, at: now}
	}
	h.ServingDigest = h.Serving.Digest()
	if h.ServingDigest == h.lists.digest {
		h.Serving = nil
	}
	h.lists.digest = h.ServingDigest
	s.lists = sentLists{} // Until the answer comes, the leader may hold either.
}

func (s *session) deliver(
	ctx context.Context, h *sentHeartbeat,
) (*pdpb.StoreHeartbeatResponse, error) {
	late := time.AfterFunc(lateHeartbeat, func() { signal(s.reviewNow) })
	defer late.Stop()
	if s.process.coordinator.Issued.ReachedMillis(0) == 0 {
		// The lease that this heartbeat gives would cover no timestamp at all.
		_ = s.process.coordinator.Issued.Refresh(ctx)
	}
	h.at = s.process.Machine.Now()
	h.atMillis = s.process.coordinator.Issued.ReachedMillis(pdext.OracleInterval)
	return coord.Call(ctx, s.PD.StoreHeartbeat, h.Encode(s.FencedHeader(h.known)))
}

// takeRefusal returns an error if the session must end.
func (s *session) takeRefusal(ctx context.Context, refusal error) error {
	p := s.process
	switch {
	case errors.Is(refusal, coord.ErrRefused):
		// A coordinator that was restored from a backup may not know this node.
		claim := pdext.Claim{Incarnation: p.history.Current}
		_, err := calls.Register(ctx, s.Leader, p.describe(p.identity), claim)
		return err
	case errors.Is(refusal, coord.ErrNotBootstrapped):
		// Or even that there are ranges. Any one will do, since all will report.
		var first *metapb.Region
		if err := p.call(ctx, func(n *node) { first = n.anyRegion() }); err != nil || first == nil {
			return err
		}
		return s.Bootstrap(ctx, p.describe(p.identity), first)
	case errors.Is(refusal, coord.ErrRemoved):
		return refusal
	}
	// A leader that is merely busy keeps its session: a new one would send it every report again.
	leader, lost := s.FindLeader(ctx)
	if lost != nil || leader.Addr != s.Addr || leader.Via != s.Via {
		return refusal
	}
	if !s.isRefused {
		slog.Warn("the coordinator did not accept a heartbeat: if that lasts, this node's "+
			"serving lease runs out", "node", p.id, "why", refusal)
	}
	s.isRefused = true
	return nil
}

// takeReply is for a heartbeat that was accepted, and so renews the lease.
func (s *session) takeReply(
	ctx context.Context, sent *sentHeartbeat, reply pdext.HeartbeatReply, generation uint64,
) error {
	p := s.process
	s.isRefused = false
	s.unansweredStamp = nil
	if err := p.learnFormatLevel(ctx, reply.FormatLevel); err != nil {
		return err
	}
	admission := kvapi.Admitted
	if reply.RefusesClientGo {
		admission = kvapi.Refused
	}
	p.kv.SetAdmission(admission)
	p.votersBehind.Store(reply.VotersBehind) // The node is not ready before it has a lease.
	p.bans.NoteCommonWitnesses(generation, reply.CommonWitnesses)
	p.bans.EnterGeneration(generation) // That judges by the last generation's lease.
	p.bans.RenewLease(sent.at, sent.atMillis)
	s.lists = sent.lists
	p.notaries.AfterHeartbeat(sent.after, generation)
	err := p.post(ctx, func(n *node) {
		n.offerSeating(reply.Seating)
		n.leaderAdvice.take(reply.Leaders)
		n.copies.catchUps.setRate(reply.CatchUpBytesPerS, n.CopyBytesPerS)
		n.copies.catchUps.out.limit = reply.CatchUpBytesOut
		n.copies.catchUps.in.limit = reply.CatchUpBytesIn
	})
	if err != nil {
		return err
	}
	if len(reply.Letters) > 0 {
		if err := p.post(ctx, func(n *node) {
			n.notaries.TakeLetters(reply.Letters, n.rebuilds.banned)
		}); err != nil {
			return err
		}
	}
	if err := p.post(ctx, (*node).noteAcceptedHeartbeat); err != nil {
		return err
	}
	// A process that the coordinator knows to be superseded does not get this far, so it never asks
	// its peers to raise a barrier against its successor.
	if !p.notaries.IsActive() {
		p.mesh.NoteGeneration(sent.known.Generation)
	}
	return nil
}

// correctRecord registers again if a restore or a recovery has brought back an earlier address,
// incarnation or labels, which no heartbeat mends. It comes before the generation's first one:
// two nodes that had each other's addresses could not swap them once both had been heard. A retired
// node always registers, since the new generation may have forgotten to drain it.
func (s *session) correctRecord(ctx context.Context) error {
	p := s.process
	if s.Fence.Generation <= max(s.describedIn, 1) {
		return nil
	}
	request := &pdpb.GetStoreRequest{Header: s.Header(), StoreId: p.id}
	answer, err := coord.Call(ctx, s.PD.GetStore, request)
	own := p.describe(p.identity)
	switch listed := answer.GetStore(); {
	case errors.Is(err, coord.ErrRefused) || errors.Is(err, coord.ErrNotBootstrapped):
		// There is no record, and the heartbeat sees to that.
		return nil
	case err == nil && listed != nil && !isGone(listed):
		holding := pdext.HoldingIn(answer.XXX_unrecognized)
		if !p.Retired && describesAlike(listed, own) && holding.Incarnation == p.history.Current {
			break
		}
		// A process that has been superseded would be refused for ever, and not learn why.
		if err := p.checkHolding(holding, p.toldCoordinator.Load()); err != nil {
			return err
		}
		_, err = calls.Register(ctx, s.Leader, own, pdext.Claim{Incarnation: p.history.Current})
	}
	if err == nil {
		s.describedIn = s.Fence.Generation
	}
	return err
}

func describesAlike(a, b *metapb.Store) bool {
	labelsOf := func(node *metapb.Store) map[string]string {
		labels := map[string]string{}
		for _, label := range node.Labels {
			labels[label.Key] = label.Value
		}
		return labels
	}
	return a.Address == b.Address && a.Version == b.Version && maps.Equal(labelsOf(a), labelsOf(b))
}

func (s *session) noteFence(ctx context.Context, header *pdpb.ResponseHeader) error {
	fence, _ := protocol.FenceOf(header)
	return s.process.post(ctx, func(n *node) {
		if n.fence.Before(fence) {
			signal(s.heartbeatNow)
			n.reports.wakeSender() // Even a node that leads nothing must name itself.
		}
		n.raiseFence(fence)
	})
}

// stats begins a heartbeat, with the figures that the metrics show too.
func (n *node) stats() pdext.Heartbeat {
	now := uint64(n.Machine.Wall().Unix())
	stats := &pdpb.StoreStats{
		StoreId:            n.id,
		Capacity:           n.CapacityBytes,
		UsedSize:           min(n.declaredBytes, n.CapacityBytes),
		RegionCount:        uint32(len(n.replicas)),
		SendingSnapCount:   uint32(n.copies.sending),
		ReceivingSnapCount: uint32(len(n.copies.receiving)),
		SlowScore:          uint64(min(max(100*n.syncTime/slowSync, 1), 100)),
		Interval: &pdpb.TimeInterval{
			StartTimestamp: now - uint64(traffic.Window.Seconds()),
			EndTimestamp:   now,
		},
	}
	total := n.meter.Total()
	stats.BytesRead = total.ReadBytes
	stats.KeysRead = total.ReadKeys
	stats.BytesWritten = total.WriteBytes
	stats.KeysWritten = total.WriteKeys
	h := pdext.Heartbeat{Figures: protocol.Figures{Stats: stats}}
	h.Node = protocol.Node{
		Latency:             n.meter.Latency(),
		CopyBytesPerS:       n.CopyBytesPerS,
		HighestTimestamp:    max(n.highest.Newest, protocol.NoTimestamp),
		Collected:           n.highest.Horizon,
		HighestID:           n.highestID,
		DetectsDownReplicas: true,
	}
	// Even an empty list is sent, since a missing one says that the node does not tell.
	h.Inherited = append([]rangemap.Copy{}, n.inheritedCopies()...)
	h.Advancing = append([]rangemap.CopyProgress{}, n.copies.advancingCopies(n.now)...)
	return h
}

// A node whose ranges declare trialBytes stands for a larger machine than it runs on.
const trialBytes = 64 << 20

// addSpace completes a heartbeat, whose UsedSize so far is what the ranges declare.
func (p *process) addSpace(stats *pdpb.StoreStats) {
	isTrial := p.Layout != nil || stats.UsedSize >= trialBytes
	stats.UsedSize += engine.StoredBytes(p.volume.DB, nil, nil)
	if space, err := p.Machine.FS.GetDiskUsage(p.Dir); err == nil {
		if !p.CapacityIsStated && !isTrial {
			stats.Capacity = engine.SizeOfDisk(space)
			stats.UsedSize = space.UsedBytes
		}
		if space.AvailBytes < engine.MinFreeBytes {
			stats.UsedSize = max(stats.UsedSize, stats.Capacity)
		}
	}
	stats.Available = stats.Capacity - min(stats.UsedSize, stats.Capacity)
}
