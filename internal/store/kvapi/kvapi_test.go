package kvapi_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/client-go/v2/txnkv"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/standin"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// must is for calls whose failure ends a test however it is run.
func must[T any](value T, err error) T {
	ok(err)
	return value
}

func errorOf[T any](_ T, err error) error { return err }

func ok(err error) {
	if err != nil {
		panic(err)
	}
}

func start(t *testing.T) (*standin.Cluster, *txnkv.Client, *rawkv.Client) {
	cluster := standin.Start(t)
	txns := must(txnkv.NewClient(cluster.Addrs))
	raw := must(rawkv.NewClient(t.Context(), cluster.Addrs, config.Security{}))
	t.Cleanup(func() { txns.Close(); raw.Close() })
	return cluster, txns, raw.SetAtomicForCAS(true)
}

// storeRaw gives a cluster a raw key, as an earlier release would have.
func storeRaw(cluster *standin.Cluster, key, value []byte) {
	ok(cluster.Replay(key, &kvrpcpb.RawPutRequest{Key: key, Value: value}))
}

// between lists a model's pairs from start up to end.
func between(model map[string]string, start, end string, descending bool) (pairs []string) {
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if start <= key && key < end {
			pairs = append(pairs, key+"="+model[key])
		}
	}
	if descending {
		slices.Reverse(pairs)
	}
	return pairs
}

func TestBothStockClientsShareTheSameKeysAcrossSplits(t *testing.T) {
	cluster, txns, raw := start(t)
	ctx := t.Context()
	txnModel := map[string]string{}
	rawModel := map[string]string{}
	splits := 0
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 0xf8, 0xff}), 1, 10)
	rapid.Check(t, func(t *rapid.T) {
		key := keys.Draw(t, "key")
		other := keys.Draw(t, "other")
		value := []byte(rapid.StringMatching("[a-z]{3}").Draw(t, "value"))
		start := min(string(key), string(other))
		end := max(string(key), string(other))
		splits++
		if splits%4 == 0 {
			cluster.SplitAt(keycodec.Bound(keys.Draw(t, "bound")))
		}

		txn := must(txns.Begin())
		ok(txn.Set(key, value))
		txnModel[string(key)] = string(value)
		storeRaw(cluster, other, value)
		rawModel[string(other)] = string(value)
		if rapid.IntRange(0, 4).Draw(t, "delete") == 0 {
			ok(txn.Delete(other))
			delete(txnModel, string(other))
			ok(cluster.Replay(key, &kvrpcpb.RawDeleteRequest{Key: key}))
			delete(rawModel, string(key))
		}
		ok(txn.Commit(ctx))

		for _, descending := range []bool{false, true} {
			snapshot := txns.GetSnapshot(must(txns.GetTimestamp(ctx)))
			snapshot.SetScanBatchSize(3)
			iterate := snapshot.Iter
			scan := raw.Scan
			from := []byte(start)
			to := []byte(end)
			if descending {
				iterate = snapshot.IterReverse
				scan = raw.ReverseScan
				from, to = to, from
			}
			var txnPairs, rawPairs []string
			for it := must(iterate(from, to)); it.Valid(); ok(it.Next()) {
				txnPairs = append(txnPairs, string(it.Key())+"="+string(it.Value()))
			}
			found, values, err := scan(ctx, from, to, 10000)
			for i := range must(found, err) {
				rawPairs = append(rawPairs, string(found[i])+"="+string(values[i]))
			}
			if want := between(txnModel, start, end, descending); !slices.Equal(txnPairs, want) {
				t.Fatalf("txnkv scanned %q, not %q", txnPairs, want)
			}
			if want := between(rawModel, start, end, descending); !slices.Equal(rawPairs, want) {
				t.Fatalf("rawkv scanned %q, not %q", rawPairs, want)
			}
		}
	})
	if sum := must(raw.Checksum(ctx, nil, nil)); int(sum.TotalKvs) != len(rawModel) {
		t.Errorf("the checksum covers %d keys of %d", sum.TotalKvs, len(rawModel))
	}
}

