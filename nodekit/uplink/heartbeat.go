package uplink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// resendListsInterval is how often the lists of served ranges are sent even though they have not
// changed. A delayed heartbeat may have replaced them at the leader.
const resendListsInterval = 10 * time.Second

// Heartbeat is one heartbeat of a node. Its methods are called in this order.
type Heartbeat interface {
	// Contents returns the figures, which must have Serving, and the fence that the node had stored
	// when it gave them. The session replaces Serving with its digest if the leader has it.
	Contents() (*protocol.Figures, model.Fence)
	// Request encodes the heartbeat, just before it leaves.
	Request(context.Context, *pdpb.RequestHeader) *pdpb.StoreHeartbeatRequest
	// Answered is shown any answer, even a refusal, unless it is from an earlier generation.
	Answered(*pdpb.StoreHeartbeatResponse) error
	// Accepted follows if the answer was no refusal.
	Accepted(context.Context, *pdpb.StoreHeartbeatResponse) error
}

// heartbeat sends one, and acts on the answer.
func (s *session[R]) heartbeat(ctx context.Context) error {
	if err := s.correctRecord(ctx); err != nil {
		return err
	}
	h, err := s.node.Compose(ctx)
	if err != nil {
		return err
	}
	figures, known := h.Contents()
	lists := s.lists.omitKnown(figures, known, s.Now())
	answer, err := s.deliver(ctx, h, known)
	fence, fenced := protocol.FenceOf(answer.GetHeader())
	if fenced && fence.Generation < known.Generation {
		return fmt.Errorf(
			"%s leads a group that has been replaced by generation %d: stop its members",
			s.leader.Addr, known.Generation)
	}
	if answer != nil {
		if err := h.Answered(answer); err != nil {
			return err
		}
	}
	if err != nil {
		return s.takeRefusal(ctx, err)
	}
	s.isRefused = false
	s.lists = lists
	if err := h.Accepted(ctx, answer); err != nil {
		return err
	}
	return s.noteFence(ctx, fence)
}

// sentLists identifies lists that were sent, to which term's leader, and when.
type sentLists struct {
	digest uint64
	fence  model.Fence
	at     time.Duration
}

// omitKnown leaves only the digest of lists that the leader has lately accepted. It returns what
// the leader will hold if it accepts these figures.
func (held *sentLists) omitKnown(
	f *protocol.Figures, known model.Fence, now time.Duration,
) sentLists {
	next := *held
	if next.fence != known || now-next.at > resendListsInterval {
		next = sentLists{fence: known, at: now}
	}
	f.ServingDigest = f.Serving.Digest()
	if f.ServingDigest == next.digest {
		f.Serving = nil
	}
	next.digest = f.ServingDigest
	*held = sentLists{} // Until the answer comes, the leader may hold either.
	return next
}

func (s *session[R]) deliver(
	ctx context.Context, h Heartbeat, known model.Fence,
) (*pdpb.StoreHeartbeatResponse, error) {
	late := time.AfterFunc(lateHeartbeat, func() { signal(s.reviewNow) })
	defer late.Stop()
	request := h.Request(ctx, s.leader.FencedHeader(known))
	return coord.Call(ctx, s.leader.PD.StoreHeartbeat, request)
}

// takeRefusal returns an error if the session must end.
func (s *session[R]) takeRefusal(ctx context.Context, refusal error) error {
	switch {
	case errors.Is(refusal, coord.ErrRefused):
		s.noteRefusal(refusal)
		// A coordinator that was restored from a backup may not know this node.
		return s.node.Register(ctx)
	case errors.Is(refusal, coord.ErrNotBootstrapped):
		// Or even that there are ranges. Any one will do, since all will report.
		first, err := s.node.AnyRange(ctx)
		if err != nil || first == nil {
			return err
		}
		return s.leader.Bootstrap(ctx, s.node.Describe(), first)
	case errors.Is(refusal, coord.ErrRemoved):
		return refusal
	}
	// A leader that is merely busy keeps its session: a new one would send it every report again.
	found, lost := s.Client.FindLeader(ctx)
	if lost != nil || found.Addr != s.leader.Addr || found.Via != s.leader.Via {
		return refusal
	}
	s.noteRefusal(refusal)
	return nil
}

// noteRefusal logs the first of a run of refusals.
func (s *session[R]) noteRefusal(refusal error) {
	if !s.isRefused {
		slog.Warn("the coordinator did not accept a heartbeat: if that lasts, this node's "+
			"serving lease runs out", "node", s.ID, "why", refusal)
	}
	s.isRefused = true
}

// correctRecord registers again if a restore or a recovery has brought back an earlier record,
// which no heartbeat mends. It comes before the generation's first one: two nodes that had each
// other's addresses could not swap them once both had been heard.
func (s *session[R]) correctRecord(ctx context.Context) error {
	generation := s.leader.Fence.Generation
	if generation <= max(s.describedIn, 1) {
		return nil
	}
	request := &pdpb.GetStoreRequest{Header: s.leader.Header(), StoreId: s.ID}
	answer, err := coord.Call(ctx, s.leader.PD.GetStore, request)
	switch listed := answer.GetStore(); {
	case errors.Is(err, coord.ErrRefused) || errors.Is(err, coord.ErrNotBootstrapped):
		// There is no record, and the heartbeat sees to that.
		return nil
	case err == nil && listed != nil && !protocol.IsGone(listed):
		var must bool
		must, err = s.node.MustRegister(answer, !describesAlike(listed, s.node.Describe()))
		if must && err == nil {
			err = s.node.Register(ctx)
		}
	}
	if err == nil {
		s.describedIn = generation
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
