// Package uplink is a storage node's traffic with whichever member leads the coordinator:
// heartbeats, reports and commands. It moves to each successor, and to a detour through another
// member while the leader cannot be reached.
//
// It is for an engine that runs its replicas on an event loop of its own, as the reference node
// does. Others use package nodekit, which is built on this one.
package uplink

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/model"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/reporter"
)

const (
	// lateHeartbeat is how long a heartbeat may go unanswered before the node looks for a detour.
	lateHeartbeat = 250 * time.Millisecond
	// detourReviewInterval is how often a node on a detour tries the leader again. Each change of
	// path makes all its ranges report, so a flapping link must not cause many.
	detourReviewInterval = 10 * time.Second
)

// Node is the storage node, for the time of its session with one leader. The methods are called
// from several goroutines. What they post must run in the order of posting, and one at a time. An
// error ends the session, and another begins unless the error is coord.Fatal.
type Node[R comparable] interface {
	// Post has the owner of the node's Reporter run an event. Call also waits until it has run,
	// and until any fence that was raised before it is on the disk. After an error the event may
	// still run.
	Post(context.Context, func(*reporter.Reporter[R])) error
	Call(context.Context, func(*reporter.Reporter[R])) error
	// RaiseFence posts an event. If the fence is above the node's, that stores it, wakes the
	// Reporter, and calls raised.
	RaiseFence(_ context.Context, _ model.Fence, raised func()) error
	// Compose takes the figures of the next heartbeat.
	Compose(context.Context) (Heartbeat, error)

	// Describe returns the description with which Register registers the node.
	Describe() *metapb.Store
	Register(context.Context) error
	// MustRegister is shown the node's record, as a recovered or restored coordinator has it.
	// differs says that its address, version or labels are not those of Describe.
	MustRegister(record *pdpb.GetStoreResponse, differs bool) (bool, error)
	// AnyRange returns one that the node holds, or nil.
	AnyRange(context.Context) (*metapb.Region, error)

	// Corroborate posts the answering of questions about other nodes' reports.
	Corroborate(context.Context, []protocol.CorroborationRequest) error
	// Obey posts a command, which may be stale. See protocol.StepOf.
	Obey(context.Context, *pdpb.RegionHeartbeatResponse) error
	// Split is Obey for a split, and may take long to find a key. Its error is only logged.
	Split(context.Context, *pdpb.RegionHeartbeatResponse) error

	// Tasks are the node's own work with this leader. The first to fail ends the session.
	Tasks() []func(context.Context) error
}

// Uplink is what a node's sessions have in common.
type Uplink[R comparable] struct {
	// Client must have a leader in use already, as it does once the node has joined.
	Client      *coord.Client
	Cluster, ID uint64
	// Now is a steady clock.
	Now func() time.Duration
	// ReportsDue is Reporter.Due.
	ReportsDue <-chan struct{}
	// Open begins a session.
	Open func(context.Context, *coord.Leader) (Node[R], error)

	// describedIn is the last generation whose record of this node is known to be right.
	describedIn uint64
}

// session is the traffic with one leader.
type session[R comparable] struct {
	*Uplink[R]
	leader       *coord.Leader
	node         Node[R]
	stream       pdpb.PD_RegionHeartbeatClient
	heartbeatNow chan struct{}
	// reviewNow asks whether the leader is better reached another way.
	reviewNow chan struct{}
	// lists is the last protocol.Serving that the leader accepted in full. Only heartbeat uses it.
	lists sentLists
	// isRefused says that the leader did not accept the last heartbeat. Only heartbeat uses it.
	isRefused bool
}

// Run holds one session after another, until ctx ends or one fails for good.
func (u *Uplink[R]) Run(ctx context.Context) error {
	return u.Client.FollowLeaders(ctx, u.Cluster, u.hold)
}

func (u *Uplink[R]) hold(ctx context.Context, leader *coord.Leader) error {
	node, err := u.Open(ctx, leader)
	if err != nil {
		return err
	}
	s := &session[R]{
		Uplink: u, leader: leader, node: node,
		heartbeatNow: make(chan struct{}, 1), reviewNow: make(chan struct{}, 1),
	}
	if leader.IsOfAnotherFounding() {
		// That leader may have given this node's ID to another, and so accept its heartbeats.
		err := node.Register(ctx)
		if errors.Is(err, coord.ErrNotBootstrapped) {
			err = errors.Join(s.takeRefusal(ctx, err), err)
		}
		if err != nil {
			return err
		}
	}
	// The fence is stored first, so that the session's first heartbeat and first report already
	// carry it. The leader trusts only those that do.
	if err := node.RaiseFence(ctx, leader.Fence, func() {}); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.reviewPath(ctx) })
	for _, task := range node.Tasks() {
		tasks.Go(func() error { return task(ctx) })
	}
	tasks.Go(func() error {
		return Every(ctx, protocol.HeartbeatInterval, s.heartbeatNow, s.heartbeat)
	})
	tasks.Go(func() (err error) {
		s.stream, err = leader.PD.RegionHeartbeat(ctx)
		if err != nil {
			return err
		}
		tasks.Go(func() error { return s.takeCommands(ctx) })
		return s.sendReports(ctx)
	})
	return tasks.Wait()
}

// noteFence has a later leader sent a heartbeat at once.
func (s *session[R]) noteFence(ctx context.Context, fence model.Fence) error {
	return s.node.RaiseFence(ctx, fence, func() { signal(s.heartbeatNow) })
}

// reviewPath ends the session once the leader is better reached another way.
func (s *session[R]) reviewPath(ctx context.Context) error {
	via := s.leader.Via
	for {
		var due <-chan time.Time
		if via != s.leader.Addr {
			due = time.After(detourReviewInterval)
		}
		wasLate := false
		select {
		case <-s.reviewNow:
			wasLate = true
		case <-due:
		case <-ctx.Done():
			return ctx.Err()
		}
		found, err := s.Client.FindLeader(ctx)
		if err != nil || found.Via == via {
			continue
		}
		if wasLate || found.Via == found.Addr {
			return fmt.Errorf("the leader is now reached at %s, and not at %s", found.Via, via)
		}
	}
}

// Every does something now, then at each interval or signal, until it fails.
func Every(
	ctx context.Context,
	interval time.Duration,
	signal <-chan struct{},
	do func(context.Context) error,
) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		if err := do(ctx); err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-signal:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// signal wakes whoever waits on a channel with room for one, and never blocks.
func signal(to chan<- struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}
