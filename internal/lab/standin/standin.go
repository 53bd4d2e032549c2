// Package standin is a fake cluster for tests: a coordinator and a storage node in one process,
// without replication. It has two uses. It tests the real transaction code of package mvcc against
// real clients. And it can give wrong answers on request, which shows that a workload's checks
// can fail.
package standin

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// Faults says how often a Cluster misbehaves. A value of n means one time in n, and zero means
// never.
type Faults struct {
	// A correct cluster may do these too, so a workload must report no violation for them.
	LoseAnswer, Refuse int
	// These give wrong answers, which a workload must detect.
	LoseWrite, RepeatTimestamp, IgnoreEpoch int
}

// Cluster is running until its test ends.
type Cluster struct {
	pdpb.UnimplementedPDServer
	Addrs []string
	DB    *pebble.DB
	// ChecksOutcomes makes the cluster distrust what clients say of locks, as under TLS.
	ChecksOutcomes atomic.Bool
	// Questions counts the calls of Outcome and Raise, which a real node may put to another.
	Questions atomic.Int64

	// Service says whether client-go is admitted, as it is at first.
	kvapi.Service

	issued *kvapi.Issued

	mu        sync.Mutex
	faults    Faults
	ranges    []*span // In order.
	timestamp uint64
}

type span struct {
	mvcc.Range
	id, version uint64
}

var leader = &metapb.Peer{Id: 1, StoreId: 1}

func (s *span) region() *metapb.Region {
	return &metapb.Region{
		Id:          s.id,
		StartKey:    s.Start,
		EndKey:      s.End,
		RegionEpoch: &metapb.RegionEpoch{Version: s.version},
		Peers:       []*metapb.Peer{leader},
	}
}

// Start starts a cluster with one range.
func Start(t testing.TB) *Cluster {
	stock.Hush()
	// Pebble's default cache of 8 MB would be used up by the memtables, and every read would then
	// decompress an index block.
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), CacheSize: 256 << 20})
	if err != nil {
		t.Fatal(err)
	}
	listener, err := port.Listen("127.0.0.1:0", nil)
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{
		Addrs:  []string{listener.Addr().String()},
		DB:     db,
		ranges: []*span{{id: 1, version: 1}},
	}
	server := port.NewGRPCServer(nil)
	pdpb.RegisterPDServer(server, c)
	etcdpb.RegisterKVServer(server, new(emptyEtcd))
	c.issued = kvapi.NewIssued(machine.Real().Now, c.now)
	c.Service = kvapi.Register(server, c, c.issued)
	web := port.NewHTTPServer(http.HandlerFunc(c.serveRoute))
	go server.Serve(listener.GRPC())
	go web.Serve(listener.HTTP())
	go port.Accept(listener.Magic(fastlane.Magic), c.serveFastLane)
	go listener.Serve()
	t.Cleanup(func() {
		server.Stop()
		web.Close()
		listener.Close()
	})
	return c
}

// now is a timestamp at or above all that were handed out.
func (c *Cluster) now(context.Context) (uint64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.timestamp, uint64(timestamp.At(time.Now().UnixMilli()))), nil
}

// Misbehave replaces the faults.
func (c *Cluster) Misbehave(faults Faults) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.faults = faults
}

func (c *Cluster) indexOf(position []byte) int {
	return slices.IndexFunc(c.ranges, func(s *span) bool {
		return len(s.End) == 0 || bytes.Compare(position, s.End) < 0
	})
}

// SplitAt splits the range that holds position.
func (c *Cluster) SplitAt(position []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.splitAt(position)
}

// MarkRebuilt gives the range that holds position the watermark of `meridian range recover`.
func (c *Cluster) MarkRebuilt(position []byte, at uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ranges[c.indexOf(position)].Rebuilt = at
}

// MarkReplaying has the range that holds a position apply its commands as a rebuild does.
func (c *Cluster) MarkReplaying(position []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ranges[c.indexOf(position)].IsReplay = true
}

func (c *Cluster) splitAt(position []byte) {
	i := c.indexOf(position)
	if left := c.ranges[i]; !bytes.Equal(left.Start, position) {
		left.version++
		right := *left
		right.id = uint64(len(c.ranges) + 1)
		right.Start = position
		left.End = position
		c.ranges = slices.Insert(c.ranges, i+1, &right)
	}
}

