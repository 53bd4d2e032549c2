package nodekit

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/reporter"
	"github.com/ledgerline/meridian/nodekit/uplink"
)

// session is the node's part in its traffic with one leader: it is an uplink.Node.
type session struct {
	*tracker
	leader    *coord.Leader
	abilities protocol.Abilities
}

func (s *session) Tasks() []func(context.Context) error { return nil }

func (s *session) Post(ctx context.Context, event func(*reporter.Reporter[RangeID])) error {
	return s.Call(ctx, event)
}

func (s *session) Call(_ context.Context, event func(*reporter.Reporter[RangeID])) error {
	s.do(func() { event(s.reports) })
	return nil
}

func (s *session) RaiseFence(_ context.Context, fence model.Fence, raised func()) (err error) {
	var isRaised bool
	s.do(func() {
		if s.fence == (model.Fence{}) && s.fence.Before(fence) {
			s.node.state.Founding = s.leader.Founding
			s.leader.NoteFenced(s.leader.Founding)
		}
		isRaised, err = s.raiseFence(fence)
	})
	if isRaised {
		raised()
	}
	return err
}

func (s *session) Describe() *metapb.Store { return s.node.describe(s.abilities) }

func (s *session) Register(ctx context.Context) error {
	described := s.leader.WithFounding(s.Describe())
	request := &pdpb.PutStoreRequest{Header: s.leader.Header(), Store: described}
	_, err := coord.Call(ctx, s.leader.PD.PutStore, request)
	return err
}

// MustRegister is always true, since a record does not show which abilities it has.
func (s *session) MustRegister(*pdpb.GetStoreResponse, bool) (bool, error) { return true, nil }

func (s *session) AnyRange(context.Context) (found *metapb.Region, _ error) {
	s.do(func() {
		if led := s.engine.Led(); len(led) > 0 {
			found = protocol.RegionOf(led[0].toModel())
		}
	})
	return found, nil
}

func (s *session) Corroborate(_ context.Context, asked []protocol.CorroborationRequest) error {
	if s.abilities.Has(protocol.Corroborates) {
		s.do(func() { s.reports.Answer(asked, s.verdictsOn) })
	}
	return nil
}

// verdictsOn compares a range that another node has reported with the replicas here.
func (s *session) verdictsOn(claimed *model.Range) []protocol.Verdict {
	var affected []Range
	if own, isHere := s.engine.Range(claimed.ID); isHere {
		if described := own.toModel(); claimed.SameRoute(&described) {
			return []protocol.Verdict{protocol.Holds}
		}
		affected = append(affected, own)
	}
	affected = append(affected, s.engine.(Corroborator).Overlapping(claimed.Start, claimed.End)...)
	verdict := protocol.Unaffected
	for _, r := range affected {
		if protocol.Displaces(claimed, r.ID, r.Epoch.Version) {
			verdict = protocol.Contradicts
			s.reports.Add(r.ID) // If it is led here, its report shows that it still lives.
		}
	}
	return []protocol.Verdict{verdict}
}

func (s *session) Obey(_ context.Context, command *pdpb.RegionHeartbeatResponse) error {
	var err error
	s.do(func() { err = s.obey(command) })
	if err != nil {
		slog.Debug("command refused", "node", s.node.id, "range", command.RegionId, "why", err)
	}
	return nil
}

// admit returns the range that a command is for, unless the command is stale.
func (t *tracker) admit(command *pdpb.RegionHeartbeatResponse) (Range, error) {
	fence, _ := protocol.FenceOf(command.Header)
	epoch := command.RegionEpoch
	id := RangeID(command.RegionId)
	switch {
	case command.Header.GetClusterId() != t.node.state.Cluster:
		return Range{}, errors.New("it is for another cluster")
	case fence.Before(t.fence):
		return Range{}, errors.New("a later coordinator has been heard from")
	case !t.Leads(id) || !t.current.Serves:
		return Range{}, errors.New("the range is not served here")
	case t.current.Epoch != Epoch{Version: epoch.GetVersion(), ConfVer: epoch.GetConfVer()}:
		t.reports.Add(id)
		return Range{}, errors.New("the range has changed since")
	}
	return t.current, nil
}

