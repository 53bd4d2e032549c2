package kvapi_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/turn"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/standin"
)

// Two gateways each keep adding to a counter. A third adds to both, but between its reads and its
// commit it waits for one of the others to commit, for up to 300 ms. So it loses every conflict
// unless they are held back.
func TestASlowTransactionGetsItsTurn(t *testing.T) {
	ownLoop := func(db *txn.DB, ctx context.Context, change func(*txn.Txn) error) error {
		for {
			tx := must(db.Begin(ctx))
			if err := change(tx); err != nil {
				return err
			}
			if err := tx.Commit(ctx); !errors.Is(err, txn.ErrConflict) {
				return err
			}
		}
	}
	t.Run("Update", func(t *testing.T) { raceForCounters(t, (*txn.DB).Update) })
	t.Run("own loop", func(t *testing.T) { raceForCounters(t, ownLoop) })
}

func TestALargeTransactionGetsItsTurnAtItsLastKeys(t *testing.T) {
	raceForCounters(t, func(db *txn.DB, ctx context.Context, change func(*txn.Txn) error) error {
		return db.Update(ctx, func(tx *txn.Txn) error {
			for i := range turn.MaxKeys {
				tx.Put([]byte(strconv.Itoa(i)), []byte("idle"))
			}
			return change(tx)
		})
	})
}

func raceForCounters(t *testing.T, run func(*txn.DB, context.Context, func(*txn.Txn) error) error) {
	const maxTries = 30 // It takes three or four, unless a stall lets a place expire.
	cluster := standin.Start(t)
	cluster.SplitAt(keycodec.Encode([]byte("m")))
	ctx := labtest.Context(t)
	open := func(opts ...txn.Option) *txn.DB {
		db := must(txn.Open(ctx, cluster.Addrs, opts...))
		t.Cleanup(func() { db.Close() })
		return db
	}
	add := func(tx *txn.Txn, key string) error {
		value, err := tx.Get(ctx, []byte(key))
		count, _ := strconv.Atoi(string(value))
		tx.Put([]byte(key), []byte(strconv.Itoa(count+1)))
		return err
	}
	added := map[string]*atomic.Int64{"a": {}, "z": {}}
	committed := make(chan struct{})
	var isOver atomic.Bool
	var rivals sync.WaitGroup
	stopRivals := func() {
		isOver.Store(true)
		rivals.Wait()
	}
	defer stopRivals()
	for key := range added {
		db := open()
		rivals.Go(func() {
			for !isOver.Load() {
				ok(db.Update(ctx, func(tx *txn.Txn) error { return add(tx, key) }))
				added[key].Add(1)
				select {
				case committed <- struct{}{}:
				default: // The slow transaction is not waiting.
				}
			}
		})
	}
	<-committed
	var seniority atomic.Uint64
	slow := open(txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if prewrite, isPrewrite := request.(*kvrpcpb.PrewriteRequest); isPrewrite {
			seniority.Store(prewrite.Context.TaskId)
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}))
	var starts []uint64
	err := run(slow, ctx, func(tx *txn.Txn) error {
		starts = append(starts, uint64(tx.StartTS()))
		if len(starts) > maxTries {
			return errors.New("the slow transaction is starved")
		}
		err := errors.Join(add(tx, "a"), add(tx, "z"))
		for range len(added) + 1 { // Each rival's first commit may precede the snapshot.
			select {
			case <-committed:
			case <-time.After(300 * time.Millisecond):
				return err
			}
		}
		return err
	})
	stopRivals()
	labtest.Must(t, err)
	if len(starts) > 1 && seniority.Load() != starts[0] {
		t.Errorf("the last of the tries %v had the seniority %d", starts, seniority.Load())
	}
	for key, count := range added {
		want := strconv.FormatInt(count.Load()+1, 10)
		if got := must(slow.Get(ctx, []byte(key))); string(got) != want {
			t.Errorf("the counter %q is %s, and not %s", key, got, want)
		}
	}
}

// In each try, an outsider writes the key just after a place that was not renewed would expire.
//
//suite:long
func TestATurnLastsThroughASlowUpdate(t *testing.T) {
	ctx := t.Context()
	cluster := standin.Start(t)
	key := []byte("account")
	tries := 0
	labtest.Must(t, openDB(t, cluster).Update(ctx, func(slow *txn.Txn) error {
		tries++
		if tries > 6 {
			return errors.New("the slow transaction is starved")
		}
		if tries > 2 { // The first two have no turn.
			time.Sleep(turn.MaxLife + turn.MaxWait)
		}
		rival := must(openDB(t, cluster).Begin(ctx))
		rival.Put(key, nil)
		_ = rival.Commit(ctx) // It loses once the slow transaction has the key to itself.
		slow.Put(key, nil)
		return nil
	}))
}

