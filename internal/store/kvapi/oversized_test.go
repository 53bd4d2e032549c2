package kvapi_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/txnkv"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
)

// client-go packs the requests of all its callers into messages on one stream.
func TestAnOversizedRequestFailsNoOtherInItsBatch(t *testing.T) {
	cluster, _, _ := start(t)
	node, route := direct(t, cluster)
	batch := putsOf(route, 1, 17<<20)
	stream := must(node.BatchCommands(t.Context()))
	_ = stream.Send(batch) // Recv says why it has failed.
	if _, err := stream.Recv(); err != nil {
		t.Fatalf("the small write has no answer: %v", err)
	}
}

// lastStart is the start timestamp of the latest putsOf.
var lastStart atomic.Uint64

// putsOf is a batch of prewrites with values of these sizes. Each has its index for its ID and its
// key, and they all have one start timestamp.
func putsOf(route *kvrpcpb.Context, sizes ...int) *tikvpb.BatchCommandsRequest {
	batch := new(tikvpb.BatchCommandsRequest)
	start := lastStart.Add(2)
	for i, size := range sizes {
		key := fmt.Append(nil, i)
		put := &kvrpcpb.PrewriteRequest{
			Context: route, PrimaryLock: key, StartVersion: start,
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: make([]byte, size)}},
		}
		batch.RequestIds = append(batch.RequestIds, uint64(i))
		batch.Requests = append(batch.Requests, &tikvpb.BatchCommandsRequest_Request{
			Cmd: &tikvpb.BatchCommandsRequest_Request_Prewrite{Prewrite: put},
		})
	}
	return batch
}

// commitAndRead returns the value that a prewrite of putsOf has stored, if it has.
func commitAndRead(t *testing.T, node tikvpb.TikvClient, put *kvrpcpb.PrewriteRequest) []byte {
	now := put.StartVersion + 1
	must(node.KvCommit(t.Context(), &kvrpcpb.CommitRequest{
		Context: put.Context, Keys: [][]byte{put.PrimaryLock},
		StartVersion: put.StartVersion, CommitVersion: now,
	}))
	get := &kvrpcpb.GetRequest{Context: put.Context, Key: put.PrimaryLock, Version: now}
	return must(node.KvGet(t.Context(), get, grpc.MaxCallRecvMsgSize(16<<20))).Value
}

// put writes one key in a transaction of its own.
func put(t *testing.T, txns *txnkv.Client, key, value []byte) error {
	txn := must(txns.Begin())
	ok(txn.Set(key, value))
	return txn.Commit(t.Context())
}

// Each batch is longer than the memory that a connection may hold.
func TestEachRequestOfAnOversizedBatchIsServedOrRefused(t *testing.T) {
	cluster, _, _ := start(t)
	node, route := direct(t, cluster)
	sizes := []int{1, 130 << 20, 2, 7 << 20, 7 << 20, 7 << 20, 3}
	want := []string{"served", "too large", "served", "served", "served", "again", "served"}
	stream := must(node.BatchCommands(t.Context()))
	for range 2 {
		batch := putsOf(route, sizes...)
		ok(stream.Send(batch))
		for answered := 0; answered < len(sizes); {
			replies := must(stream.Recv())
			answered += len(replies.RequestIds)
			for i, id := range replies.RequestIds {
				reply := replies.Responses[i].GetPrewrite()
				got := fmt.Sprint(reply)
				switch {
				case reply.GetRegionError().GetRaftEntryTooLarge() != nil:
					got = "too large"
				case reply.GetRegionError().GetEpochNotMatch() != nil:
					got = "again"
				case reply != nil && reply.Size() == 0:
					got = "served"
				}
				stored := commitAndRead(t, node, batch.Requests[id].GetPrewrite())
				if got != want[id] || (got == "served") != (len(stored) == sizes[id]) {
					t.Errorf("put %d is %s and stored %d bytes, but should be %s",
						id, got, len(stored), want[id])
				}
			}
		}
	}
}

func TestAStockClientsLargeWritesFailNoOthers(t *testing.T) {
	_, txns, _ := start(t)
	ctx := t.Context()
	var keys, values [][]byte
	for i := range 100 {
		keys = append(keys, fmt.Append(nil, "large", i))
		values = append(values, bytes.Repeat([]byte{byte(i)}, 1e6))
	}
	var callers sync.WaitGroup
	done := make(chan struct{})
	for caller := range 8 {
		callers.Go(func() {
			for i := 0; ; i++ {
				select {
				case <-done:
					return
				default:
				}
				if err := put(t, txns, fmt.Append(nil, caller), fmt.Append(nil, i)); err != nil {
					t.Errorf("a small put has failed: %v", err)
					return
				}
			}
		})
	}
	defer callers.Wait()
	defer close(done)
	err := put(t, txns, []byte("huge"), make([]byte, 17e6))
	if !strings.Contains(fmt.Sprint(err), "at most 15 MiB") {
		t.Fatalf("a put of 17 MB ends in: %v", err)
	}
	txn := must(txns.Begin())
	for i, key := range keys {
		ok(txn.Set(key, values[i]))
	}
	ok(txn.Commit(ctx))
	for i, key := range keys {
		if !bytes.Equal(must(must(txns.Begin()).Get(ctx, key)).Value, values[i]) {
			t.Errorf("%s was not stored", key)
		}
	}
}

// client-go compresses its messages only if it is configured to.
func TestAnOversizedRequestFailsNoOtherInACompressedBatch(t *testing.T) {
	cluster, _, _ := start(t)
	node, route := direct(t, cluster)
	stream := must(node.BatchCommands(t.Context(), grpc.UseCompressor(gzip.Name)))
	_ = stream.Send(putsOf(route, 1, 17<<20)) // Recv says why it has failed.
	if _, err := stream.Recv(); err != nil {
		t.Fatalf("the small write has no answer: %v", err)
	}
}

// Random values make the batch too long as it is sent, and zeros only once it is unpacked.
func TestEachRequestOfAnOversizedCompressedBatchIsServedOrRefused(t *testing.T) {
	cluster, _, _ := start(t)
	node, route := direct(t, cluster)
	stream := must(node.BatchCommands(t.Context(), grpc.UseCompressor(gzip.Name)))
	for _, isRandom := range []bool{true, false} {
		batch := putsOf(route, 1<<20, 17<<20, 2)
		if isRandom {
			for _, request := range batch.Requests {
				rand.Read(request.GetPrewrite().Mutations[0].Value)
			}
		}
		ok(stream.Send(batch))
		for answered := 0; answered < len(batch.Requests); {
			replies := must(stream.Recv())
			answered += len(replies.RequestIds)
			for i, id := range replies.RequestIds {
				reply := replies.Responses[i].GetPrewrite()
				isRefused := reply.GetRegionError().GetRaftEntryTooLarge() != nil
				put := batch.Requests[id].GetPrewrite()
				isStored := bytes.Equal(commitAndRead(t, node, put), put.Mutations[0].Value)
				if isRefused != (id == 1) || isStored == isRefused {
					t.Errorf("put %d got %v, and is stored: %v", id, reply, isStored)
				}
			}
		}
	}
}
