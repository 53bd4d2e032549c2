package txntest

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Several gateways cache the route of a range, which is then split. The thief's node keeps the left
// half, and loses the right one. Each gateway then makes another kind of request to the right half.
func TestANodeIsNotBelievedAboutAPieceThatHasLeftIt(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 4, Racks: 4, Ranges: ranges, TLS: true})
	ctx := labtest.Context(t)
	labtest.Await(t, func() error { return second(operate(t, c, "pause")) })
	key := keyIn(1, "m")
	labtest.Must(t, labtest.DB(t, c).Put(ctx, key, []byte("paid")))
	whole := routeOf(t, c, key)
	thief := whole.Replicas[0]
	var isRobbed atomic.Bool
	gateway := func(refusal *errorpb.Error) *txn.Txn {
		db := labtest.DB(t, c, onWire(func(e exchange) error {
			if !isRobbed.Load() || e.addr != thief.Addr {
				return e.send()
			}
			if read, ok := e.reply.(*kvrpcpb.BatchGetResponse); ok {
				read.RegionError = refusal
			}
			return nil
		}))
		expectValue(t, db, key, "paid")
		in, err := db.Begin(ctx)
		labtest.Must(t, err)
		return in
	}
	reader := gateway(nil)
	refused := gateway(&errorpb.Error{RaftEntryTooLarge: new(errorpb.RaftEntryTooLarge)})
	scanner := gateway(nil)
	writer := gateway(nil)

	labtest.Await(t, func() error {
		command := []string{"range", "move", "--key", string(key), "--from", fmt.Sprint(thief.Node)}
		if now := routeOf(t, c, key); slices.Equal(now.Start, whole.Start) {
			command = []string{"range", "split", "--key", string(key)}
		} else if !slices.ContainsFunc(now.Replicas, isOn(thief.Node)) {
			return nil
		}
		return fmt.Errorf("the piece had not moved: %v", second(operate(t, c, command...)))
	})
	isRobbed.Store(true)
	for name, in := range map[string]*txn.Txn{"answer": reader, "refusal": refused} {
		if value, err := in.Get(ctx, key); string(value) != "paid" {
			t.Errorf("the thief's %s was believed: %q, %v", name, value, err)
		}
	}
	if pairs, err := scanner.Scan(ctx, keyIn(1, "a"), keyIn(1, "z"), 0); len(pairs) != 1 {
		t.Errorf("the thief's scan was believed: %q, %v", pairs, err)
	}
	writer.Put(key, []byte("new"))
	labtest.Must(t, writer.Commit(ctx))
	expectValue(t, labtest.DB(t, c), key, "new")
}

func TestARouteIsCheckedWithoutTheCoordinatorOrWithoutOneReplica(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: ranges, TLS: true})
	labtest.AwaitNotaries(t, c)
	key := keyIn(1, "a")
	db := labtest.DB(t, c)
	labtest.Must(t, db.Put(labtest.Context(t), key, []byte("paid")))
	now, err := db.Timestamp(labtest.Context(t))
	labtest.Must(t, err)
	for _, member := range c.Members {
		member.Freeze()
	}
	labtest.Must(t, second(db.Snapshot(now).Get(labtest.Context(t), key)))
	for _, member := range c.Members {
		member.Thaw()
	}
	c.Stores[0].Freeze()
	labtest.Must(t, db.Put(labtest.Context(t), key, []byte("again")))
	expectValue(t, db, key, "again")
}

func isOn(node uint64) func(client.Replica) bool {
	return func(r client.Replica) bool { return r.Node == node }
}