// winsAtOnce makes one try at a key, as a junior that respects turns.
func winsAtOnce(t *testing.T, rival *txn.DB, key []byte) bool {
	tries := 0
	err := rival.Update(t.Context(), func(tx *txn.Txn) error {
		tries++
		if tries > 1 {
			return errors.New("it has lost")
		}
		tx.Put(key, nil)
		return nil
	})
	return err == nil
}

// almostOver always has a second left, so that no stall of the machine can end it.
type almostOver struct{ context.Context }

func (almostOver) Deadline() (time.Time, bool) { return time.Now().Add(time.Second), true }

// On an overloaded key, every turn would otherwise go to a transaction that expires in it.
func TestATransactionWithNoTimeForATurnTakesNone(t *testing.T) {
	t.Parallel()
	cluster := standin.Start(t)
	key := []byte("account")
	rival := openDB(t, cluster)
	late := must(txn.Open(t.Context(), cluster.Addrs, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		return invoke(context.WithoutCancel(ctx), method, request, reply, conn, options...)
	})))
	defer late.Close()
	tries := 0
	labtest.Must(t, late.Update(almostOver{t.Context()}, func(tx *txn.Txn) error {
		tries++
		tx.Put(key, nil)
		if tries == 2 {
			time.Sleep(2 * time.Second) // A turn for so slow a try would be renewed.
		}
		if tries <= 3 && !winsAtOnce(t, rival, key) {
			return errors.New("it has kept a rival from the key")
		}
		return nil
	}))
}

// A rival's prewrite waits for the slow transaction's place, and passes if that expires.
func TestATurnIsRenewedDuringALongCommit(t *testing.T) {
	t.Parallel()
	cluster := standin.Start(t)
	key := []byte("account")
	rival := openDB(t, cluster)
	slow := must(txn.Open(t.Context(), cluster.Addrs, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		_, isPrewrite := request.(*kvrpcpb.PrewriteRequest)
		if isPrewrite && winsAtOnce(t, rival, key) {
			time.Sleep(2 * time.Second)
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})))
	defer slow.Close()
	tries := 0
	labtest.Must(t, slow.Update(t.Context(), func(tx *txn.Txn) error {
		tries++
		if tries > 6 { // It takes three, unless the machine stalls.
			return errors.New("the slow transaction is starved")
		}
		tx.Put(key, nil)
		return nil
	}))
}

func TestEachPartOfATurnIsMissedWhenRemoved(t *testing.T) {
	for name, edit := range map[string]mutant.Edit{
		"prewrites jump the queue": {File: "internal/store/turns/service.go",
			Old: "if q.IsEmpty() {", New: "if true {"},
		"a retry has no seniority": {File: "client/txn/commit.go",
			Old: "header.TaskId = c.seniority"},
		"a loop's tries are unrelated": {File: "client/txn/losers.go",
			Old: "if l.count.Load() == 0 {", New: "if true {"},
	} {
		t.Run(name, func(t *testing.T) {
			mutant.Caught(t, "./internal/store/kvapi", "TestASlowTransactionGetsItsTurn",
				"is starved|had the seniority", edit)
		})
	}
}

// Each try has a deadline of its own, which says nothing about the time for the next.
func TestALoopWithADeadlineForEachTryGetsItsTurn(t *testing.T) {
	t.Parallel()
	cluster := standin.Start(t)
	key := []byte("account")
	rival := openDB(t, cluster)
	var seniority atomic.Uint64
	slow := must(txn.Open(t.Context(), cluster.Addrs, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if prewrite, isPrewrite := request.(*kvrpcpb.PrewriteRequest); isPrewrite {
			seniority.Store(prewrite.Context.TaskId)
		}
		return invoke(context.WithoutCancel(ctx), method, request, reply, conn, options...)
	})))
	defer slow.Close()
	var starts []uint64
	for try := range 3 {
		tx := must(slow.Begin(t.Context()))
		starts = append(starts, uint64(tx.StartTS()))
		tx.Put(key, nil)
		if try < 2 {
			time.Sleep(time.Second)
			labtest.Must(t, rival.Put(t.Context(), key, nil))
		}
		_ = tx.Commit(almostOver{t.Context()}) // The first two lose.
	}
	if seniority.Load() != starts[0] {
		t.Errorf("the last of the tries %v had the seniority %d", starts, seniority.Load())
	}
}
