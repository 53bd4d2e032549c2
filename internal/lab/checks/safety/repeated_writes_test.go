package safety

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/layout"
)

// In these scenes a request is sent again, or arrives late. A raw write then undid later writes, or
// was answered wrongly. A write of the transaction client must do neither.

var errLinkBroke = status.Error(codes.Unavailable, "the connection broke")

// writesOfX has each kind of write, for a key x that holds 0.
var writesOfX = map[string]func(context.Context, *txn.DB) error{
	"Put":    func(ctx context.Context, db *txn.DB) error { return db.Put(ctx, keyX, []byte("1")) },
	"Delete": func(ctx context.Context, db *txn.DB) error { return db.Delete(ctx, keyX) },
	"CompareAndSwap": func(ctx context.Context, db *txn.DB) error {
		found, swapped, err := db.CompareAndSwap(ctx, keyX, []byte("0"), []byte("1"))
		if err == nil && !swapped {
			return fmt.Errorf("%w: it found %q", errNotSwapped, found)
		}
		return err
	},
	"DeleteSpan": func(ctx context.Context, db *txn.DB) error {
		_, err := db.DeleteSpan(ctx, keyX, []byte("y"))
		return err
	},
}

var (
	keyX          = []byte("x")
	errNotSwapped = errors.New("the swap was reported as not swapped")
)

func isCommit(method string) bool { return strings.HasSuffix(method, "/KvCommit") }

func (s *storage) mustRead(db *txn.DB, key []byte) string {
	s.t.Helper()
	value, err := db.Get(labtest.Context(s.t), key)
	s.must(err)
	return string(value)
}

// A write is committed, but its leader is killed before the answer arrives. Another client writes
// the key, and only then does the first find its connection broken, and send the commit again.
func TestAWriteIsNotAppliedTwiceWhenItsLeaderIsKilled(t *testing.T) {
	t.Parallel()
	for name, write := range writesOfX {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
			s.write("x", "", "0")
			other := labtest.DB(t, s.Cluster)
			answered := make(chan string, 1)
			overwritten, resume := context.WithCancel(t.Context())
			defer resume()
			var hasLost atomic.Bool
			db := labtest.DB(t, s.Cluster, txn.WithInterceptor(func(
				ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
				call grpc.UnaryInvoker, options ...grpc.CallOption,
			) error {
				err := call(ctx, method, request, reply, conn, options...)
				if err != nil || !isCommit(method) || reply.(regionReply).GetRegionError() != nil ||
					hasLost.Swap(true) {
					return err
				}
				answered <- conn.Target()
				<-overwritten.Done()
				return errLinkBroke
			}))
			ended := make(chan error, 1)
			go func() { ended <- write(t.Context(), db) }()
			select {
			case target := <-answered:
				isTarget := func(n *cluster.Node) bool { return strings.HasSuffix(target, n.Addr) }
				s.Stores[slices.IndexFunc(s.Stores, isTarget)].Kill()
			case err := <-ended:
				t.Fatalf("the write ended before any node answered: %v", err)
			}
			first := s.mustRead(other, keyX)
			labtest.Await(t, func() error { return other.Put(t.Context(), keyX, []byte("later")) })
			resume()
			if err := <-ended; err != nil && !errors.Is(err, txn.ErrUndetermined) {
				t.Errorf("a write that was committed is said to have failed: %v", err)
			}
			if last := s.mustRead(other, keyX); first == "0" || last != "later" {
				t.Errorf("x held %q, was overwritten, and holds %q", first, last)
			}
		})
	}
}

// A write's commit is held up on its way, and its caller gives up. It reads the key, and later
// another client writes it. After each of those, all the requests of the write arrive once more.
func TestALateWriteUndoesNothingAfterItsKeyWasRead(t *testing.T) {
	t.Parallel()
	for name, write := range writesOfX {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Members: 1, Stores: 1, Ranges: 1})
			s.write("x", "", "0")
			ctx, giveUp := context.WithCancel(labtest.Context(t))
			defer giveUp()
			var mu sync.Mutex
			var sent []func() error
			db := labtest.DB(t, s.Cluster, txn.WithInterceptor(func(
				ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
				call grpc.UnaryInvoker, options ...grpc.CallOption,
			) error {
				mu.Lock()
				sent = append(sent, func() error {
					late := reflect.New(reflect.TypeOf(reply).Elem()).Interface()
					return call(labtest.Context(t), method, request, late, conn)
				})
				mu.Unlock()
				if isCommit(method) {
					giveUp()
					return errLinkBroke
				}
				return call(ctx, method, request, reply, conn, options...)
			}))
			if err := write(ctx, db); !errors.Is(err, txn.ErrUndetermined) {
				t.Fatalf("the write ended with %v", err)
			}
			other := labtest.DB(t, s.Cluster)
			mustStay := func(want string) {
				mu.Lock()
				defer mu.Unlock()
				for _, deliver := range sent {
					labtest.Await(t, deliver)
				}
				if got := s.mustRead(other, keyX); got != want {
					t.Fatalf("x held %q, and after the late requests it holds %q", want, got)
				}
			}
			mustStay(s.mustRead(other, keyX))
			for _, value := range []string{"later", "0"} {
				s.must(other.Put(labtest.Context(t), keyX, []byte(value)))
				mustStay(value)
			}
		})
	}
}

