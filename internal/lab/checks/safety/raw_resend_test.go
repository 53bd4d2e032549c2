package safety

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/rawkv"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// With one storage node dead, a write is applied and then waits for the coordinator's word (the ban
// check). If that takes over 2 s, the outcome is unknown. The stock client must not be made to
// repeat the swap, which would meet its own value and be reported as not swapped.
func TestASwapThatWasAppliedIsNotReportedAsRefused(t *testing.T) {
	for _, outage := range []time.Duration{0, 4 * time.Second} { // The first is the control.
		t.Run(fmt.Sprint("outage=", outage), func(t *testing.T) {
			stock.Hush()
			c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 1})
			ctx := labtest.Context(t)
			raw, err := rawkv.NewClientWithOpts(ctx, c.Addrs())
			labtest.Must(t, err)
			defer raw.Close()
			raw.SetAtomicForCAS(true)
			key := []byte("balance")
			put := func() error { return raw.Put(ctx, key, []byte("100")) }
			labtest.Await(t, put)
			c.Stores[2].Kill()
			time.Sleep(time.Second)
			labtest.Await(t, put)

			for _, n := range c.Members {
				n.Freeze()
				time.AfterFunc(outage, n.Thaw)
			}
			// The usual loop of the only client: pay 10 once, and try again if told "not swapped".
			for balance := 100; ; {
				previous, swapped, err := raw.CompareAndSwap(ctx, key,
					fmt.Append(nil, balance), fmt.Append(nil, balance-10))
				t.Logf("swapping %d for %d: previous %s, swapped %v, error %v",
					balance, balance-10, previous, swapped, err)
				if swapped || err != nil { // An error says that the outcome is unknown.
					break
				}
				fmt.Sscan(string(previous), &balance)
			}
			var balance []byte
			labtest.Await(t, func() (err error) {
				balance, err = raw.Get(ctx, key)
				return err
			})
			if string(balance) != "90" && string(balance) != "100" {
				t.Fatalf("one payment of 10 left %s of 100: a swap that had been applied "+
					"was reported as not swapped, with no error", balance)
			}
		})
	}
}

// One node is dead, and the coordinator pauses for 3 s. The range's leader applies the swap, and
// fails its ban check. An error passes this test.
func TestARawSwapThatTookEffectIsNotReportedAsRefused(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"control": 0, "a pause": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
			s.write("x", "", "0")
			stock.Hush()
			client, err := rawkv.NewClientWithOpts(t.Context(), s.Addrs())
			s.must(err)
			defer client.Close()
			client.SetAtomicForCAS(true)
			_, _, followers := s.leaderOf("x")
			followers[0].Kill()
			labtest.Await(t, func() error {
				got, err := client.Get(t.Context(), []byte("x"))
				if err != nil || string(got) != "0" {
					return fmt.Errorf("x reads %q: %v", got, err)
				}
				return nil
			})

			s.Members[0].Freeze()
			time.Sleep(100 * time.Millisecond)
			defer time.AfterFunc(pause, s.Members[0].Thaw).Stop()
			found, swapped, err := client.CompareAndSwap(labtest.Context(t),
				[]byte("x"), []byte("0"), []byte("1"))
			if err == nil && !swapped {
				t.Errorf("wrong answer: the only client swapped x from 0 to 1, and was told that "+
					"nothing was swapped because x held %q", found)
			}
		})
	}
}

// Killing a node may cost time, but never a right answer. Each key here has one writer, so a swap
// from the value that it has just read can only succeed, or end in an error.
func TestARawSwapIsNotAnsweredWronglyWhenItsLeaderIsKilled(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
	s.write("x", "", "0")
	raw, err := rawkv.NewClientWithOpts(context.Background(), s.Addrs())
	s.must(err)
	defer raw.Close()
	raw.SetAtomicForCAS(true)

	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for w := range 16 {
		writers.Go(func() {
			key := fmt.Appendf(nil, "counter%d", w)
			for n := 1; ctx.Err() == nil; n++ {
				was, err := raw.Get(ctx, key)
				if err != nil {
					continue
				}
				next := fmt.Append(nil, n)
				found, swapped, err := raw.CompareAndSwap(ctx, key, was, next)
				if err == nil && !swapped && string(found) == string(next) {
					t.Errorf("%s was swapped from %s to %s, but its only writer was told "+
						"that nothing was swapped", key, was, next)
					return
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
}

// losingStream breaks once, in place of the first answer that arrives after lose has been set.
type losingStream struct {
	grpc.ClientStream
	target string
	lose   *atomic.Pointer[func(target string)]
}

func (s losingStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if err != nil {
		return err
	}
	if meanwhile := s.lose.Swap(nil); meanwhile != nil {
		(*meanwhile)(s.target)
		return status.Error(codes.Unavailable, "the connection broke")
	}
	return nil
}

// A write is applied, but its leader is killed before the answer arrives. Another client writes the
// key, and only then does the stock client find its connection broken, and send the write again.
func TestARawPutIsNotAppliedTwiceWhenItsLeaderIsKilled(t *testing.T) {
	t.Parallel()
	key := []byte("x")
	keys := [][]byte{key}
	for name, write := range map[string]func(context.Context, *rawkv.Client) error{
		"Put":    func(ctx context.Context, c *rawkv.Client) error { return c.Put(ctx, key, key) },
		"Delete": func(ctx context.Context, c *rawkv.Client) error { return c.Delete(ctx, key) },
		"BatchPut": func(ctx context.Context, c *rawkv.Client) error {
			return c.BatchPut(ctx, keys, keys)
		},
		"BatchDelete": func(ctx context.Context, c *rawkv.Client) error {
			return c.BatchDelete(ctx, keys)
		},
		"DeleteRange": func(ctx context.Context, c *rawkv.Client) error {
			return c.DeleteRange(ctx, key, []byte("y"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1})
			s.write("x", "", "0")
			var lose atomic.Pointer[func(string)]
			stock.Hush()
			client, err := rawkv.NewClientWithOpts(t.Context(), s.Addrs(),
				rawkv.WithGRPCDialOptions(grpc.WithChainStreamInterceptor(func(
					ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn,
					method string, open grpc.Streamer, options ...grpc.CallOption,
				) (grpc.ClientStream, error) {
					stream, err := open(ctx, desc, conn, method, options...)
					return losingStream{stream, conn.Target(), &lose}, err
				})))
			s.must(err)
			defer client.Close()

			answered := make(chan string, 1)
			overwritten, resume := context.WithCancel(t.Context())
			defer resume()
			hold := func(target string) {
				answered <- target
				<-overwritten.Done()
			}
			lose.Store(&hold)
			ended := make(chan error, 1)
			go func() { ended <- write(t.Context(), client) }()
			select {
			case target := <-answered:
				isTarget := func(n *cluster.Node) bool { return strings.HasSuffix(target, n.Addr) }
				s.Stores[slices.IndexFunc(s.Stores, isTarget)].Kill()
			case err := <-ended:
				t.Fatalf("the write ended before any node answered: %v", err)
			}
			var first string
			labtest.Await(t, func() (err error) {
				first, err = s.read("x")
				return err
			})
			s.write("x", first, "later")
			resume()
			t.Log("the write's error:", <-ended)

			var last string
			labtest.Await(t, func() (err error) {
				last, err = s.read("x")
				return err
			})
			// The lost answer may have been a refusal. Then the second copy is the first to apply.
			if first != "0" && last != "later" {
				t.Errorf("x held %q, was overwritten, and holds %q again", first, last)
			}
		})
	}
}