func TestStoredRawKeysAreReadInBatches(t *testing.T) {
	cluster, _, raw := start(t)
	keys := [][]byte{[]byte("a"), []byte("z"), []byte("absent")}
	cluster.SplitAt(keycodec.Encode([]byte("m")))
	storeRaw(cluster, keys[0], []byte("1"))
	storeRaw(cluster, keys[1], nil)
	values := must(raw.BatchGet(t.Context(), keys))
	if string(values[0]) != "1" || values[1] == nil || values[2] != nil {
		t.Errorf("read %q", values)
	}
}

func TestCollectionKeepsOnlyWhatTheSafePointSees(t *testing.T) {
	cluster, txns, _ := start(t)
	ctx := t.Context()
	var first uint64
	for round := range 3 {
		txn := must(txns.Begin())
		for i := range 300 {
			ok(txn.Set(fmt.Appendf(nil, "k%03d", i), fmt.Append(nil, round)))
		}
		ok(txn.Commit(ctx))
		if round == 0 {
			first = must(txns.GetTimestamp(ctx))
			must(txns.SplitRegions(ctx, [][]byte{[]byte("k100"), []byte("k200")}, false, nil))
		}
	}
	safePoint := must(txns.GC(ctx, must(txns.GetTimestamp(ctx))))
	ok(kvapi.Collect(ctx, cluster, cluster.DB, safePoint))
	if left := must(kvapi.FindGarbage(cluster.DB, safePoint, 10)); len(left) > 0 {
		t.Errorf("garbage is left in %q", left)
	}
	value := must(txns.GetSnapshot(safePoint).Get(ctx, []byte("k299"))).Value
	if string(value) != "2" {
		t.Errorf("the safe point sees %q", value)
	}
	if _, err := txns.GetSnapshot(first).Get(
		ctx, []byte("k299"),
	); err == nil || !strings.Contains(err.Error(), "safe point") {
		t.Errorf("a collected snapshot was answered with %v", err)
	}
}

func TestTheLocksOfADeadClientAreSettledAsItsPrimaryWas(t *testing.T) {
	cluster, txns, _ := start(t)
	ctx := t.Context()
	conn := must(port.Dialer{Machine: machine.Real()}.GRPC(cluster.Addrs[0]))
	defer conn.Close()
	node := tikvpb.NewTikvClient(conn)
	route, _ := cluster.Leading(nil)
	const size = 300
	for _, name := range []string{"committed", "abandoned"} {
		prewrite := &kvrpcpb.PrewriteRequest{
			Context:      route,
			PrimaryLock:  []byte(name + "0"),
			StartVersion: must(txns.GetTimestamp(ctx)),
			LockTtl:      1,
			TxnSize:      size,
		}
		for i := range size {
			prewrite.Mutations = append(prewrite.Mutations, &kvrpcpb.Mutation{
				Key:   fmt.Append(nil, name, i),
				Value: []byte(name),
			})
		}
		must(node.KvPrewrite(ctx, prewrite))
		if name == "committed" {
			must(node.KvCommit(ctx, &kvrpcpb.CommitRequest{
				Context:       route,
				Keys:          [][]byte{prewrite.PrimaryLock},
				StartVersion:  prewrite.StartVersion,
				CommitVersion: must(txns.GetTimestamp(ctx)),
			}))
		}
	}
	now := must(txns.GetTimestamp(ctx))
	must(txns.GC(ctx, now))
	seen := map[string]int{}
	for _, pair := range must(node.KvScan(ctx, &kvrpcpb.ScanRequest{
		Context: route,
		Version: now,
		Limit:   2 * size,
	})).Pairs {
		seen[string(pair.Value)]++ // A lock has none.
	}
	if !maps.Equal(seen, map[string]int{"committed": size}) {
		t.Errorf("values seen: %v", seen)
	}
}

