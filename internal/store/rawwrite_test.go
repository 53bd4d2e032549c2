package store

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

type rawReply interface {
	GetRegionError() *errorpb.Error
	GetError() string
}

// rawWrite changes a key that holds "old".
type rawWrite func(context.Context, tikvpb.TikvClient, *kvrpcpb.Context, []byte) (rawReply, error)

var rawWrites = map[string]rawWrite{
	"put": func(
		ctx context.Context, kv tikvpb.TikvClient, via *kvrpcpb.Context, key []byte,
	) (rawReply, error) {
		return kv.RawPut(ctx, &kvrpcpb.RawPutRequest{Context: via, Key: key, Value: []byte("new")})
	},
	"delete": func(
		ctx context.Context, kv tikvpb.TikvClient, via *kvrpcpb.Context, key []byte,
	) (rawReply, error) {
		return kv.RawDelete(ctx, &kvrpcpb.RawDeleteRequest{Context: via, Key: key})
	},
	"swap": func(
		ctx context.Context, kv tikvpb.TikvClient, via *kvrpcpb.Context, key []byte,
	) (rawReply, error) {
		return kv.RawCompareAndSwap(ctx, &kvrpcpb.RawCASRequest{
			Context: via, Key: key, PreviousValue: []byte("old"), Value: []byte("new"),
		})
	},
	"batch put": func(
		ctx context.Context, kv tikvpb.TikvClient, via *kvrpcpb.Context, key []byte,
	) (rawReply, error) {
		pairs := []*kvrpcpb.KvPair{{Key: key, Value: []byte("new")}}
		return kv.RawBatchPut(ctx, &kvrpcpb.RawBatchPutRequest{Context: via, Pairs: pairs})
	},
	"batch delete": func(
		ctx context.Context, kv tikvpb.TikvClient, via *kvrpcpb.Context, key []byte,
	) (rawReply, error) {
		keys := [][]byte{key}
		return kv.RawBatchDelete(ctx, &kvrpcpb.RawBatchDeleteRequest{Context: via, Keys: keys})
	},
	"batch delete of a span": func(
		ctx context.Context, kv tikvpb.TikvClient, via *kvrpcpb.Context, key []byte,
	) (rawReply, error) {
		return kv.RawDeleteRange(ctx, &kvrpcpb.RawDeleteRangeRequest{
			Context: via, StartKey: key, EndKey: []byte(string(key) + "\x00"),
		})
	},
}

// sendRaw follows region errors, and returns the final reply's error.
func (c *cluster) sendRaw(write rawWrite, key []byte, marked bool) (failure string) {
	c.t.Helper()
	c.await("a raw write is answered", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		r := c.routeTo(key)
		via := r.via(r.leader)
		via.IsRetryRequest = marked
		reply, err := write(ctx, c.hostOf(r.leader).kv, via, key)
		failure = reply.GetError()
		return err == nil && reply.GetRegionError() == nil
	})
	return failure
}

// resendAfter applies a write, has another client undo it, strikes the leader, and sends the write
// again. It returns what the key then holds.
func resendAfter(t *testing.T, kind string, marked bool, strike func(*cluster, *host)) string {
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.write(key, "", "old")
	if failure := c.sendRaw(rawWrites[kind], key, false); failure != "" {
		t.Fatal(failure)
	}
	if strings.Contains(kind, "delete") {
		c.write(key, "", "old")
	} else {
		c.write(key, "new", "old")
	}
	strike(c, c.hostOf(c.routeTo(key).leader))
	t.Log("the copy's error:", c.sendRaw(rawWrites[kind], key, marked))
	var value string
	c.await("the key is read", func() bool {
		r := c.routeTo(key)
		var err error
		value, err = c.readAt(r, r.leader, key)
		return err == nil
	})
	return value
}

func killLeader(_ *cluster, leader *host) { leader.cutPower() }

func restartAll(c *cluster, _ *host) {
	for _, h := range c.hosts {
		h.cutPower()
		h.start()
	}
}

