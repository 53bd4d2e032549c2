package countersign

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/seats"
	"github.com/ledgerline/meridian/internal/store/wire"
	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// This file is what a node's notaries need from the coordinator: the seats themselves, and the
// answers of its log where that has one. Each mark costs the log a round of consensus, so it is
// asked only while the other notaries are late.

const (
	// With three seats one dead or distant node makes the rest too few, and the cluster is small.
	// With five or six it takes two, and a large cluster that is merely busy must not turn to the
	// log. These are chosen, not measured.
	lateOfThree = 10 * time.Millisecond
	lateOfFive  = 250 * time.Millisecond
	// logPausePerNode, times the number of storage nodes, is the least time between two of one
	// node's calls. The whole cluster thus makes at most 10,000 a second.
	logPausePerNode = 100 * time.Microsecond
	// forwardTicks is how long a round may take before the log is also asked through the notaries.
	forwardTicks = ticksPerSecond / 2
)

// logSeat is guarded by notaries.mu.
type logSeat struct {
	// due says that there is a new probe. milestone passes once that has been answered in full.
	due       chan struct{}
	probe     notary.Probe
	milestone notary.Milestone
	// timed is zero, or a milestone from timedAt that the storage nodes alone have yet to pass.
	// They took lastTook for the one before.
	timed             notary.Milestone
	timedAt, lastTook time.Duration
	// generation is the one that granted this incarnation.
	generation uint64
	// isForwarded is set from when a round is very late, until a direct call or the nodes pass one.
	isForwarded bool
	// toForward has the latest probe of each node that this one is to pass on.
	toForward  map[uint64]notary.Probe
	forwardDue chan struct{}
}

func newLogSeat(generation uint64) logSeat {
	return logSeat{
		due: make(chan struct{}, 1), generation: generation,
		toForward: map[uint64]notary.Probe{}, forwardDue: make(chan struct{}, 1),
	}
}

func (l *logSeat) offer(probe notary.Probe, milestone notary.Milestone, now time.Duration) {
	l.probe = probe
	l.milestone = milestone
	if l.timed == (notary.Milestone{}) {
		l.timed = milestone
		l.timedAt = now
	}
	signal(l.due)
}

func (l *logSeat) timeNodes(rounds *notary.Rounds, now func() time.Duration) {
	if l.timed != (notary.Milestone{}) && rounds.NodesSuffice(l.timed) {
		l.timed = notary.Milestone{}
		l.lastTook = now() - l.timedAt
		l.isForwarded = false
	}
}

// probeForLog returns the probe that the log should be sent now. Otherwise it returns when to ask
// again, which is 0 if there is nothing to wait for.
func (s *Notaries) probeForLog() (_ *notary.Probe, wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := &s.log
	isAnswered := s.Rounds.Passed(l.milestone) || s.Rounds.HasPassedAt(seats.Log, l.milestone)
	if isAnswered || !s.Rounds.Notaries().Has(seats.Log) {
		return nil, 0
	}
	patience := lateOfThree
	if a := s.Rounds.Assignment(); !s.Rounds.IsVerified() || len(a.Seats) == 1 {
		patience = 0
	} else if len(a.Seats) >= seats.Spread {
		patience = lateOfFive
	}
	if waited := s.now() - l.timedAt; max(waited, l.lastTook) < patience {
		return nil, patience - waited
	}
	return new(l.probe), 0
}

// ServeLogSeat makes one call at a time, with the latest probe. If that fails, the next tick brings
// another.
func (s *Notaries) ServeLogSeat(ctx context.Context, via *coord.Leader, self uint64) error {
	for ctx.Err() == nil {
		probe, wait := s.probeForLog()
		if wait > 0 {
			machine.Sleep(ctx, wait)
			continue
		}
		if probe != nil {
			s.callLog(ctx, via, self, self, *probe, s.hearLog)
		}
		select {
		case <-s.log.due:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// callLog passes the log's answer to take, if there is one, and returns when the next call is due.
func (s *Notaries) callLog(
	ctx context.Context, via *coord.Leader, self, node uint64, probe notary.Probe,
	take func(notary.Answer),
) {
	nextAt := s.now()
	request := &pdpb.GetStoreRequest{Header: via.Header(), StoreId: node}
	request.Header.SenderId = self
	pdext.SetNotaryProbe(request, probe)
	if response, err := coord.Call(ctx, via.PD.GetStore, request); err == nil {
		if answer, ok := pdext.NotaryAnswerOf(response); ok {
			take(answer)
		}
	}
	for _, listed := range via.Nodes() {
		if !protocol.IsGone(listed) { // Those are listed for ever.
			nextAt += logPausePerNode
		}
	}
	if pause := nextAt - s.now(); pause > 0 {
		machine.Sleep(ctx, pause)
	}
}

func (s *Notaries) hearLog(answer notary.Answer) {
	s.hear(seats.Log, answer)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.log.isForwarded = false
}

// askToForward needs s.mu to be held.
func (s *Notaries) askToForward(probe notary.Probe) {
	if own := s.Rounds.Assignment().Seats; s.log.isForwarded && notary.MayForward(own) {
		for _, node := range own.Nodes() {
			s.Send(node,
				wire.Message{Kind: wire.KindForwardProbe, Body: probe.Append(nil)}.Encode())
		}
	}
}

// TakeToForward leaves it to the coordinator to check that this is the sender's notary.
func (s *Notaries) TakeToForward(from uint64, body []byte) error {
	probe, err := notary.ReadProbe(body)
	s.mu.Lock()
	defer s.mu.Unlock()
	_, waits := s.log.toForward[from]
	if err == nil && (waits || len(s.log.toForward) < seats.Max) {
		s.log.toForward[from] = probe
		signal(s.log.forwardDue)
	}
	return err
}

// ForwardProbes passes other nodes' probes on to the log, one at a time.
func (s *Notaries) ForwardProbes(ctx context.Context, via *coord.Leader, self uint64) error {
	for {
		select {
		case <-s.log.forwardDue:
		case <-ctx.Done():
			return ctx.Err()
		}
		s.mu.Lock()
		probes := maps.Clone(s.log.toForward)
		clear(s.log.toForward)
		s.mu.Unlock()
		for node, probe := range probes {
			s.callLog(ctx, via, self, node, probe, func(a notary.Answer) {
				s.Send(node,
					wire.Message{Kind: wire.KindForwardedAnswer, Body: a.Append(nil)}.Encode())
			})
		}
	}
}

// TakeForwarded takes the log's answer from a notary that has passed the probe on.
func (s *Notaries) TakeForwarded(from uint64, body []byte) error {
	answer, err := notary.ReadAnswer(body)
	own := s.Assignment().Seats
	if err == nil && notary.MayForward(own) && slices.Contains(own.Nodes(), from) {
		s.hear(seats.Log, answer)
	}
	return err
}
