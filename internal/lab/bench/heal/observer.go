package heal

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/clients/router"

	"github.com/ledgerline/meridian/internal/lab/bench/probe"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/port"
)

const (
	pollTimeout = 2 * time.Second
	// deadAfter is how long a node may fail to answer before it counts as dead. One that refuses
	// connections counts as dead at once.
	deadAfter = 4 * time.Second
	// maxRanges bounds the routes that one poll reads.
	maxRanges = 100_000
	replicas  = 3
)

// A storageNode is what a node last said of itself. A dead one is not expected back.
type storageNode struct {
	id                         uint64
	rack                       string
	dead                       bool
	answeredAt                 time.Time
	replicas, copiesIn         int
	declaredBytes, copiedBytes int64
}

// A snapshot is the state of the cluster at one poll.
type snapshot struct {
	nodes       []storageNode
	ranges      []*router.Region
	copies      int
	copiedBytes int64
}

func (s snapshot) live() []storageNode {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n storageNode) bool { return n.dead })
}

// isFullyReplicated reports whether every range has enough voters on the nodes for which stays is
// true.
func (s snapshot) isFullyReplicated(stays func(storageNode) bool) bool {
	counts := map[uint64]bool{}
	for _, n := range s.nodes {
		counts[n.id] = stays(n)
	}
	return !slices.ContainsFunc(s.ranges, func(r *router.Region) bool {
		voters := 0
		for _, peer := range r.Meta.GetPeers() {
			if counts[peer.StoreId] && peer.Role != metapb.PeerRole_Learner {
				voters++
			}
		}
		return voters < replicas
	})
}

// isNeeded reports whether some range that has a replica on a node would be short of voters without
// it.
func (s snapshot) isNeeded(node uint64) bool {
	onNode := func(peer *metapb.Peer) bool { return peer.StoreId == node }
	others := func(n storageNode) bool { return !n.dead && n.id != node }
	return slices.ContainsFunc(s.ranges, func(r *router.Region) bool {
		one := snapshot{nodes: s.nodes, ranges: []*router.Region{r}}
		return slices.ContainsFunc(r.Meta.GetPeers(), onNode) && !one.isFullyReplicated(others)
	})
}

// leaderOf returns the node that leads the range which contains an encoded key.
func (s snapshot) leaderOf(position []byte) (node uint64) {
	for _, r := range s.ranges {
		if bytes.Compare(r.Meta.GetStartKey(), position) <= 0 {
			node = r.Leader.GetStoreId()
		}
	}
	return node
}

// An observer looks at a cluster in ways that work under any coordinator.
type observer struct {
	routes pd.Client
	http   *http.Client
	latest snapshot
	// lastDeath is when the node that died last gave its last answer.
	lastDeath time.Time
	// copiedIn holds the bytes that storage nodes received in copies, by the Unix second in which
	// they were counted.
	copiedIn map[int64]int64
}

func newObserver(ctx context.Context, addrs []string, dialer port.Dialer) (*observer, error) {
	routes, err := stock.PD(ctx, addrs, "")
	if err != nil {
		return nil, err
	}
	client := &http.Client{Transport: dialer.HTTP()}
	return &observer{routes: routes, http: client, copiedIn: map[int64]int64{}}, nil
}

func (o *observer) close() {
	o.routes.Close()
	o.http.CloseIdleConnections()
}

// poll replaces the latest snapshot, unless the coordinator does not answer.
func (o *observer) poll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	stores, err := o.routes.GetAllStores(ctx)
	if err != nil {
		return err
	}
	ranges, err := o.routes.BatchScanRegions(ctx, []router.KeyRange{{}}, maxRanges)
	if err != nil {
		return err
	}
	if len(ranges) == 0 {
		return errors.New("the coordinator knows no ranges")
	}
	next := snapshot{nodes: make([]storageNode, len(stores)), ranges: ranges}
	var scrapes sync.WaitGroup
	for i, store := range stores {
		scrapes.Go(func() { next.nodes[i] = o.pollNode(ctx, store) })
	}
	scrapes.Wait()
	for _, n := range next.nodes {
		next.copiedBytes += n.copiedBytes
		if !n.dead {
			next.copies += n.copiesIn
		} else if n.answeredAt.After(o.lastDeath) {
			o.lastDeath = n.answeredAt
		}
	}
	o.copiedIn[time.Now().Unix()] += next.copiedBytes - o.latest.copiedBytes
	o.latest = next
	return nil
}

func (o *observer) pollNode(ctx context.Context, store *metapb.Store) storageNode {
	n := storageNode{id: store.Id}
	for _, known := range o.latest.nodes {
		if known.id == store.Id {
			n = known
		}
	}
	for _, label := range store.Labels {
		if label.Key == "rack" {
			n.rack = label.Value
		}
	}
	if n.dead {
		return n
	}
	values, err := o.scrape(ctx, store.Address)
	if err != nil || values["meridian_store_serving"] == 0 {
		gone := errors.Is(err, syscall.ECONNREFUSED) || time.Since(n.answeredAt) > deadAfter
		n.dead = gone && err != nil && !n.answeredAt.IsZero()
		return n
	}
	n.answeredAt = time.Now()
	n.replicas = int(values["meridian_store_replicas"])
	n.copiesIn = int(values["meridian_store_copies_in"])
	n.declaredBytes = int64(values["meridian_store_used_bytes"])
	n.copiedBytes = int64(values["meridian_store_copied_in_bytes_total"])
	return n
}

func (o *observer) scrape(ctx context.Context, addr string) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	answer, err := o.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	return probe.ReadMetrics(answer.Body)
}
