package store

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/notary"
	"github.com/ledgerline/meridian/internal/seats"
	"github.com/ledgerline/meridian/internal/store/coord"
	"github.com/ledgerline/meridian/internal/store/wire"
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
	// due says that there is a new probe. ticket passes once that has been answered in full.
	due    chan struct{}
	probe  notary.Probe
	ticket notary.Ticket
	// timed is zero, or a ticket from timedAt that the storage nodes alone have yet to pass. They
	// took lastTook for the one before.
	timed             notary.Ticket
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

func (l *logSeat) offer(probe notary.Probe, ticket notary.Ticket, now time.Duration) {
	l.probe = probe
	l.ticket = ticket
	if l.timed == (notary.Ticket{}) {
		l.timed = ticket
		l.timedAt = now
	}
	signal(l.due)
}

func (l *logSeat) timeNodes(rounds *notary.Rounds, now func() time.Duration) {
	if l.timed != (notary.Ticket{}) && rounds.NodesSuffice(l.timed) {
		l.timed = notary.Ticket{}
		l.lastTook = now() - l.timedAt
		l.isForwarded = false
	}
}

// probeForLog returns the probe that the log should be sent now. Otherwise it returns when to ask
// again, which is 0 if there is nothing to wait for.
func (s *notaries) probeForLog() (_ *notary.Probe, wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := &s.log
	isAnswered := s.rounds.Passed(l.ticket) || s.rounds.HasPassedAt(seats.Log, l.ticket)
	if isAnswered || !s.rounds.Notaries().Has(seats.Log) {
		return nil, 0
	}
	patience := lateOfThree
	if a := s.rounds.Assignment(); !s.rounds.IsVerified() || len(a.Seats) == 1 {
		patience = 0
	} else if len(a.Seats) >= seats.Spread {
		patience = lateOfFive
	}
	if waited := s.now() - l.timedAt; max(waited, l.lastTook) < patience {
		return nil, patience - waited
	}
	return new(l.probe), 0
}

// serveLogSeat makes one call at a time, with the latest probe. If that fails, the next tick brings
// another.
func (s *session) serveLogSeat(ctx context.Context) error {
	p := s.process
	for ctx.Err() == nil {
		probe, wait := p.notaries.probeForLog()
		if wait > 0 {
			machine.Sleep(ctx, wait)
			continue
		}
		if probe != nil {
			s.callLog(ctx, p.id, *probe, p.notaries.hearLog)
		}
		select {
		case <-p.notaries.log.due:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// callLog passes the log's answer to take, if there is one, and returns when the next call is due.
func (s *session) callLog(
	ctx context.Context, node uint64, probe notary.Probe, take func(notary.Answer),
) {
	nextAt := s.process.Machine.Now()
	request := &pdpb.GetStoreRequest{Header: s.Header(), StoreId: node}
	request.Header.SenderId = s.process.id
	pdext.SetNotaryProbe(request, probe)
	if response, err := coord.Call(ctx, s.PD.GetStore, request); err == nil {
		if answer, ok := pdext.NotaryAnswerOf(response); ok {
			take(answer)
		}
	}
	for _, listed := range s.Nodes() {
		if !isGone(listed) { // Those are listed for ever.
			nextAt += logPausePerNode
		}
	}
	if pause := nextAt - s.process.Machine.Now(); pause > 0 {
		machine.Sleep(ctx, pause)
	}
}

func (s *notaries) hearLog(answer notary.Answer) {
	s.hear(seats.Log, answer)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.log.isForwarded = false
}

// askToForward needs s.mu to be held.
func (s *notaries) askToForward(probe notary.Probe) {
	if own := s.rounds.Assignment().Seats; s.log.isForwarded && notary.MayForward(own) {
		for _, node := range own.Nodes() {
			s.send(node,
				wire.Message{Kind: wire.KindForwardProbe, Body: probe.Append(nil)}.Encode())
		}
	}
}

// takeToForward leaves it to the coordinator to check that this is the sender's notary.
func (s *notaries) takeToForward(from uint64, body []byte) error {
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

// forwardProbes passes other nodes' probes on to the log, one at a time.
func (s *session) forwardProbes(ctx context.Context) error {
	own := s.process.notaries
	for {
		select {
		case <-own.log.forwardDue:
		case <-ctx.Done():
			return ctx.Err()
		}
		own.mu.Lock()
		probes := maps.Clone(own.log.toForward)
		clear(own.log.toForward)
		own.mu.Unlock()
		for node, probe := range probes {
			s.callLog(ctx, node, probe, func(a notary.Answer) {
				own.send(node,
					wire.Message{Kind: wire.KindForwardedAnswer, Body: a.Append(nil)}.Encode())
			})
		}
	}
}

func (s *notaries) takeForwarded(from uint64, body []byte) error {
	answer, err := notary.ReadAnswer(body)
	own := s.assignment().Seats
	if err == nil && notary.MayForward(own) && slices.Contains(own.Nodes(), from) {
		s.hear(seats.Log, answer)
	}
	return err
}

// takeSeating adopts what the coordinator has said of the node's notaries.
func (n *node) takeSeating(seating pdext.Seating) {
	for node, addr := range seating.Addrs {
		if addr != "" {
			n.mesh.SetAddr(node, addr)
		}
	}
	isNew := seating.Version > n.notaries.assignment().Version
	if isNew && seating.Seated && !seating.IsChanging() {
		slog.Info("the node has new notaries", "node", n.id, "notaries", seating.Seats)
	}
	n.notaries.adopt(seating.Assignment, func(node uint64) bool {
		// The list of nodes may be older than the seating, which however omits former notaries.
		isListedAsGone := n.diskState.gone[node] && seating.Addrs[node] == ""
		return slices.Contains(seating.Gone, node) || n.banned[node] || isListedAsGone
	})
}
