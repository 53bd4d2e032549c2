package collector

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
	"github.com/ledgerline/meridian/nodekit/locksearch"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	safePoint = 100
	// elsewhere is a key of a range on another node.
	elsewhere = "~"
)

var errDown = errors.New("the range has no majority")

// oneRange is a node that leads one range.
type oneRange struct {
	kvapi.Ranges
	t  *testing.T
	db *pebble.DB
	// outcome is what the other node says of any transaction. It is nil while that node is down.
	outcome    *mvcc.Outcome
	isReadOnly bool

	mu        sync.Mutex
	state     mvcc.Range
	proposals int
}

func newOneRange(t *testing.T) (*oneRange, Config) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	labtest.Must(t, err)
	t.Cleanup(func() { db.Close() })
	r := &oneRange{t: t, db: db}
	now := func() time.Duration { return 0 }
	return r, Config{
		Now: now, Ranges: r, Disk: db, CheckCurrent: func(context.Context) error { return nil },
		Issued: kvapi.NewIssued(now, func(context.Context) (uint64, error) { return 1 << 40, nil }),
		Read: func(_ context.Context, _ kvapi.Route, use func(pebble.Reader, mvcc.Range) error,
		) error {
			return use(db, r.currentState())
		},
	}
}

func (r *oneRange) SafePoint() uint64                       { return safePoint }
func (r *oneRange) Expire(context.Context, kvapi.Txn) error { return nil }

func (r *oneRange) Leading(position []byte) (kvapi.Route, bool) {
	return new(kvrpcpb.Context), string(position) != string(keycodec.Encode([]byte(elsewhere)))
}

func (r *oneRange) Outcome(context.Context, kvapi.Txn) (mvcc.Outcome, error) {
	if r.outcome == nil {
		return mvcc.Outcome{}, errDown
	}
	return *r.outcome, nil
}

func (r *oneRange) Propose(_ context.Context, _ kvapi.Route, command []byte) (mvcc.Result, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.proposals++
	if r.isReadOnly {
		return mvcc.Result{}, errDown
	}
	batch := r.db.NewIndexedBatch()
	result, err := mvcc.Apply(batch, &r.state, command)
	return result, errors.Join(err, batch.Commit(pebble.NoSync))
}

func (r *oneRange) Read(
	_ context.Context, _ kvapi.Route, use func(pebble.Reader, mvcc.Range) (mvcc.Load, error),
) error {
	_, err := use(r.db, r.currentState())
	return err
}

// currentState takes the mutex, since a search resolves several transactions at once.
func (r *oneRange) currentState() mvcc.Range {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state
}

func (r *oneRange) write(request mvcc.Write) {
	command, err := mvcc.Command(request)
	labtest.Must(r.t, err)
	_, err = r.Propose(r.t.Context(), nil, command)
	labtest.Must(r.t, err)
}

func (r *oneRange) lock(startTS uint64, prefix string, count int) (keys [][]byte) {
	request := &kvrpcpb.PrewriteRequest{PrimaryLock: []byte(elsewhere), StartVersion: startTS}
	for i := range count {
		keys = append(keys, fmt.Appendf(nil, "%s%04d", prefix, i))
		request.Mutations = append(request.Mutations, &kvrpcpb.Mutation{Key: keys[i]})
	}
	r.write(request)
	return keys
}

func TestARangeIsClearOnlyOnceItsOldLocksHaveTheirVerdict(t *testing.T) {
	r, config := newOneRange(t)
	r.lock(safePoint, "above", locksPerRead+1)
	old := r.lock(safePoint-10, "below", 2*locksPerRead+1)
	c := &lockSearch{Config: config, search: search{Below: safePoint, Resolves: true}}
	var s rangeSearch
	for _, outcome := range []*mvcc.Outcome{nil, {MinCommitTS: safePoint}} {
		r.outcome = outcome
		lock := c.searchRange(t.Context(), &s, new(kvrpcpb.Context))
		if s.clear || string(lock.GetKey()) != "below0000" {
			t.Fatalf("the search has passed a lock whose primary key says %+v", outcome)
		}
	}
	r.outcome = &mvcc.Outcome{IsDecided: true, CommitTS: safePoint - 5}
	if lock := c.searchRange(t.Context(), &s, new(kvrpcpb.Context)); !s.clear || lock != nil {
		t.Fatalf("the search has stopped at %v", lock)
	}
	read := &kvrpcpb.BatchGetRequest{Keys: old, Version: safePoint}
	result, err := mvcc.Read(r.db, r.state, read, 1<<20)
	labtest.Must(t, err)
	pairs := result.Reply.(*kvrpcpb.BatchGetResponse).Pairs
	for i := range old {
		if i >= len(pairs) || pairs[i].CommitTs != safePoint-5 {
			t.Fatalf("%s has not been committed", old[i])
		}
	}
}

