package safety

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/rawkv"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// stockConns is how many connections client-go has to each node. It uses them in turn.
const stockConns = 4

// warmRawClient returns a client that has the route to "x", and has read it so many times. With no
// reads it has only swapped, which opens no lasting stream.
func (s *storage) warmRawClient(reads int, options ...rawkv.ClientOpt) *rawkv.Client {
	stock.Hush()
	client, err := rawkv.NewClientWithOpts(s.t.Context(), s.Addrs(), options...)
	s.must(err)
	s.t.Cleanup(func() { client.Close() })
	client.SetAtomicForCAS(true)
	labtest.Await(s.t, func() error {
		_, _, err := client.CompareAndSwap(s.t.Context(), []byte("x"), []byte("no"), []byte("no"))
		return err
	})
	for range reads {
		labtest.Await(s.t, func() error {
			_, err := client.Get(s.t.Context(), []byte("x"))
			return err
		})
	}
	return client
}

// losingCoordinator has a client's calls to the coordinator fail once isCut is set.
func losingCoordinator(isCut *atomic.Bool) rawkv.ClientOpt {
	return rawkv.WithPDOptions(opt.WithGRPCDialOptions(grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if isCut.Load() {
			return status.Error(codes.Unavailable, "the client is cut off")
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})))
}

// All three nodes of a range are suspended with their clocks, and wake after it was rebuilt. The
// clients are cut off with them and have been idle, so they still have the old route. One with
// fewer streams than connections also keeps some of its old connections. An error passes this test.
func TestARangeThatWasSuspendedWholeAnswersNoStockClient(t *testing.T) {
	s := startWithoutASpare(t)
	uses := map[string]func(context.Context, *rawkv.Client, []byte) (wrote bool, _ error){
		"put": func(ctx context.Context, c *rawkv.Client, key []byte) (bool, error) {
			return true, c.Put(ctx, key, []byte("late"))
		},
		"swap": func(ctx context.Context, c *rawkv.Client, key []byte) (bool, error) {
			_, swapped, err := c.CompareAndSwap(ctx, key, nil, []byte("late"))
			return swapped, err
		},
		"get": func(ctx context.Context, c *rawkv.Client, key []byte) (bool, error) {
			got, err := c.Get(ctx, []byte("x"))
			if err == nil && string(got) != "rebuilt" {
				t.Errorf("stale read: %s finds x=%q after the rebuilt range wrote it", key, got)
			}
			return false, err
		},
	}
	var lateUses []func()
	var written sync.Map
	var isCut atomic.Bool
	for name, use := range uses {
		for _, reads := range []int{0, 1, stockConns} {
			client := s.warmRawClient(reads, losingCoordinator(&isCut))
			key := fmt.Sprintf("%s after %d reads", name, reads)
			lateUses = append(lateUses, func() {
				ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
				defer cancel()
				if wrote, err := use(ctx, client, []byte(key)); wrote && err == nil {
					written.Store(key, true)
				}
			})
		}
	}
	lost, cached := s.cutOffAndReplace()
	isCut.Store(true)
	for _, n := range lost {
		n.Freeze()
		n.Host.StopClocks()
	}
	s.mustRun(s.recoverArgs(lost, "--yes", "--accept-total-loss")...)
	s.write("x", "", "rebuilt")
	for _, n := range lost {
		n.Host.StartClocks()
		n.Thaw()
	}
	time.Sleep(4 * time.Second) // The clients reconnect within 3.6 s.
	t.Logf("the old range serves other clients: %v", s.writesAlong(cached))

	var using sync.WaitGroup
	for _, use := range lateUses {
		using.Go(use)
	}
	using.Wait()
	for key := range written.Range {
		labtest.Await(t, func() error {
			got, err := s.read(key.(string))
			if err == nil && got != "late" {
				t.Errorf("lost write: %q was acknowledged, and the rebuilt range lacks it", key)
			}
			return err
		})
	}
}

// The member hangs for longer than any failover takes. A client whose streams are older goes on,
// and so does one that has only one such stream. One that has none waits, and gets no error, even
// for a write that it has made before and that could not be retried.
func TestStockClientsServeOrWaitThroughAnOutage(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "old")
	s.mustRun("pause")
	s.awaitQuiescence()
	ctx := labtest.Context(t)
	waiting := s.warmRawClient(0)
	swapAgain := func() error {
		_, _, err := waiting.CompareAndSwap(ctx, []byte("x"), []byte("old"), []byte("old"))
		return err
	}
	s.must(swapAgain())
	older := []*rawkv.Client{s.warmRawClient(stockConns), s.warmRawClient(1)}

	s.Members[0].Freeze()
	waited := make(chan error, 1)
	go func() { waited <- swapAgain() }()
	time.Sleep(5 * time.Second)
	for i, client := range older {
		for j := range stockConns {
			key := fmt.Appendf(nil, "put %d of client %d", j, i)
			s.must(client.Put(ctx, key, key))
			got, err := client.Get(ctx, key)
			if err != nil || string(got) != string(key) {
				t.Fatalf("%s reads as %q in the outage: %v", key, got, err)
			}
		}
	}
	s.Members[0].Thaw()
	if err := <-waited; err != nil {
		t.Errorf("a client without a stream did not wait for the coordinator: %v", err)
	}
}
