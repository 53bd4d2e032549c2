package nodekit

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/nodekit/coord"
	"github.com/ledgerline/meridian/nodekit/protocol"
	"github.com/ledgerline/meridian/nodekit/reporter"
	"github.com/ledgerline/meridian/nodekit/uplink"
)

// ErrRemoved is in the chain of Run's error if the node was removed from the cluster. It can never
// serve again, and its data may be deleted.
var ErrRemoved = coord.ErrRemoved

// Node is a storage node that has joined a cluster. It is safe for concurrent use.
type Node struct {
	config Config
	id     NodeID
	began  time.Time
	client *coord.Client
	copies *copies
	// dirLock keeps other processes out of config.Dir.
	dirLock *os.File
	// state is as Join left it. The fence goes on in the tracker.
	state state

	// changed has the ranges that Changed has named since the tracker last looked. Its lock is its
	// own, so that an engine may hold any of its locks when it calls Changed.
	changedMu sync.Mutex
	changed   map[RangeID]bool
	// wake is nil until Run.
	wake func()
}

// ID is the node's, for as long as its directory lasts.
func (n *Node) ID() NodeID { return n.id }

// Close ends the node's connections, and frees its directory.
func (n *Node) Close() {
	n.client.Close()
	n.dirLock.Close()
}

// Changed has a range reported at once, and not with the next heartbeat. Call it when a range gets
// this node as its leader, or a new epoch, since gateways cannot reach it until then.
func (n *Node) Changed(id RangeID) {
	n.changedMu.Lock()
	defer n.changedMu.Unlock()
	if n.wake != nil {
		n.changed[id] = true
		n.wake()
	}
}

func (n *Node) takeChanged() map[RangeID]bool {
	n.changedMu.Lock()
	defer n.changedMu.Unlock()
	changed := n.changed
	n.changed = map[RangeID]bool{}
	return changed
}

// Addrs asks the coordinator where the cluster's nodes are, but for those that were removed. A node
// may move to another address, so ask again when one is silent.
func (n *Node) Addrs(ctx context.Context) (map[NodeID]string, error) {
	listed, err := n.client.Leader().ListNodes(ctx)
	addrs := map[NodeID]string{}
	for _, node := range listed {
		if node.State != metapb.StoreState_Tombstone {
			addrs[NodeID(node.Id)] = node.Address
		}
	}
	return addrs, err
}

// Run keeps the engine in touch with the coordinator, through any of its failures, and may be
// called once. It returns nil when ctx ends. It returns an error if the node was removed, or its
// directory cannot be written. By then it has closed the Node, and calls the engine no more.
//
// If another node has had this one's address, as after the loss of a disk, Run waits until an
// operator has given that one up with `meridian node remove`.
func (n *Node) Run(ctx context.Context, engine Engine) error {
	defer n.Close()
	err := n.run(ctx, engine)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (n *Node) run(ctx context.Context, engine Engine) error {
	if err := n.createFirst(ctx, engine); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	t := newTracker(n, engine, func(work func(context.Context)) {
		tasks.Go(func() error {
			work(ctx)
			return nil
		})
	})
	if !n.begin(t.reports.Wake) {
		return errors.New("nodekit.Node.Run was called twice: call Join again")
	}
	// The engine may lead ranges already, so this does not wait until the node has registered.
	tasks.Go(func() error {
		return uplink.Every(ctx, protocol.HeartbeatInterval, nil, t.handOverIfCutOff)
	})
	tasks.Go(func() error { return n.keepInTouch(ctx, t, tasks) })
	return tasks.Wait()
}

// keepInTouch registers the node, and then begins all the tasks that need the coordinator.
func (n *Node) keepInTouch(ctx context.Context, t *tracker, tasks *errgroup.Group) error {
	abilities := abilitiesOf(t.engine)
	open := func(_ context.Context, c *coord.Leader) (uplink.Node[RangeID], error) {
		return &session{t, c, abilities}, nil
	}
	err := n.client.Retry(ctx, n.state.Cluster, func(c *coord.Leader) error {
		err := (&session{t, c, abilities}).Register(ctx)
		if errors.Is(err, coord.ErrNotBootstrapped) {
			return nil // A restore has forgotten the first range, which the heartbeats mend.
		}
		return err
	})
	if err != nil {
		return err
	}
	link := uplink.Uplink[RangeID]{
		Client: n.client, Cluster: n.state.Cluster, ID: uint64(n.id), Now: n.now,
		ReportsDue: t.reports.Due(), Open: open,
	}
	tasks.Go(func() error { return uplink.Every(ctx, reporter.TickInterval, nil, t.tick) })
	if collector, collects := t.engine.(Collector); collects {
		tasks.Go(func() error { return t.collect(ctx, collector, n.client.ReportLocks) })
	}
	return link.Run(ctx)
}

// begin returns false if the node has run before.
func (n *Node) begin(wake func()) bool {
	n.changedMu.Lock()
	defer n.changedMu.Unlock()
	if n.wake != nil {
		return false
	}
	n.wake = wake
	n.changed = map[RangeID]bool{}
	return true
}

// createFirst forgets the first range before any report is sent, and so before it can have moved.
func (n *Node) createFirst(ctx context.Context, engine Engine) error {
	if n.state.First == nil {
		return nil
	}
	first := rangeOf(protocol.RangeOf(n.state.First))
	first.Leader = n.id
	first.Term = 1
	if err := engine.CreateFirst(ctx, first); err != nil {
		return err
	}
	n.state.First = nil
	return n.state.save(n.config.Dir)
}

func abilitiesOf(engine Engine) protocol.Abilities {
	abilities := protocol.ReportsAtOnce
	if _, ok := engine.(Corroborator); ok {
		abilities |= protocol.Corroborates
	}
	if _, ok := engine.(Collector); ok {
		abilities |= protocol.SearchesLocks
	}
	return abilities
}

func (n *Node) describe(abilities protocol.Abilities) *metapb.Store {
	described := coord.Describe(uint64(n.id), n.config.Addr, n.config.Labels, n.began)
	protocol.AddAbilities(described, abilities)
	return described
}

func (n *Node) now() time.Duration { return time.Since(n.began) }