func (t *tracker) obey(command *pdpb.RegionHeartbeatResponse) error {
	r, err := t.admit(command)
	if err != nil {
		return err
	}
	asked := protocol.StepOf(command)
	isRenewal := asked.AddLearner != nil && r.index(replicaOf(asked.AddLearner)) >= 0
	size := uint64(r.Bytes)
	if isRenewal {
		// The coordinator reserves no more once the learner is added, however the range grows.
		size = 0
	}
	if protocol.ExceedsCopyLimits(command, size, r.Term) {
		t.reports.Add(r.ID)
		return errors.New("the range has grown, or has had an election, since")
	}
	if isRenewal {
		t.node.copies.grant(r, asked.AddLearner.Id, protocol.CopyRateOf(command))
		return nil
	}
	step, err := planStep(r, asked)
	if err != nil {
		return err
	}
	if step.Kind == AddLearner {
		t.node.copies.grant(r, step.Replica.ID, protocol.CopyRateOf(command))
	}
	return t.engine.Apply(step)
}

func (s *session) Split(ctx context.Context, command *pdpb.RegionHeartbeatResponse) (err error) {
	var r Range
	s.do(func() { r, err = s.admit(command) })
	if err != nil {
		return err
	}
	keys := slices.SortedFunc(slices.Values(command.SplitRegion.Keys), bytes.Compare)
	if len(keys) == 0 {
		byLoad := command.SplitRegion.Policy == pdpb.CheckPolicy_SCAN
		var key []byte
		s.scan(ctx, r, func(ctx context.Context) { key, err = s.engine.SplitKey(ctx, r, byLoad) })
		if err != nil {
			return err
		}
		keys = [][]byte{key}
	}
	if slices.ContainsFunc(keys, func(key []byte) bool { return len(key) > model.MaxKeyBytes }) {
		return errors.New("a key is too long to be a range's bound")
	}
	ids, err := s.leader.SplitIDs(ctx, protocol.RegionOf(r.toModel()), len(keys))
	if err != nil {
		return err
	}
	s.do(func() { err = s.split(command, keys, ids) })
	return err
}

// split admits the command again, since the search for a key and the IDs have taken time.
func (t *tracker) split(
	command *pdpb.RegionHeartbeatResponse, keys [][]byte, ids []*pdpb.SplitID,
) error {
	r, err := t.admit(command)
	if err != nil {
		return err
	}
	step, err := planSplit(r, keys, ids)
	if err != nil {
		return err
	}
	return t.engine.Apply(step)
}

// heartbeat is an uplink.Heartbeat.
type heartbeat struct {
	tracker *tracker
	figures protocol.Figures
	known   model.Fence
}

// Compose asks the engine under the lock, so a node whose engine hangs falls silent, and is
// repaired like a dead one.
func (s *session) Compose(context.Context) (uplink.Heartbeat, error) {
	h := &heartbeat{tracker: s.tracker}
	s.do(func() {
		h.known = s.fence
		h.figures = s.figures()
	})
	return h, nil
}

func (t *tracker) figures() protocol.Figures {
	n := t.node
	own := t.engine.Figures()
	f := protocol.Figures{
		Stats: &pdpb.StoreStats{
			StoreId:            uint64(n.id),
			Capacity:           own.CapacityBytes,
			UsedSize:           own.UsedBytes,
			Available:          own.CapacityBytes - min(own.UsedBytes, own.CapacityBytes),
			RegionCount:        uint32(own.Replicas),
			ReceivingSnapCount: uint32(own.CopiesIn),
		},
		Node: protocol.Node{
			Latency:             own.Latency,
			CopyBytesPerS:       n.config.CopyBytesPerS,
			MaxCopies:           model.MaxCopies,
			HighestTimestamp:    max(own.HighestTimestamp, protocol.NoTimestamp),
			HighestID:           max(own.HighestID, uint64(n.id)),
			Collected:           own.Collected,
			DetectsDownReplicas: true,
		},
		Serving: &protocol.Serving{Served: t.survey()},
	}
	n.copies.list(n.id, &f)
	if own.CopiesIn > 0 {
		// The kit cannot tell on whose orders those come, so it does not claim to list them all.
		f.Inherited = nil
	}
	return f
}

func (h *heartbeat) Contents() (*protocol.Figures, model.Fence) { return &h.figures, h.known }

func (h *heartbeat) Request(
	_ context.Context, header *pdpb.RequestHeader,
) *pdpb.StoreHeartbeatRequest {
	return &pdpb.StoreHeartbeatRequest{Header: header, Stats: h.figures.EncodeStats()}
}

func (h *heartbeat) Answered(*pdpb.StoreHeartbeatResponse) error { return nil }

func (h *heartbeat) Accepted(_ context.Context, answer *pdpb.StoreHeartbeatResponse) error {
	t := h.tracker
	t.do(func() {
		t.level = protocol.FormatLevelIn(answer.XXX_unrecognized)
		t.cut = cut{}
	})
	t.node.copies.noteHeartbeat()
	return nil
}
