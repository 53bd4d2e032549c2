package store

import (
	"context"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/traffic"
	"github.com/ledgerline/meridian/internal/version"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/uplink"
)

// slowSync is the time for a synced write at which a node calls itself slow: a score of 100, in
// PD's terms.
const slowSync = 100 * time.Millisecond

// sentHeartbeat is a heartbeat, and what its answer is judged by. It is an uplink.Heartbeat.
type sentHeartbeat struct {
	pdext.Heartbeat
	session *session
	// reply is set once there is an answer.
	reply pdext.HeartbeatReply
	// known is the fence that the loop had stored when it gave its figures.
	known leadership.Fence
	// mustList and mustRedraw say why the loop wants the list of nodes again.
	mustList, mustRedraw bool
	// toldBefore is process.toldCoordinator as of the heartbeat before.
	toldBefore uint64
	// after, at and atMillis are when it left, by the notaries' rounds, by the node's clock and by
	// the oracle's.
	after    notary.Milestone
	at       time.Duration
	atMillis int64
}

// Compose takes its figures from the loop, so a node whose disk hangs falls silent, and is repaired
// like a dead one.
func (s *session) Compose(ctx context.Context) (uplink.Heartbeat, error) {
	p := s.process
	h := &sentHeartbeat{session: s}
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

func (h *sentHeartbeat) Contents() (*protocol.Figures, leadership.Fence) {
	return &h.Figures, h.known
}

func (h *sentHeartbeat) Request(
	ctx context.Context, header *pdpb.RequestHeader,
) *pdpb.StoreHeartbeatRequest {
	p := h.session.process
	issued := p.coordinator.Issued
	if issued.ReachedMillis(0) == 0 {
		// The lease that this heartbeat gives would cover no timestamp at all.
		_ = issued.Refresh(ctx)
	}
	h.at = p.Machine.Now()
	h.atMillis = issued.ReachedMillis(pdext.OracleInterval)
	return h.Encode(header)
}

func (h *sentHeartbeat) Answered(answer *pdpb.StoreHeartbeatResponse) error {
	h.reply = pdext.DecodeHeartbeatReply(answer)
	return h.session.process.checkHolding(h.reply.Holding, h.toldBefore)
}

func (h *sentHeartbeat) Accepted(ctx context.Context, answer *pdpb.StoreHeartbeatResponse) error {
	s := h.session
	fence, _ := protocol.FenceOf(answer.Header)
	if err := s.takeReply(ctx, h, h.reply, fence.Generation); err != nil {
		return err
	}
	if h.mustList {
		s.relistNodes(ctx)
	} else if h.mustRedraw {
		s.redrawCandidates(ctx)
	}
	return nil
}

// takeReply is for a heartbeat that was accepted, and so renews the lease.
func (s *session) takeReply(
	ctx context.Context, sent *sentHeartbeat, reply pdext.HeartbeatReply, generation uint64,
) error {
	p := s.process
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
		MaxCopies:           model.MaxCopies,
		HighestTimestamp:    max(n.highest.Newest, protocol.NoTimestamp),
		Collected:           n.highest.Horizon,
		HighestID:           n.highestID,
		DetectsDownReplicas: true,
	}
	if n.Ailments != nil {
		h.Ailments = n.Ailments()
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
