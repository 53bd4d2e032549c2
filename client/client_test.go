package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "meridian-client")
	binary := filepath.Join(dir, "meridian")
	if err == nil {
		err = labtest.Build(binary)
	}
	var c *cluster.Cluster
	if err == nil {
		c, err = cluster.Start(context.Background(), cluster.Config{Dir: dir, Binary: binary})
	}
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

// Each client knows one address, and that process is among those that fail.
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
			c, count := dial(t, []string{node.Addr}, options...), new(atomic.Int64)
			counts = append(counts, count)
			labtest.Await(t, func() error { return client.KnowsDoors(c) })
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
		for _, pick := range []func() *cluster.Node{func() *cluster.Node { return labtest.Leader(t, group) }, func() *cluster.Node { return group.Relays[0] }} {
			node := pick()
			fault(node)
			allServed()
			labtest.Must(t, node.Revive())
			labtest.Must(t, group.Settle(ctx))
		}
	}
}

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
	done := make(transfers, 1)
	labtest.Must(t, c.Request(done, 1))
	labtest.Must(t, group.Members[0].Start())
	if got := <-done; got != "transfer 1 can commit: true" {
		t.Fatal(got)
	}
	c.Close()
	if _, err := c.Timestamp(t.Context()); !errors.Is(err, client.ErrClosed) {
		t.Fatalf("after Close: %v", err)
	}
}

// A false door answers the nth question with answers[n], and before that repeats its previous answer.
func TestNeitherAnOldTimestampNorAReplayedAnswerIsTaken(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	labtest.Must(t, err)
	defer listener.Close()
	answers := []uint64{100, 100, 101}
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		io.ReadFull(conn, make([]byte, len(fastlane.Magic)))
		session, _, err := fastlane.Accept(conn)
		session.Welcome(1)
		var previous fastlane.Frame
		for f := previous; err == nil; f, err = session.Read() {
			if f.Kind == fastlane.Ask {
				session.Send(fastlane.Frame{Kind: fastlane.Answer, Serial: previous.Serial, Body: binary.LittleEndian.AppendUint64(nil, 999)})
				previous = fastlane.Frame{Kind: fastlane.Answer, Serial: f.Serial, Body: binary.LittleEndian.AppendUint64(nil, answers[0])}
				answers = answers[min(1, len(answers)-1):]
				session.Send(previous)
			}
		}
	}()
	defer client.NeverRetry()()
	c := dial(t, []string{listener.Addr().String()}, client.WithoutDatagrams())
	for _, want := range []struct {
		ts  client.Timestamp
		err error
	}{{100, nil}, {0, client.ErrWentBack}, {101, nil}} {
		if ts, err := c.Timestamp(labtest.Context(t)); ts != want.ts || !errors.Is(err, want.err) {
			t.Fatalf("got %d and %v, want %v", ts, err, want)
		}
	}
}
