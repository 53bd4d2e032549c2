package kvapi_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/tikvrpc"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/standin"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/store/kvapi"
)

// spoiledOracle hands out one old timestamp, as PD's client can.
type spoiledOracle struct {
	oracle.Oracle
	old chan uint64
}

func (o spoiledOracle) GetTimestamp(ctx context.Context, option *oracle.Option) (uint64, error) {
	select {
	case ts := <-o.old:
		return ts, nil
	default:
		return o.Oracle.GetTimestamp(ctx, option)
	}
}

// checkOldCommitTimestamp has a transaction write "a" and "z" with an old commit timestamp. A later
// snapshot has read one of them before, and must read the same again.
func checkOldCommitTimestamp(t *testing.T, txns *txnkv.Client, read string) {
	ctx := t.Context()
	keys := [][]byte{[]byte("a"), []byte("z")}
	spoiled := spoiledOracle{txns.GetOracle(), make(chan uint64, 1)}
	txns.SetOracle(spoiled) // Later, it would race with the commit of a secondary key.
	commitAll(t, txns, keys, []byte("old"))
	txn := must(txns.Begin())
	for _, key := range keys {
		must(txn.Get(ctx, key)) // This waits for the last commit's locks.
		ok(txn.Set(key, []byte("new")))
	}
	old := must(txns.GetTimestamp(ctx))
	var snapshotTS uint64
	get := func() string {
		return string(must(txns.GetSnapshot(snapshotTS).Get(ctx, []byte(read))).Value)
	}
	// The read comes as late as it can: just before its key is prewritten, and after the primary.
	primaryLocked := make(chan struct{})
	wire := txns.GetTiKVClient()
	txns.SetTiKVClient(prewriteWire{wire, func(req *kvrpcpb.PrewriteRequest, send func()) {
		hasPrimary := string(req.Mutations[0].Key) == "a"
		if !hasPrimary {
			<-primaryLocked
		}
		if string(req.Mutations[0].Key) == read || len(req.Mutations) == len(keys) {
			snapshotTS = must(txns.GetTimestamp(ctx))
			says(t, "old", get())
			spoiled.old <- old
		}
		send()
		if hasPrimary {
			close(primaryLocked)
		}
	}})
	ok(txn.Commit(ctx))
	if got := get(); got != "old" {
		t.Errorf("a snapshot has changed: it read %q as old, and now reads it as %s", read, got)
	}
}

type prewriteWire struct {
	tikv.Client
	prewrite func(req *kvrpcpb.PrewriteRequest, send func())
}

func (w prewriteWire) SendRequest(
	ctx context.Context, addr string, request *tikvrpc.Request, timeout time.Duration,
) (reply *tikvrpc.Response, err error) {
	send := func() { reply, err = w.Client.SendRequest(ctx, addr, request, timeout) }
	if request.Type == tikvrpc.CmdPrewrite {
		w.prewrite(request.Prewrite(), send)
	} else {
		send()
	}
	return reply, err
}

func TestAnOldCommitTimestampIsTakenAgain(t *testing.T) {
	for _, read := range []string{"a", "z"} {
		_, txns, _ := start(t)
		checkOldCommitTimestamp(t, txns, read)
	}
}

// A secondary key's range cannot refuse a commit timestamp, so it must tell the primary's.
func TestAnOldCommitTimestampChangesNoSnapshotOfAnotherRange(t *testing.T) {
	cluster, txns, _ := start(t)
	cluster.SplitAt(keycodec.Encode([]byte("m")))
	checkOldCommitTimestamp(t, txns, "z")
}

func TestAReadInTheFutureHoldsUpNoCommit(t *testing.T) {
	cluster, txns, _ := start(t)
	node, route := direct(t, cluster)
	ctx := t.Context()
	keys := [][]byte{[]byte("a")}
	commitAll(t, txns, keys, []byte("value"))
	for _, future := range []uint64{
		oracle.GoTimeToTS(time.Now().Add(time.Hour)), math.MaxUint64 - 1, math.MaxUint64,
	} {
		must(node.KvGet(ctx, &kvrpcpb.GetRequest{Context: route, Key: keys[0], Version: future}))
		startTS := must(txns.GetTimestamp(ctx))
		must(node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
			Context: route, PrimaryLock: keys[0], StartVersion: startTS, MinCommitTs: startTS + 1,
			Mutations: []*kvrpcpb.Mutation{{Key: keys[0]}},
		}))
		reply := must(node.KvCommit(ctx, &kvrpcpb.CommitRequest{
			Context: route, Keys: keys,
			StartVersion: startTS, CommitVersion: must(txns.GetTimestamp(ctx)),
		}))
		if reply.Error != nil {
			t.Errorf("after a read at %d, an honest commit got %v", future, reply.Error)
		}
	}
}

func TestARefusedCommitTimestampIsBlamedOnThePrimary(t *testing.T) {
	cluster, txns, _ := start(t)
	node, route := direct(t, cluster)
	ctx := t.Context()
	keys := [][]byte{[]byte("a"), []byte("b")}
	startTS := must(txns.GetTimestamp(ctx))
	must(node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
		Context: route, PrimaryLock: keys[1], StartVersion: startTS, MinCommitTs: startTS + 2,
		Mutations: []*kvrpcpb.Mutation{{Key: keys[0]}, {Key: keys[1]}},
	}))
	reply := must(node.KvCommit(ctx, &kvrpcpb.CommitRequest{
		Context: route, Keys: keys, StartVersion: startTS, CommitVersion: startTS + 1,
	}))
	if key := reply.Error.GetCommitTsExpired().GetKey(); string(key) != "b" {
		t.Errorf("got %v", reply)
	}
}

// No read is noted while client-go is refused. Once it is admitted, its transactions must still
// commit above such a read.
func TestAdmittingClientGoIsSafeAgainstReadsThatWentUnnoted(t *testing.T) {
	for name, primary := range map[string]string{"at the primary": "z", "at a secondary": "a"} {
		t.Run(name, func(t *testing.T) {
			cluster := standin.Start(t)
			cluster.SplitAt(keycodec.Encode([]byte("m")))
			ctx := t.Context()
			own := must(stock.DB(ctx, cluster.Addrs, ""))
			defer own.Close()
			txns := must(txnkv.NewClient(cluster.Addrs))
			defer txns.Close()
			spoiled := spoiledOracle{txns.GetOracle(), make(chan uint64, 1)}
			txns.SetOracle(spoiled)
			// After this the node has heard from the oracle, and has no other reason to ask again.
			commitAll(t, txns, [][]byte{[]byte("a"), []byte("z")}, []byte("old"))
			must(own.Get(ctx, []byte("z")))

			cluster.SetAdmission(kvapi.Refused)
			txn := must(txns.Begin())
			ok(txn.Set([]byte(primary), []byte("new")))
			ok(txn.Set([]byte("z"), []byte("new")))
			old := must(txns.GetTimestamp(ctx))
			snapshot := own.Snapshot(must(own.Timestamp(ctx)))
			says(t, "old", string(must(snapshot.Get(ctx, []byte("z")))))
			cluster.SetAdmission(kvapi.Admitted)
			spoiled.old <- old
			ok(txn.Commit(ctx))
			if got := must(snapshot.Get(ctx, []byte("z"))); string(got) != "old" {
				t.Errorf("a snapshot has changed: it now reads %s", got)
			}
		})
	}
}