func TestWhatIsLackingIsSaid(t *testing.T) {
	_, txns, raw := start(t)
	ctx := t.Context()
	key := []byte("a")
	txn := must(txns.Begin())
	txn.SetPessimistic(true)
	for _, err := range []error{
		txn.LockKeys(ctx, kv.NewLockCtx(txn.StartTS(), kv.LockAlwaysWait, time.Now()), key),
		errorOf(raw.GetKeyTTL(ctx, key)),
		errorOf(raw.Get(ctx, key, rawkv.SetColumnFamily("lock"))),
	} {
		if err == nil || !strings.Contains(err.Error(), "unimplemented") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnUnknownOutcomeIsNeverARegionError(t *testing.T) {
	cluster := standin.Start(t)
	cluster.Misbehave(standin.Faults{LoseAnswer: 1})
	conn := must(port.Dialer{Machine: machine.Real()}.GRPC(cluster.Addrs[0]))
	defer conn.Close()
	node := tikvpb.NewTikvClient(conn)
	route, _ := cluster.Leading(nil)
	undo := &kvrpcpb.BatchRollbackRequest{Context: route, StartVersion: 1, Keys: numbered(1)}
	reply, err := node.KvBatchRollback(t.Context(), undo)
	if status.Code(err) != codes.Unavailable {
		t.Errorf("a call got %v, %v", reply, err)
	}

	stream := must(node.BatchCommands(t.Context()))
	batch := &tikvpb.BatchCommandsRequest{
		RequestIds: []uint64{7},
		Requests: []*tikvpb.BatchCommandsRequest_Request{
			{Cmd: &tikvpb.BatchCommandsRequest_Request_BatchRollback{BatchRollback: undo}},
		},
	}
	ok(stream.Send(batch))
	if reply := must(stream.Recv()); reply.RequestIds[0] != 7 || reply.Responses[0].Cmd != nil {
		t.Errorf("a batch got %v", reply)
	}
	batch.RequestIds = nil
	ok(stream.Send(batch))
	if _, err := stream.Recv(); status.Code(err) != codes.InvalidArgument {
		t.Errorf("a batch without IDs got %v", err)
	}
}

// `meridian range recover` can lose the write that ended a transaction, and so bring back its
// primary lock. A stock client that has cached the outcome never asks about that lock again.
func TestAClientGetsPastALockWhoseEndWasLost(t *testing.T) {
	cluster, txns, _ := start(t)
	node, route := direct(t, cluster)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	primary := []byte("a")
	secondary := []byte("b")
	startTS := must(txns.GetTimestamp(ctx))
	prewrite := &kvrpcpb.PrewriteRequest{
		Context: route, PrimaryLock: primary, StartVersion: startTS, LockTtl: 1000, TxnSize: 2,
		Mutations: []*kvrpcpb.Mutation{
			{Key: primary, Value: []byte("lost")}, {Key: secondary, Value: []byte("lost")},
		},
	}
	must(node.KvPrewrite(ctx, prewrite))
	must(node.KvCommit(ctx, &kvrpcpb.CommitRequest{
		Context: route, Keys: [][]byte{primary},
		StartVersion: startTS, CommitVersion: must(txns.GetTimestamp(ctx)),
	}))
	// This transaction begins while the lock is young, so its own timestamp shows no expiry. Its
	// read meets the secondary lock, and makes the client learn the outcome.
	txn := must(txns.Begin())
	must(txn.Get(ctx, secondary))

	lower, upper := mvcc.Span(keycodec.Encode(primary), keycodec.Encode(secondary))
	ok(cluster.DB.DeleteRange(lower, upper, nil))
	prewrite.Mutations = prewrite.Mutations[:1]
	if reply := must(node.KvPrewrite(ctx, prewrite)); len(reply.Errors) > 0 {
		t.Fatalf("the lock did not come back: %v", reply)
	}

	ok(txn.Set(primary, []byte("new")))
	if err := txn.Commit(ctx); err != nil {
		t.Fatalf("the client never got past the lock: %v", err)
	}
	if value := must(must(txns.Begin()).Get(ctx, primary)).Value; string(value) != "new" {
		t.Errorf("the key holds %q", value)
	}
}

func TestAPrewriteLeavesALiveLockAlone(t *testing.T) {
	cluster, txns, _ := start(t)
	node, route := direct(t, cluster)
	key := []byte("a")
	var holder uint64
	for attempt := range 3 {
		startTS := must(txns.GetTimestamp(t.Context()))
		holder = cmp.Or(holder, startTS)
		reply := must(node.KvPrewrite(t.Context(), &kvrpcpb.PrewriteRequest{
			Context: route, PrimaryLock: key, StartVersion: startTS, LockTtl: 300_000,
			Mutations: []*kvrpcpb.Mutation{{Key: key}},
		}))
		if attempt > 0 &&
			(len(reply.Errors) != 1 || reply.Errors[0].Locked.GetLockVersion() != holder) {
			t.Fatalf("prewrite %d got %v", attempt, reply)
		}
	}
}
