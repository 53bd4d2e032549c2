package torture

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/nodekit/model"
)

const (
	ledgerEvery = 30 * time.Millisecond
	// ledgerTimeout is long enough for a write to wait at a frozen node until it wakes, unless the
	// round holds its faults for the longest of holdDurations.
	ledgerTimeout   = 45 * time.Second
	maxLedgerWrites = 2000 // in flight
	// replicaTimeout leaves room for a write to a disk that takes a second for each sync.
	replicaTimeout = 4 * time.Second
)

// ledger is a workload that checks that no acknowledged write is lost (promise P4). It writes
// unique keys, each once, directly to chosen machines, and later reads back every key that was
// acknowledged. Unlike the bank, it keeps writing to a machine that has stopped answering, or that
// the routes no longer name. Its writes are therefore waiting when such a machine wakes.
type ledger struct {
	*storage
	mu           sync.Mutex
	routes       []*pdpb.Region
	nodes        nodesByID
	acknowledged [][]byte
}

// keepLedger starts a ledger that writes until the round is mended. It writes to the leaders of
// random ranges, and also to each of machines as if that machine were the storage node n. When the
// round has recovered, every acknowledged key is read back.
func (r *round) keepLedger(n *cluster.Node, machines ...*cluster.Node) *ledger {
	l := &ledger{storage: r.storage}
	r.awaitWithin(recoveryTimeout+r.Longest, l.refresh)
	first := l.routes
	id := l.nodes.idOf(n)
	ctx, stop := context.WithCancel(r.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for machine.Sleep(ctx, 10*ledgerEvery) {
			looking, cancel := context.WithTimeout(ctx, time.Second)
			_ = l.refresh(looking) // Old routes will do.
			l.spotCheck(looking)
			cancel()
		}
	})
	running.Go(func() { l.writeUntil(ctx, first, id, machines) })
	r.onMend(func() {
		stop()
		running.Wait()
	})
	r.onRecovery(func() {
		defer r.storage.pauseInterference()()
		r.awaitUntil(l.checkAll)
		r.countOperations("ledger", len(l.acknowledged))
	})
	return l
}

func (l *ledger) refresh(ctx context.Context) error {
	routes, nodes, err := l.survey(ctx)
	if err != nil || len(routes) == 0 {
		return fmt.Errorf("no routes: %v", err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.routes = routes
	l.nodes = nodes
	return nil
}

func (l *ledger) known() (routes []*pdpb.Region, nodes nodesByID, acknowledged [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.routes, l.nodes, l.acknowledged
}

// writeUntil writes until ctx ends. It sends the machines writes for the replicas on the storage
// node id, both by the routes from the start of the ledger and by the newest ones. The old routes
// matter because a node that was frozen does not know of later splits, and accepts only those.
func (l *ledger) writeUntil(
	ctx context.Context, first []*pdpb.Region, id uint64, machines []*cluster.Node,
) {
	var writes errgroup.Group
	defer writes.Wait()
	writes.SetLimit(maxLedgerWrites)
	send := func(to *cluster.Node, route *pdpb.Region, id uint64) {
		for _, peer := range route.Region.Peers {
			if to != nil && peer.StoreId == id {
				writes.TryGo(func() error { return l.write(ctx, to, route.Region, peer) })
			}
		}
	}
	for len(first) > 0 && machine.Sleep(ctx, ledgerEvery) {
		newest, nodes, _ := l.known()
		route := newest[rand.IntN(len(newest))]
		send(nodes[route.Leader.GetStoreId()], route, route.Leader.GetStoreId())
		for _, to := range machines {
			send(to, first[rand.IntN(len(first))], id)
			send(to, newest[rand.IntN(len(newest))], id)
		}
	}
}

func (l *ledger) write(
	ctx context.Context, to *cluster.Node, r *metapb.Region, p *metapb.Peer,
) error {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	key := probeKey(r, fmt.Sprintf("ledger/%s/%x", to.Name, rand.Uint64()))
	route := &kvrpcpb.Context{RegionId: r.Id, RegionEpoch: r.RegionEpoch, Peer: p}
	if l.keys.Put(ctx, onekey.Replica{Node: l.kv[to], Route: route}, key, key) == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.acknowledged = append(l.acknowledged, key)
	}
	return nil // A refusal is never wrong.
}

// spotCheck reads a few keys while the faults are in force. That is when a majority that was
// wrongly formed without the latest writes would answer.
func (l *ledger) spotCheck(ctx context.Context) {
	const keys = 8
	routes, nodes, acknowledged := l.known()
	var reads sync.WaitGroup
	for range min(keys, len(acknowledged)) {
		key := acknowledged[rand.IntN(len(acknowledged))]
		reads.Go(func() { _ = l.check(ctx, key, routes, nodes) })
	}
	reads.Wait()
}

// checkAll reads every key, once the writes have ended.
func (l *ledger) checkAll(ctx context.Context) error {
	if err := l.refresh(ctx); err != nil {
		return err
	}
	var reads errgroup.Group
	reads.SetLimit(16)
	for _, key := range l.acknowledged {
		reads.Go(func() error { return l.check(ctx, key, l.routes, l.nodes) })
	}
	return reads.Wait()
}

// check reads one acknowledged key. An error means that it could not be read.
func (l *ledger) check(
	ctx context.Context, key []byte, routes []*pdpb.Region, nodes nodesByID,
) error {
	at := slices.IndexFunc(routes, func(r *pdpb.Region) bool { return holdsKey(r.Region, key) })
	if at < 0 {
		return errors.New("a key has no route")
	}
	read := func(ctx context.Context, to replica) error {
		value, err := l.keys.Get(ctx, to.Replica, key)
		if err == nil && !bytes.Equal(value, key) {
			l.history.Violate("P4", "at %.2fs %s read %q from the acknowledged key %q",
				l.history.Now().Seconds(), to.name, value, key)
		}
		return err
	}
	_, err := l.tryReplicas(ctx, routes[at].Region, nodes, read)
	return err
}

func holdsKey(r *metapb.Region, key []byte) bool {
	position := keycodec.Encode(key)
	return bytes.Compare(position, r.StartKey) >= 0 && model.BeforeEnd(position, r.EndKey)
}

// replica is a connection to a storage node, with the route to one replica on it.
type replica struct {
	onekey.Replica
	name string
}

// tryReplicas sends a request to every replica of a range at once, as a client does one by one when
// the leader in its route does not answer. If none serves it, successors are the newer descriptions
// of the range that the replicas offered.
func (s *storage) tryReplicas(
	ctx context.Context, r *metapb.Region, nodes nodesByID,
	request func(context.Context, replica) error,
) (successors []*metapb.Region, err error) {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	answers := make(chan error, len(r.Peers))
	for _, peer := range r.Peers {
		n := nodes[peer.StoreId]
		if n == nil {
			answers <- errors.New("its disk is lost")
			continue
		}
		route := &kvrpcpb.Context{RegionId: r.Id, RegionEpoch: r.RegionEpoch, Peer: peer}
		to := replica{onekey.Replica{Node: s.kv[n], Route: route}, n.Name}
		go func() { answers <- request(ctx, to) }()
	}
	for range r.Peers {
		err := <-answers
		if err == nil {
			return nil, nil
		}
		if newer := refusalIn(err).GetEpochNotMatch().GetCurrentRegions(); len(newer) > 0 {
			successors = newer
		}
	}
	return successors, fmt.Errorf("no replica serves range %d", r.Id)
}
