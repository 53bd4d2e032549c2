package kvapi_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/standin"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// direct is for requests that the stock clients would not send.
func direct(t *testing.T, cluster *standin.Cluster) (tikvpb.TikvClient, kvapi.Route) {
	conn := must(port.Dialer{Machine: machine.Real()}.GRPC(cluster.Addrs[0]))
	t.Cleanup(func() { conn.Close() })
	route, _ := cluster.Leading(nil)
	return tikvpb.NewTikvClient(conn), route
}

func numbered(count int) (keys [][]byte) {
	for i := range count {
		keys = append(keys, fmt.Appendf(nil, "k%06d", i))
	}
	return keys
}

func commitAll(t *testing.T, txns *txnkv.Client, keys [][]byte, value []byte) {
	txn := must(txns.Begin())
	for _, key := range keys {
		ok(txn.Set(key, value))
	}
	ok(txn.Commit(t.Context()))
}

func says(t *testing.T, want string, answers ...any) {
	t.Helper()
	if got := fmt.Sprint(answers...); !strings.Contains(got, want) {
		t.Errorf("%q is not in %.300s", want, got)
	}
}

func TestAssertionsAreChecked(t *testing.T) {
	_, txns, _ := start(t)
	commitAll(t, txns, [][]byte{[]byte("old")}, []byte("1"))
	for _, c := range []struct {
		key    string
		assert kv.FlagsOp
		level  kvrpcpb.AssertionLevel
		fails  bool
	}{
		{"old", kv.SetAssertNotExist, kvrpcpb.AssertionLevel_Strict, true},
		{"new", kv.SetAssertExist, kvrpcpb.AssertionLevel_Fast, true},
		{"old", kv.SetAssertExist, kvrpcpb.AssertionLevel_Strict, false},
		{"new", kv.SetAssertNotExist, kvrpcpb.AssertionLevel_Strict, false},
		{"old", kv.SetAssertNotExist, kvrpcpb.AssertionLevel_Off, false},
	} {
		txn := must(txns.Begin())
		txn.SetAssertionLevel(c.level)
		ok(txn.GetMemBuffer().SetWithFlags([]byte(c.key), []byte("2"), c.assert))
		err := txn.Commit(t.Context())
		if strings.Contains(fmt.Sprint(err), "assertion") != c.fails || (err != nil) != c.fails {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestOptionsAreHonouredOrRefused(t *testing.T) {
	cluster, txns, _ := start(t)
	node, route := direct(t, cluster)
	ctx := t.Context()
	keys := numbered(7)
	before := must(txns.GetTimestamp(ctx))
	commitAll(t, txns, keys, []byte("v"))
	now := must(txns.GetTimestamp(ctx))

	sample := &kvrpcpb.ScanRequest{Context: route, Version: now, Limit: 10, SampleStep: 3}
	if pairs := must(node.KvScan(ctx, sample)).Pairs; len(pairs) != 3 {
		t.Errorf("every third key of seven is %v", pairs)
	}
	get := func(change func(*kvrpcpb.Context)) any {
		reader := *route
		change(&reader)
		request := &kvrpcpb.GetRequest{Context: &reader, Key: keys[0], Version: before}
		return must(node.KvGet(ctx, request))
	}
	says(t, "RcCheckTs", get(func(c *kvrpcpb.Context) {
		c.IsolationLevel = kvrpcpb.IsolationLevel_RCCheckTS
	}))
	says(t, "unimplemented", get(func(c *kvrpcpb.Context) { c.ApiVersion = kvrpcpb.APIVersion_V2 }))
	says(t, "unimplemented", get(func(c *kvrpcpb.Context) { c.Term = 9 }))
	_, err := node.RawChecksum(ctx, &kvrpcpb.RawChecksumRequest{Context: route, Algorithm: 1})
	says(t, "unimplemented", err)

	must(node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
		Context: route, StartVersion: now, MinCommitTs: now + 1, LockTtl: 3000,
		PrimaryLock: keys[0], Mutations: []*kvrpcpb.Mutation{{Key: keys[0]}, {Key: keys[1]}},
	}))
	says(t, "primary_mismatch", must(node.KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
		Context: route, PrimaryKey: keys[1], LockTs: now, CurrentTs: math.MaxUint64,
		VerifyIsPrimary: true,
	})))
	must(node.KvTxnHeartBeat(ctx, &kvrpcpb.TxnHeartBeatRequest{
		Context: route, PrimaryLock: keys[0], StartVersion: now, MinCommitTs: now + 9,
	}))
	says(t, "commit_ts_expired", must(node.KvCommit(ctx, &kvrpcpb.CommitRequest{
		Context: route, Keys: keys[:1], StartVersion: now, CommitVersion: now + 8,
	})))
}