func TestALiveTransactionIsRolledBackOnlyBelowTheSafePoint(t *testing.T) {
	r, config := newOneRange(t)
	for key, startTS := range map[string]uint64{"below": safePoint - 1, "at": safePoint} {
		r.write(&kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Key: []byte(key)}}, PrimaryLock: []byte(key),
			StartVersion: startTS, LockTtl: 1 << 40,
		})
	}
	c := &lockSearch{Config: config, search: search{Below: safePoint, Resolves: true}}
	c.searchRange(t.Context(), new(rangeSearch), new(kvrpcpb.Context))
	locks, err := mvcc.FindLocks(r.db, r.state, nil, safePoint+1, 10)
	if len(locks) != 1 || string(locks[0].Key) != "at" {
		t.Errorf("the search has left the locks %v: %v", locks, err)
	}
}

func TestAFailedRemovalIsRepeatedAndARangeWithoutGarbageIsNotWoken(t *testing.T) {
	r, config := newOneRange(t)
	for _, startTS := range []uint64{10, 20} {
		r.write(&kvrpcpb.CommitRequest{
			Keys: r.lock(startTS, "k", 3), StartVersion: startTS, CommitVersion: startTS + 1,
		})
	}
	c := &removal{Config: config, cleared: new(clearedPoint)}
	c.known = inherit(nil, []Replica{{Route: new(kvrpcpb.Context)}})
	r.isReadOnly = true
	c.pass(t.Context(), 30)
	r.isReadOnly = false
	c.pass(t.Context(), 40)
	if r.state.Horizon != 40 {
		t.Error("the garbage that a failure had left was never removed")
	}
	r.proposals = 0
	c.pass(t.Context(), 50)
	if r.proposals > 0 {
		t.Error("a range without garbage was woken")
	}
}

func TestProgressOutlastsASplitButNotAMerge(t *testing.T) {
	span := func(start, end string) Replica { return Replica{nil, []byte(start), []byte(end)} }
	known := []progress{{span("b", "f"), 7}, {span("f", "h"), 5}, {span("p", ""), 9}}
	for _, want := range []progress{
		{span("b", "d"), 7}, {span("d", "f"), 7}, {span("q", ""), 9},
		{span("", "b"), 0}, {span("b", "h"), 0}, {span("h", "p"), 0}, {span("f", ""), 0},
	} {
		if got := inherit(known, []Replica{want.Replica})[0]; got.collectedAt != want.collectedAt {
			t.Errorf("%q to %q counts as collected at %d", got.Start, got.End, got.collectedAt)
		}
	}
}

// The new generation asks for the same safe point, in its answer to any one of the reports.
func TestASearchBeginsAgainInANewGeneration(t *testing.T) {
	const ranges = 3
	for reportsBefore := 1; reportsBefore <= ranges; reportsBefore++ {
		_, config := newOneRange(t)
		var now time.Duration
		config.Now = func() time.Duration { return now }
		read := config.Read
		config.Read = func(
			ctx context.Context, route kvapi.Route, use func(pebble.Reader, mvcc.Range) error,
		) error {
			now += locksearch.Interval
			return read(ctx, route, use)
		}
		config.Replicas = func(context.Context) (led []Replica, _ error) {
			for id := range uint64(ranges) {
				route := &kvrpcpb.Context{RegionId: id + 1, RegionEpoch: new(metapb.RegionEpoch)}
				led = append(led, Replica{Route: route})
			}
			return led, nil
		}
		var reports, clearAfterwards int
		config.Report = func(
			_ context.Context, report protocol.LockReport,
		) (*pdpb.GetGCSafePointResponse, error) {
			reports++
			fence := leadership.Fence{Generation: 1, Term: 1}
			if reports > reportsBefore {
				fence.Generation = 2
			}
			if report.Generation == 2 {
				clearAfterwards += len(report.Clear)
			}
			answer := &pdpb.GetGCSafePointResponse{Header: new(pdpb.ResponseHeader)}
			protocol.SetFence(answer.Header, fence)
			protocol.SetClearance(answer, protocol.Clearance{Searching: safePoint})
			return answer, nil
		}
		c := &lockSearch{Config: config, cleared: new(clearedPoint)}
		labtest.Must(t, errors.Join(c.pass(t.Context()), c.pass(t.Context())))
		if clearAfterwards != ranges {
			t.Errorf("the new generation was told of %d ranges", clearAfterwards)
		}
	}
}