func TestAResentRawWriteUndoesNoLaterWrite(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for kind := range rawWrites {
		scene := func(name string, marked bool, strike func(*cluster, *host)) {
			t.Run(kind+", "+name, func(t *testing.T) {
				if value := resendAfter(t, kind, marked, strike); value != "old" {
					t.Errorf("the write was applied twice, and left %q", value)
				}
			})
		}
		scene("to the same leader", true, func(*cluster, *host) {})
		scene("after a restart", true, restartAll)
		// client-go builds a batch anew, without the mark, when it has looked up the next leader.
		scene("to the next leader", !strings.HasPrefix(kind, "batch"), killLeader)
	}
}

func TestARebuiltRawBatchUndoesNoLaterWriteAfterARestart(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	if value := resendAfter(t, "batch put", false, restartAll); value != "old" {
		t.Errorf("the batch was applied twice, and left %q", value)
	}
}

// The leader's answer is lost, and the range splits. The marked copy thus meets a region error,
// after which the client builds the write anew.
func TestARebuiltWriteUndoesNoLaterWriteAfterARegionError(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for _, kind := range []string{"batch put", "batch delete", "batch delete of a span"} {
		t.Run(kind, func(t *testing.T) {
			sendMarked := func(c *cluster, leader *host) {
				via := c.routeTo(testKey(0)).via(leader.id())
				via.IsRetryRequest = true
				via.RegionEpoch = &metapb.RegionEpoch{Version: via.RegionEpoch.Version - 1}
				reply, err := rawWrites[kind](t.Context(), leader.kv, via, testKey(0))
				if err != nil || reply.GetRegionError() == nil {
					t.Fatalf("a copy with an old route got %v, %v", reply, err)
				}
			}
			if value := resendAfter(t, kind, false, sendMarked); value != "old" {
				t.Errorf("the write was applied twice, and left %q", value)
			}
		})
	}
}

// The client marks a write that it sends on after NotLeader, although nothing was written.
func TestAMarkedRawWriteThatIsNoCopyIsServed(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 1)
	key := testKey(0)
	c.write(key, "", "old")
	c.lead(key, c.routeTo(key).leader%3+1)
	for range 2 { // The second is a copy, but finds the key as it would leave it.
		if failure := c.sendRaw(rawWrites["put"], key, true); failure != "" {
			t.Fatal(failure)
		}
	}
	c.expect(key, "new")
}

// client-go marks a write after NotLeader, and a leader that has just received its range refuses
// every marked write. So the former leader must send the client to it in another way.
func TestARawWriteIsNotMarkedOnItsWayToANewReplica(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 4, 1)
	key := testKey(0)
	c.write(key, "", "old")
	newcomer := c.hosts[3].id()
	former := c.hosts[0].id()
	c.grow(key, newcomer)
	c.lead(key, newcomer)
	for _, kind := range []string{"put", "batch put", "batch delete of a span"} {
		var refused *errorpb.Error
		// A node that has not heard from the coordinator lately gives NotLeader all the same.
		c.await("the client is sent to the coordinator", func() bool {
			c.lead(key, newcomer)
			via := c.routeTo(key).via(former)
			via.MaxExecutionDurationMs = 30_000
			reply, _ := rawWrites[kind](t.Context(), c.hostOf(former).kv, via, key)
			refused = reply.GetRegionError()
			return refused.GetEpochNotMatch() != nil
		})
		if listed := refused.EpochNotMatch.CurrentRegions; len(listed) > 0 {
			t.Errorf("the client would ask this node again, since it lists %v", listed)
		}
	}
}

// client-go deletes a span range by range, and stops at the first error.
func TestARepeatedDeleteRangeIsRefusedOnceAtMost(t *testing.T) {
	knownbug.Expect(t, "delete-range-refused-per-range", "was refused 3 times")
	const ranges = 3
	c := newCluster(t, 3, ranges)
	deleteAll := func() bool {
		for i := range ranges {
			if c.sendRaw(rawWrites["batch delete of a span"], testKey(i), false) != "" {
				return false
			}
		}
		return true
	}
	if !deleteAll() {
		t.Fatal("the first deletion has failed")
	}
	for i := range ranges {
		c.write(testKey(i), "", "new")
		c.lead(testKey(i), c.routeTo(testKey(i)).leader%3+1)
	}
	refusals := 0
	for refusals <= ranges && !deleteAll() {
		refusals++
	}
	if refusals > 1 {
		t.Errorf("a deletion that is no copy was refused %d times", refusals)
	}
}