// Each of these would block a key, or another client's transaction, for a year.
func TestNoWriteStoresATimeInTheFuture(t *testing.T) {
	cluster, txns, _ := start(t)
	node, route := direct(t, cluster)
	ctx := t.Context()
	const year = 365 * 24 * time.Hour
	future := oracle.GoTimeToTS(time.Now().Add(year))
	now := must(txns.GetTimestamp(ctx))
	keys := numbered(1)
	prewrite := func(startTS, minCommitTS uint64, ttl time.Duration) *kvrpcpb.PrewriteResponse {
		return must(node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
			Context: route, PrimaryLock: keys[0], Mutations: []*kvrpcpb.Mutation{{Key: keys[0]}},
			StartVersion: startTS, MinCommitTs: minCommitTS, LockTtl: uint64(ttl.Milliseconds()),
		}))
	}
	if errors := prewrite(now, now+1, time.Minute).Errors; errors != nil {
		t.Fatal(errors)
	}
	for _, answer := range []any{
		prewrite(future, 0, time.Second),
		prewrite(now, future, time.Second),
		prewrite(now, 0, year),
		must(node.KvTxnHeartBeat(ctx, &kvrpcpb.TxnHeartBeatRequest{
			Context: route, PrimaryLock: keys[0], StartVersion: now, AdviseLockTtl: math.MaxUint64,
		})),
		must(node.KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
			Context: route, PrimaryKey: keys[0], LockTs: now, CallerStartTs: future,
		})),
		must(node.KvBatchRollback(ctx, &kvrpcpb.BatchRollbackRequest{
			Context: route, Keys: keys, StartVersion: future,
		})),
		must(node.KvResolveLock(ctx, &kvrpcpb.ResolveLockRequest{
			Context: route, TxnInfos: []*kvrpcpb.TxnInfo{{Txn: now, Status: future}},
		})),
		must(node.KvCommit(ctx, &kvrpcpb.CommitRequest{
			Context: route, Keys: keys, StartVersion: now, CommitVersion: future,
		})),
	} {
		says(t, "in the future", answer)
	}
}

func TestLargeRepliesAreWholeOrRefused(t *testing.T) {
	cluster, txns, raw := start(t)
	ctx := t.Context()
	keys := numbered(70)
	for _, key := range keys {
		storeRaw(cluster, key, make([]byte, 1<<20))
	}
	_, _, err := raw.Scan(ctx, nil, nil, 100)
	says(t, "ask for fewer keys", err)
	_, err = raw.BatchGet(ctx, slices.Repeat(keys[:1], 100))
	says(t, "ask for fewer keys", err)
	// Together these are more than the node's share, so they end only if each gives its part back.
	for range 12 {
		if found, _, err := raw.Scan(ctx, nil, nil, 60); len(found) != 60 {
			t.Fatalf("scanned %d keys of 60: %v", len(found), err)
		}
	}
	says(t, "a key may have", put(t, txns, make([]byte, 9000), []byte("v")))
}

func TestACommitOfManyLargeValuesIsWhole(t *testing.T) {
	cluster, txns, _ := start(t)
	node, route := direct(t, cluster)
	ctx := t.Context()
	keys := numbered(12)
	startTS := must(txns.GetTimestamp(ctx))
	for _, key := range keys {
		must(node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
			Context: route, PrimaryLock: keys[11], StartVersion: startTS, LockTtl: 60_000,
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: make([]byte, 1<<20)}},
		}))
	}
	// Every repetition of a key would copy its value again.
	commit := &kvrpcpb.CommitRequest{
		Context: route, Keys: slices.Repeat(keys, 10),
		StartVersion: startTS, CommitVersion: must(txns.GetTimestamp(ctx)),
	}
	// The first step alone, on a batch that is thrown away, is bounded and includes the primary.
	batch := cluster.DB.NewIndexedBatch()
	defer batch.Close()
	must(mvcc.Apply(batch, new(mvcc.Range), must(mvcc.Command(commit))))
	if batch.Len() > 6<<20 {
		t.Errorf("one command wrote %d bytes", batch.Len())
	}
	primary, _ := mvcc.Span(keycodec.Encode(keys[11]), nil)
	if !bytes.Contains(batch.Repr(), primary) {
		t.Error("the first step left the primary locked")
	}
	if reply := must(node.KvCommit(ctx, commit)); reply.CommitVersion != commit.CommitVersion {
		t.Fatal(reply)
	}
	locks := &kvrpcpb.ScanLockRequest{Context: route, MaxVersion: math.MaxUint64}
	if left := must(node.KvScanLock(ctx, locks)).Locks; len(left) > 0 {
		t.Errorf("%d locks are left", len(left))
	}
}

func TestALoggedDeleteRangeRemovesOnlyItsOwnKindOfKeys(t *testing.T) {
	cluster, txns, raw := start(t)
	ctx := t.Context()
	keys := numbered(3000)
	for i, key := range keys {
		keys[i] = append(key, make([]byte, 2000)...) // Long keys make it take several steps.
	}
	commitAll(t, txns, keys, []byte("old"))
	commitAll(t, txns, keys, []byte("new"))
	for _, key := range keys {
		storeRaw(cluster, key, key)
	}
	check := func(wantTxn, wantRaw int) {
		t.Helper()
		snapshot := txns.GetSnapshot(must(txns.GetTimestamp(ctx)))
		inTxn := len(must(snapshot.BatchGet(ctx, keys)))
		inRaw := int(must(raw.Checksum(ctx, nil, nil)).TotalKvs)
		if inTxn != wantTxn || inRaw != wantRaw {
			t.Errorf("%d and %d keys are left, not %d and %d", inTxn, inRaw, wantTxn, wantRaw)
		}
	}
	check(3000, 3000)
	ok(cluster.Replay(nil, &kvrpcpb.DeleteRangeRequest{StartKey: keys[10], EndKey: keys[2990]}))
	check(20, 3000)
	ok(cluster.Replay(nil, &kvrpcpb.RawDeleteRangeRequest{StartKey: keys[5], EndKey: keys[2995]}))
	check(20, 10)
}
