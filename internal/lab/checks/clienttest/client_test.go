package clienttest

import (
	"context"
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// members are those of a cluster that the tests share, and must not harm.
var members []string

func TestMain(m *testing.M) {
	programs, err := labtest.Programs()
	if err != nil {
		log.Fatal(err)
	}
	dir, err := os.MkdirTemp("", "meridian-client")
	if err != nil {
		log.Fatal(err)
	}
	binary := filepath.Join(programs, "meridian-lab")
	c, err := cluster.Start(context.Background(), cluster.Config{Dir: dir, Binary: binary})
	if err != nil {
		log.Fatal(err)
	}
	members = c.Addrs()
	defer os.RemoveAll(dir)
	defer c.Close()
	m.Run()
}

func dial(t *testing.T, addrs []string, options ...client.Option) *client.Client {
	c, err := client.Dial(labtest.Context(t), addrs, options...)
	labtest.Must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// knowsFrontends fails until the client has a spare frontend.
func knowsFrontends(c *client.Client) error {
	if c.Stats().Sessions < 2 {
		return errors.New("the client knows only one frontend")
	}
	return nil
}

// failures receives the error, or nil, of each call to Request.
type failures chan error

func (f failures) Receive(tag uint64, _ client.Timestamp, err error) {
	if tag != 1 {
		err = errors.New("the tag has changed")
	}
	f <- err
}

func TestTheExamplesRunAgainstARealCluster(t *testing.T) {
	root, err := labtest.Root()
	labtest.Must(t, err)
	cmd := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-v", "-run=^Example", ".")
	cmd.Dir = filepath.Join(root, "client")
	cmd.Env = append(os.Environ(), "MERIDIAN_EXAMPLE_MEMBERS="+strings.Join(members, ","))
	output, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(output), "--- PASS: Example") {
		t.Fatalf("%v\n%s", err, output)
	}
}

// Each client knows one address, and that process is among those that fail.
//
//suite:real P8 keeps a scene on real processes.
func TestClientsRideThroughEveryLossWithoutAnError(t *testing.T) {
	group := labtest.Start(t, cluster.Config{Relays: 1})
	ctx, stop := context.WithCancel(labtest.Context(t))
	var highest atomic.Uint64
	var counts []*atomic.Int64
	var gateways sync.WaitGroup
	defer gateways.Wait()
	defer stop()
	for _, node := range group.Nodes() {
		for _, options := range [][]client.Option{nil, {client.WithoutDatagrams()}} {
			c := dial(t, []string{node.Addr}, options...)
			count := new(atomic.Int64)
			counts = append(counts, count)
			labtest.Await(t, func() error { return knowsFrontends(c) })
			for range 3 {
				gateways.Go(func() {
					for ctx.Err() == nil {
						floor := highest.Load()
						ts, err := c.Timestamp(ctx)
						if ctx.Err() == nil && (err != nil || uint64(ts) <= floor) {
							t.Errorf("got %d after %d: %v", ts, floor, err)
							stop()
						}
						highest.CompareAndSwap(floor, max(floor, uint64(ts)))
						count.Add(1)
						time.Sleep(time.Millisecond)
					}
				})
			}
		}
	}
	allServed := func() {
		for _, count := range counts {
			goal := count.Load() + 10
			labtest.Await(t, func() error {
				if count.Load() < goal && !t.Failed() {
					return errors.New("a client gets no timestamps")
				}
				return nil
			})
		}
	}
	for _, fault := range []func(*cluster.Node){(*cluster.Node).Kill, (*cluster.Node).Freeze} {
		for _, pick := range []func() *cluster.Node{
			func() *cluster.Node { return labtest.Leader(t, group) },
			func() *cluster.Node { return group.Relays[0] },
		} {
			node := pick()
			fault(node)
			allServed()
			labtest.Must(t, node.Revive())
			labtest.Must(t, group.Settle(ctx))
		}
	}
}

//suite:real P2 keeps a scene on real processes.
func TestARequestWaitsForAMajorityUntilItsContextEnds(t *testing.T) {
	group := labtest.Start(t, cluster.Config{})
	c := dial(t, group.Addrs())
	group.Members[0].Kill()
	group.Members[1].Kill()
	brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := c.Timestamp(brief); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("without a majority: %v", err)
	}
	done := make(failures, 1)
	labtest.Must(t, c.Request(done, 1))
	labtest.Must(t, group.Members[0].Start())
	labtest.Must(t, <-done)
	c.Close()
	if _, err := c.Timestamp(t.Context()); !errors.Is(err, client.ErrClosed) {
		t.Fatalf("after Close: %v", err)
	}
}

func TestAGatewaySeesItsWaitsItsRetriesAndItsFrontend(t *testing.T) {
	group := labtest.Start(t, cluster.Config{})
	observed := make(chan client.Observation, 1)
	c := dial(t, group.Addrs(), client.WithObserver(func(o client.Observation) { observed <- o }))
	labtest.Await(t, func() error { return knowsFrontends(c) })
	ask := func() client.Observation {
		_, err := c.Timestamp(labtest.Context(t))
		labtest.Must(t, err)
		return <-observed
	}
	if o := ask(); o.Requests != 1 || o.Wait <= 0 || !slices.Contains(group.Addrs(), o.Frontend) {
		t.Fatalf("the first answer was observed as %+v", o)
	}

	frozen := c.Stats().Frontend
	group.Members[slices.Index(group.Addrs(), frozen)].Freeze()
	retries := 0
	labtest.Await(t, func() error {
		o := ask()
		retries += o.Retries
		if o.Frontend == frozen || c.Stats().Frontend == frozen {
			return errors.New("the client still names the frozen frontend")
		}
		return nil
	})
	if stats := c.Stats(); stats.Retries < uint64(retries) || stats.Retries+stats.Races == 0 {
		t.Fatalf("%d retries were observed, and the totals are %+v", retries, stats)
	}
}

// With four relays or more, a gateway once kept no session with any member.
func TestAGatewayFallsBackOnTheMembersWhenAllRelaysAreCutOff(t *testing.T) {
	group := labtest.Start(t, cluster.Config{Relays: 4, Faulty: true})
	c := dial(t, []string{group.Relays[0].Addr})
	// This is long enough to settle on the relays, and to close any session that is not wanted.
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(time.Millisecond) {
		_, err := c.Timestamp(labtest.Context(t))
		labtest.Must(t, err)
	}
	cluster.Partition(group.Relays, group.Members)
	ctx := labtest.Context(t)
	for range 1000 {
		_, err := c.Timestamp(ctx)
		labtest.Must(t, err)
	}
}