// The second of three ranges has so many old locks that it takes many reports' time.
func TestALongSearchOfOneRangeHoldsUpNoReport(t *testing.T) {
	r, config := newOneRange(t)
	r.lock(safePoint-10, "m", 8*locksPerRead)
	r.outcome = &mvcc.Outcome{IsDecided: true}
	var now time.Duration
	config.Now = func() time.Duration { return now }
	config.CheckCurrent = func(ctx context.Context) error { // The search of the whole disk hangs.
		select {
		case <-ctx.Done():
			// The test has done without it.
		case <-time.After(10 * time.Minute):
			t.Error("the reports have waited for the search of the whole disk")
		}
		return errDown
	}
	config.Read = func(
		_ context.Context, route kvapi.Route, use func(pebble.Reader, mvcc.Range) error,
	) error {
		if route.RegionId != 2 {
			return use(r.db, mvcc.Range{End: keycodec.Encode([]byte("a"))})
		}
		now += locksearch.Interval / 2
		return use(r.db, r.state)
	}
	config.Replicas = func(context.Context) (led []Replica, _ error) {
		for i := range byte(3) {
			route := &kvrpcpb.Context{RegionId: uint64(i + 1), RegionEpoch: new(metapb.RegionEpoch)}
			led = append(led, Replica{Route: route, Start: []byte{i}})
		}
		return led, nil
	}
	var clear int
	var named protocol.OldLock
	config.Report = func(
		_ context.Context, report protocol.LockReport,
	) (*pdpb.GetGCSafePointResponse, error) {
		clear += len(report.Clear)
		named = report.Oldest
		answer := &pdpb.GetGCSafePointResponse{Header: new(pdpb.ResponseHeader)}
		protocol.SetFence(answer.Header, leadership.Fence{Generation: 1, Term: 1})
		protocol.SetClearance(answer, protocol.Clearance{Searching: safePoint, Resolves: true})
		return answer, nil
	}
	c := &lockSearch{Config: config, cleared: new(clearedPoint)}
	labtest.Must(t, c.pass(t.Context()))
	if clear != 2 || named.Range != 2 || now > 2*locksearch.Interval {
		t.Fatalf("after %v, %d ranges are clear, and the lock %+v is named", now, clear, named)
	}
	for c.hasMore {
		labtest.Must(t, c.pass(t.Context()))
	}
	if clear != 3 || named.Range != 0 {
		t.Errorf("in the end %d ranges are clear, and the lock %+v is named", clear, named)
	}
}

func TestManyExpiredLocksAboveTheSafePointHoldUpNoSearch(t *testing.T) {
	r, config := newOneRange(t)
	r.lock(safePoint-10, "m", 8*locksPerRead)
	r.outcome = &mvcc.Outcome{IsDecided: true}
	r.proposals = 0
	config.Now = func() time.Duration { return time.Duration(r.proposals) * locksearch.Interval }
	// The node may resolve them, but the search is for an earlier safe point.
	c := &lockSearch{Config: config, search: search{Below: safePoint - 20, Resolves: true}}
	var s rangeSearch
	c.searchRange(t.Context(), &s, new(kvrpcpb.Context))
	if s.clear || !c.hasMore {
		t.Fatalf("the search has not broken off in %v", c.Now())
	}
	c.searchRange(t.Context(), &s, new(kvrpcpb.Context))
	if !s.clear {
		t.Error("the search still waits for locks that are not in its way")
	}
}

// a and b name each other. c names d, which names the true primary key.
func TestLocksThatNameEachOtherHoldUpNoSearch(t *testing.T) {
	r, config := newOneRange(t)
	for key, primary := range map[string]string{"a": "b", "b": "a", "c": "d", "d": elsewhere} {
		r.write(&kvrpcpb.PrewriteRequest{
			Mutations: []*kvrpcpb.Mutation{{Key: []byte(key)}}, PrimaryLock: []byte(primary),
			StartVersion: 10, LockTtl: 1 << 40,
		})
	}
	r.outcome = &mvcc.Outcome{IsDecided: true, CommitTS: 11}
	c := &lockSearch{Config: config, search: search{Below: safePoint, Resolves: true}}
	var s rangeSearch
	if lock := c.searchRange(t.Context(), &s, new(kvrpcpb.Context)); !s.clear {
		t.Fatalf("the search has stopped at %v", lock)
	}
	for key, want := range map[string]uint64{"a": 0, "b": 0, "c": 11, "d": 11} {
		if got, err := mvcc.OutcomeAt(r.db, r.state, []byte(key), 10); got.CommitTS != want {
			t.Errorf("%s has the outcome %+v (%v)", key, got, err)
		}
	}
}

func TestAJobYieldsToQueuesButNotToDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		var check time.Duration
		job := Config{
			Now: func() time.Duration { return time.Since(began) },
			Read: func(_ context.Context, _ kvapi.Route, use func(pebble.Reader, mvcc.Range) error,
			) error {
				time.Sleep(check)
				return use(nil, mvcc.Range{})
			},
		}.yielding()
		restAfter := func(reads int, took time.Duration) (rest time.Duration) {
			check = took
			for range reads {
				askedAt := time.Now()
				_ = job.Read(t.Context(), nil, func(pebble.Reader, mvcc.Range) error { return nil })
				rest = time.Since(askedAt) - took
			}
			return rest
		}
		if rest := restAfter(3, 5*time.Millisecond); rest != 0 {
			t.Errorf("it rests for %v after a check of the usual length", rest)
		}
		if rest := restAfter(1, 30*time.Millisecond); rest < 100*time.Millisecond {
			t.Errorf("it rests for only %v after a slow check", rest)
		}
		if rest := restAfter(4*fastestMemory, 30*time.Millisecond); rest != 0 {
			t.Errorf("it still rests for %v, though its peers have long been that far", rest)
		}
	})
}
