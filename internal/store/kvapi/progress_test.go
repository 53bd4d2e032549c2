package kvapi_test

// Each of these requests once repeated work that could not succeed, or crawled.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/standin"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// before shows each request of one type to look, before it is sent.
func before[Request any](look func(*Request)) txn.Option {
	return txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if request, isWanted := request.(*Request); isWanted {
			look(request)
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})
}

// expectScans scans between two bounds in both directions.
func expectScans(t *testing.T, db *txn.DB, start, end []byte, limit int, want string) {
	t.Helper()
	ctx := labtest.Context(t)
	snapshot := db.Snapshot(must(db.Timestamp(ctx)))
	up, errUp := snapshot.Scan(ctx, start, end, limit)
	down, errDown := snapshot.ReverseScan(ctx, start, end, limit)
	if got := fmt.Sprintf("%s %s", up, down); got != want {
		t.Errorf("the scans gave %s, and not %s: %v", got, want, errors.Join(errUp, errDown))
	}
}

// keysAround returns keys on both sides of "m" and "n".
func keysAround(each int) (keys [][]byte) {
	for i := range each {
		keys = append(keys, fmt.Append(nil, "a", i), fmt.Append(nil, "z", i))
	}
	return keys
}

func TestAScanPausesAmongDeletedKeysAndGoesOn(t *testing.T) {
	cluster := standin.Start(t)
	pages := 0
	db := openDB(t, cluster, before(func(scan *kvrpcpb.ScanRequest) {
		pages++
		scan.Context.BusyThresholdMs = min(scan.Context.BusyThresholdMs, 1)
	}))
	ok(db.Update(t.Context(), func(tx *txn.Txn) error {
		for _, key := range keysAround(5000) {
			tx.Delete(key)
		}
		tx.Put([]byte("m"), []byte("1"))
		return nil
	}))
	expectScans(t, db, nil, nil, 0, "[{m 1}] [{m 1}]") // This also resolves the last locks.
	pages = 0
	expectScans(t, db, nil, nil, 1, "[{m 1}] [{m 1}]")
	if pages <= 2 {
		t.Error("each scan passed all deleted keys in one call")
	}

	now := uint64(must(db.Timestamp(t.Context())))
	for _, request := range []any{
		&kvrpcpb.ScanRequest{Version: now, Limit: 1}, &kvrpcpb.ScanLockRequest{MaxVersion: now},
		&kvrpcpb.RawScanRequest{Limit: 1},
	} {
		_, err := mvcc.ReadWithin(cluster.DB, mvcc.Range{}, request, mvcc.ReadLimits{
			ReplyBytes: 1 << 20, Abandoned: func() error { return context.Canceled },
		})
		if !errors.Is(err, context.Canceled) {
			t.Errorf("an abandoned %T has ended in: %v", request, err)
		}
	}
}

func TestAShortScanCrossesManyLocksInFewPages(t *testing.T) {
	s := newLockScene(t)
	pages := 0
	db := openDB(t, s.cluster, before(func(*kvrpcpb.ScanRequest) { pages++ }))
	startTS := s.now()
	for _, key := range keysAround(300) {
		must(s.node.KvPrewrite(t.Context(), &kvrpcpb.PrewriteRequest{
			Context: s.route(string(key)), StartVersion: startTS, PrimaryLock: []byte("a0"),
			Mutations: []*kvrpcpb.Mutation{{Key: key}},
		}))
	}
	ok(db.Put(t.Context(), []byte("m"), []byte("1")))
	ok(db.Put(t.Context(), []byte("n"), []byte("2")))
	expectScans(t, db, nil, nil, 1, "[{m 1}] [{n 2}]")
	if pages > 30 {
		t.Errorf("the scans took %d pages", pages)
	}
}

func TestReadersDoNotOutrunACommitForEver(t *testing.T) {
	ctx := labtest.Context(t)
	s := newLockScene(t)
	key := []byte("a")
	commits := 0
	writer := openDB(t, s.cluster, before(func(commit *kvrpcpb.CommitRequest) {
		commits++
		if commits < 10 {
			must(s.node.KvCheckTxnStatus(ctx, &kvrpcpb.CheckTxnStatusRequest{
				Context: s.route("a"), PrimaryKey: key, LockTs: commit.StartVersion,
				CallerStartTs: s.now(), CurrentTs: commit.StartVersion,
			}))
		}
	}))
	if err := writer.Put(ctx, key, nil); err != nil || commits == 1 || commits >= 10 {
		t.Errorf("the write took %d commits: %v", commits, err)
	}
}

func TestLongKeysAreRefusedAndLongBoundsAreCrossed(t *testing.T) {
	ctx := labtest.Context(t)
	cluster := standin.Start(t)
	cluster.SplitAt(keycodec.Encode(bytes.Repeat([]byte("m"), 200_000)))
	db := openDB(t, cluster)
	ok(db.Put(ctx, []byte("b"), []byte("1")))
	ok(db.Put(ctx, []byte("y"), []byte("2")))
	start := bytes.Repeat([]byte("a"), 20<<20)
	end := bytes.Repeat([]byte("z"), 20<<20)
	expectScans(t, db, start, end, 0, "[{b 1} {y 2}] [{y 2} {b 1}]")
	for _, err := range []error{errorOf(db.Get(ctx, end)), errorOf(db.TxnStatus(ctx, 1, end))} {
		if !strings.Contains(fmt.Sprint(err), "the limit is") {
			t.Errorf("a long key has led to: %v", err)
		}
	}
}
