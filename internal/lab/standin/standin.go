// Package standin is a coordinator and a storage node in one, with no replication, for testing what lies on
// either side of those: the rules of mvcc against the stock clients, and whether a workload's checks can fail.
package standin

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// Faults are how often, as one time in so many, a Cluster misbehaves. Zero is never.
type Faults struct {
	// A right answer must survive these.
	LoseAnswer, Refuse int
	// These are wrong answers.
	LoseWrite, RepeatTimestamp, IgnoreEpoch int
}

// Cluster is running until its test ends.
type Cluster struct {
	pdpb.UnimplementedPDServer
	Addrs []string
	DB    *pebble.DB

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
	return &metapb.Region{Id: s.id, StartKey: s.Start, EndKey: s.End, RegionEpoch: &metapb.RegionEpoch{Version: s.version}, Peers: []*metapb.Peer{leader}}
}

// Start starts a cluster with one range.
func Start(t testing.TB) *Cluster {
	stock.Hush()
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Addrs: []string{listener.Addr().String()}, DB: db, ranges: []*span{{id: 1, version: 1}}}
	server := port.NewGRPCServer(nil)
	pdpb.RegisterPDServer(server, c)
	kvapi.Register(server, c)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return c
}

// Misbehave replaces the faults.
func (c *Cluster) Misbehave(faults Faults) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.faults = faults
}

func (c *Cluster) indexOf(position []byte) int {
	return slices.IndexFunc(c.ranges, func(s *span) bool { return len(s.End) == 0 || bytes.Compare(position, s.End) < 0 })
}

// SplitAt splits the range that holds position.
func (c *Cluster) SplitAt(position []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.splitAt(position)
}

func (c *Cluster) splitAt(position []byte) {
	i := c.indexOf(position)
	if left := c.ranges[i]; !bytes.Equal(left.Start, position) {
		left.version++
		right := *left
		right.id, right.Start, left.End = uint64(len(c.ranges)+1), position, position
		c.ranges = slices.Insert(c.ranges, i+1, &right)
	}
}

func (c *Cluster) find(route kvapi.Route) (*span, error) {
	i := slices.IndexFunc(c.ranges, func(s *span) bool { return s.id == route.GetRegionId() })
	switch {
	case i < 0 || strikes(c.faults.Refuse):
		return nil, &kvapi.Refusal{Reason: &errorpb.Error{RegionNotFound: new(errorpb.RegionNotFound)}}
	case c.ranges[i].version != route.GetRegionEpoch().GetVersion() && !strikes(c.faults.IgnoreEpoch):
		return nil, &kvapi.Refusal{Reason: &errorpb.Error{EpochNotMatch: new(errorpb.EpochNotMatch)}}
	}
	return c.ranges[i], nil
}

// Read is part of kvapi.Ranges.
func (c *Cluster) Read(_ context.Context, route kvapi.Route, read func(pebble.Reader, mvcc.Range) (mvcc.Load, error)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, err := c.find(route)
	if err == nil {
		_, err = read(c.DB, s.Range)
	}
	return err
}

// Propose is part of kvapi.Ranges.
func (c *Cluster) Propose(_ context.Context, route kvapi.Route, command []byte) (mvcc.Result, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, err := c.find(route)
	if err != nil {
		return mvcc.Result{}, err
	}
	batch := c.DB.NewIndexedBatch()
	defer batch.Close()
	result, err := mvcc.Apply(batch, &s.Range, command)
	if err == nil && !strikes(c.faults.LoseWrite) {
		err = batch.Commit(pebble.NoSync)
	}
	if strikes(c.faults.LoseAnswer) {
		err = errors.New("the answer was lost")
	}
	return result, err
}

// Split is part of kvapi.Ranges.
func (c *Cluster) Split(_ context.Context, route kvapi.Route, bounds [][]byte) (pieces []*metapb.Region, err error) {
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
	return &kvrpcpb.Context{RegionId: region.Id, RegionEpoch: region.RegionEpoch, Peer: leader}, true
}

func strikes(oneIn int) bool { return oneIn > 0 && rand.IntN(oneIn) == 0 }