// One node is dead, and the coordinator pauses for 3 s just as the commit is sent. So the range's
// leader may apply the commit, and then fail to show that it has not been given up.
func TestASwapThatTookEffectIsNotReportedAsRefused(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"control": 0, "a pause": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
			s.write("x", "", "0")
			_, _, followers := s.leaderOf("x")
			followers[0].Kill()
			s.write("x", "0", "0")
			pauseOnce := sync.OnceFunc(func() {
				s.Members[0].Freeze()
				time.Sleep(100 * time.Millisecond)
				time.AfterFunc(pause, s.Members[0].Thaw)
			})
			db := labtest.DB(t, s.Cluster, txn.WithInterceptor(func(
				ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
				call grpc.UnaryInvoker, options ...grpc.CallOption,
			) error {
				if isCommit(method) {
					pauseOnce()
				}
				return call(ctx, method, request, reply, conn, options...)
			}))
			err := writesOfX["CompareAndSwap"](labtest.Context(t), db)
			if err != nil && !errors.Is(err, txn.ErrUndetermined) {
				t.Errorf("the only client swapped x from 0 to 1, and was told: %v", err)
			}
			if got := s.mustRead(db, keyX); err == nil && got != "1" {
				t.Errorf("x holds %q", got)
			}
		})
	}
}

// Killing a node may cost time, but never a right answer. Each key here has one writer, so a swap
// from the value that it has just read can only succeed, or end in an error.
//
//suite:real P4. Its callers run flat out, which is real load.
func TestASwapIsNotAnsweredWronglyWhenItsLeaderIsKilled(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "0")
	db := labtest.DB(t, s.Cluster)
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var swaps atomic.Int64
	for w := range 16 {
		writers.Go(func() {
			key := fmt.Appendf(nil, "counter%d", w)
			for n := 1; ctx.Err() == nil; n++ {
				was, err := db.Get(ctx, key)
				if err != nil {
					continue
				}
				found, swapped, err := db.CompareAndSwap(ctx, key, was, fmt.Append(nil, n))
				if err == nil && !swapped {
					t.Errorf("%s was to be swapped from %s to %d, and its only writer was told "+
						"that it holds %s", key, was, n, found)
					return
				}
				if swapped {
					swaps.Add(1)
				}
			}
		})
	}
	time.Sleep(3 * time.Second)
	if t.Failed() {
		t.Fatal("control: that was before any fault")
	}
	for i := 0; i < 10 && !t.Failed(); i++ {
		leader, _, _ := s.leaderOf("x")
		leader.Kill()
		time.Sleep(2 * time.Second)
		labtest.Must(t, leader.Start())
		time.Sleep(2 * time.Second)
	}
	if swaps.Load() == 0 {
		t.Error("no swap has succeeded")
	}
}

// The context ends before the first call to a node, then after it, then after the second, and so
// on, until the deletion has no call left to make.
func TestADeletionOfASpanThatSucceedsHasDeletedItsKeys(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 1, Ranges: 1})
	s.write("x", "", "0")
	other := labtest.DB(t, s.Cluster)
	var callsLeft atomic.Int64
	var cancel atomic.Pointer[context.CancelFunc]
	db := labtest.DB(t, s.Cluster, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		call grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := call(ctx, method, request, reply, conn, options...)
		if callsLeft.Add(-1) == 0 {
			(*cancel.Load())()
		}
		return err
	}))
	for calls := range int64(20) {
		s.must(other.Put(labtest.Context(t), keyX, []byte("0")))
		ctx, end := context.WithCancel(labtest.Context(t))
		cancel.Store(&end)
		callsLeft.Store(calls)
		if calls == 0 {
			end()
		}
		err := writesOfX["DeleteSpan"](ctx, db)
		end()
		if err != nil {
			continue
		}
		if got := s.mustRead(other, keyX); got != "" {
			t.Fatalf("the deletion has succeeded after %d calls, and x holds %q", calls, got)
		}
		return
	}
	t.Error("no deletion has succeeded")
}

func TestADeletionOfASpanCanBeRepeatedAfterItsLeadersHaveMoved(t *testing.T) {
	const ranges = 6
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: ranges})
	db := labtest.DB(t, s.Cluster)
	for range 2 {
		for i := range ranges {
			key := append(layout.Key(i), "/x"...)
			labtest.Await(t, func() error { return db.Put(t.Context(), key, key) })
			_, route, peers := s.leaderOf(string(key))
			s.mustRun("range", "transfer", fmt.Sprint(route.region.Id),
				"--to", fmt.Sprint(s.nodeID(peers[0])))
		}
		count, err := db.DeleteSpan(labtest.Context(t), nil, nil)
		if count != ranges || err != nil {
			t.Fatalf("%d keys of %d were deleted: %v", count, ranges, err)
		}
	}
}
