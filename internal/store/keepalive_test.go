package store

import (
	"testing"

	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/onekey"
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
	at := onekey.Replica{Node: c.hostOf(1).kv, Route: via}
	_, err := c.keys.Get(c.t.Context(), at, keyAt(key))
	return err == nil, c.keys.Put(c.t.Context(), at, keyAt(key), []byte(value)) == nil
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
