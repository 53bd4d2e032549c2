package store

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// openStream returns once the node serves a new stream of batches on the host's connection.
func (h *host) openStream() {
	stream, err := h.kv.BatchCommands(h.t.Context())
	h.must(err)
	h.must(stream.Send(&tikvpb.BatchCommandsRequest{
		RequestIds: []uint64{1}, Requests: []*tikvpb.BatchCommandsRequest_Request{{}},
	}))
	_, err = stream.Recv()
	h.must(err)
}

// servesStockClient reads and writes as client-go does, and says which of the two was answered.
func (c *cluster) servesStockClient(value string) (reads, writes bool) {
	key := testKey(0)
	via := c.routeTo(key).via(1)
	via.MaxExecutionDurationMs = 30_000
	kv := c.hostOf(1).kv
	got, err := kv.RawGet(c.t.Context(), &kvrpcpb.RawGetRequest{Context: via, Key: key})
	c.must(err)
	put, err := kv.RawPut(c.t.Context(),
		&kvrpcpb.RawPutRequest{Context: via, Key: key, Value: []byte(value)})
	c.must(err)
	return got.RegionError == nil, put.RegionError == nil && put.Error == ""
}

func (c *cluster) awaitServingStockClient(what string) {
	c.t.Helper()
	c.await(what, func() bool {
		reads, writes := c.servesStockClient("served")
		return reads && writes
	})
}

// To the nodes, the outage is just like waking from a suspension.
func TestAStockClientNeedsAnOlderStreamOrTheCoordinatorsWord(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	c.lead(testKey(0), 1)
	mustRefuse := func(client string) {
		if reads, writes := c.servesStockClient(client); reads || writes {
			t.Fatalf("a client with %s is served: reads %v, writes %v", client, reads, writes)
		}
	}
	c.awaitServingStockClient("the coordinator's word serves a client without a stream")
	c.loseCoordinator(1, 2, 3)
	mustRefuse("no stream")
	c.hostOf(1).openStream()
	mustRefuse("a newer stream")

	c.regainCoordinator()
	c.lead(testKey(0), 1)
	c.awaitServingStockClient("the coordinator has confirmed the stream")
	c.loseCoordinator(1, 2, 3)
	c.awaitServingStockClient("an older stream is served in an outage")
}

func TestAStockClientIsServedWithoutPD(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newClusterUnder(t, leadership.Fence{}, 3, 1)
	c.lead(testKey(0), 1)
	c.loseCoordinator(1, 2, 3)
	c.awaitServingStockClient("a client without a stream is served")
}

// client-go would send a refused write again as a retry, which a node that has lately started must
// fail. So every kind of raw write waits instead.
func TestARawWriteThatCouldNotBeRetriedWaitsForTheCoordinator(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.lead(key, 1)
	via := c.routeTo(key).via(1)
	via.MaxExecutionDurationMs = 30_000
	h := c.hostOf(1)
	h.inspect(func(n *node) { n.rawWrites.Miss(nil, nil, n.uptime()) })
	c.loseCoordinator(1, 2, 3)
	ctx, cancel := context.WithTimeout(t.Context(), banCheckTimeout+time.Second)
	defer cancel()
	var writing sync.WaitGroup
	for kind, write := range rawWrites {
		writing.Go(func() {
			reply, _ := write(ctx, h.kv, via, key)
			// The node also gives this error when the call's time is up.
			deadline, _ := ctx.Deadline()
			if reply.GetRegionError().GetMaxTimestampNotSynced() != nil &&
				time.Until(deadline) > 0 {
				t.Errorf("a %s is told to come again", kind)
			}
		})
	}
	writing.Wait()
}