func (c *Cluster) find(route kvapi.Route) (*span, error) {
	i := slices.IndexFunc(c.ranges, func(s *span) bool { return s.id == route.GetRegionId() })
	switch {
	case i < 0 || happens(c.faults.Refuse):
		return nil, &kvapi.Refusal{
			Reason: &errorpb.Error{RegionNotFound: new(errorpb.RegionNotFound)},
		}
	case c.ranges[i].version != route.GetRegionEpoch().GetVersion() &&
		!happens(c.faults.IgnoreEpoch):
		return nil, &kvapi.Refusal{
			Reason: &errorpb.Error{EpochNotMatch: new(errorpb.EpochNotMatch)},
		}
	}
	return c.ranges[i], nil
}

// Read is part of kvapi.Ranges.
func (c *Cluster) Read(
	_ context.Context, route kvapi.Route, read func(pebble.Reader, mvcc.Range) (mvcc.Load, error),
) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, err := c.find(route)
	if err == nil {
		_, err = read(c.DB, s.Range)
	}
	return err
}

// Propose is part of kvapi.Ranges.
func (c *Cluster) Propose(
	_ context.Context, route kvapi.Route, command []byte,
) (mvcc.Result, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, err := c.find(route)
	if err != nil {
		return mvcc.Result{}, err
	}
	batch := c.DB.NewIndexedBatch()
	defer batch.Close()
	result, err := mvcc.Apply(batch, &s.Range, command)
	if err == nil && !happens(c.faults.LoseWrite) {
		err = batch.Commit(pebble.NoSync)
	}
	if happens(c.faults.LoseAnswer) {
		err = errors.New("the answer was lost")
	}
	return result, err
}

// Replay applies a write as an entry of an earlier release's log, in the range that holds position.
func (c *Cluster) Replay(position []byte, request mvcc.Write) error {
	route, _ := c.Leading(position)
	for request != nil {
		command, err := mvcc.Command(request)
		if err != nil {
			return err
		}
		result, err := c.Propose(context.Background(), route, command)
		if err != nil {
			return err
		}
		if result.Outside != nil {
			return errors.New("the write reaches outside its range")
		}
		request = result.Rest
	}
	return nil
}

// Split is part of kvapi.Ranges.
func (c *Cluster) Split(
	_ context.Context, route kvapi.Route, bounds [][]byte,
) (pieces []*metapb.Region, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, err := c.find(route)
	if err != nil {
		return nil, err
	}
	for _, bound := range bounds {
		c.splitAt(bound)
	}
	for _, start := range append([][]byte{s.Start}, bounds...) {
		pieces = append(pieces, c.ranges[c.indexOf(start)].region())
	}
	return pieces, nil
}

// Leading is part of kvapi.Ranges.
func (c *Cluster) Leading(position []byte) (kvapi.Route, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	region := c.ranges[c.indexOf(position)].region()
	return &kvrpcpb.Context{
		RegionId:    region.Id,
		RegionEpoch: region.RegionEpoch,
		Peer:        leader,
	}, true
}

// SafePoint is part of kvapi.Ranges. It is the highest at which anything has been collected.
func (c *Cluster) SafePoint() (highest uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.ranges {
		highest = max(highest, r.Horizon)
	}
	return highest
}

// IsForgotten is part of kvapi.Ranges.
func (c *Cluster) IsForgotten(ctx context.Context, txn kvapi.Txn) bool {
	return kvapi.IsForgottenHere(ctx, c, txn)
}

// PeersMayLie is part of kvapi.Ranges.
func (c *Cluster) PeersMayLie() bool { return c.ChecksOutcomes.Load() }

// Outcome is part of kvapi.Ranges.
func (c *Cluster) Outcome(ctx context.Context, txn kvapi.Txn) (mvcc.Outcome, error) {
	c.Questions.Add(1)
	return kvapi.OutcomeHere(ctx, c, txn), nil
}

// Raise is part of kvapi.Ranges.
func (c *Cluster) Raise(ctx context.Context, txn kvapi.Txn, readTS uint64) error {
	c.Questions.Add(1)
	return c.RaiseHere(ctx, c, txn, readTS)
}

// Expire is part of kvapi.Ranges.
func (c *Cluster) Expire(ctx context.Context, txn kvapi.Txn) error {
	return kvapi.ExpireHere(ctx, c, c.issued, txn)
}

func happens(oneIn int) bool { return oneIn > 0 && rand.IntN(oneIn) == 0 }
