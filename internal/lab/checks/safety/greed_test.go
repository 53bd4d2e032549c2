package safety

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

func guest(t *testing.T, c *cluster.Cluster, role trust.Role, name string) port.Dialer {
	dialer, err := c.DialerAs(trust.Caller{Role: role, Name: name})
	labtest.Must(t, err)
	return dialer
}

func guestPD(t *testing.T, dialer port.Dialer, n *cluster.Node) pdpb.PDClient {
	conn, err := dialer.GRPC(n.Addr, labtest.RepeatThroughElections)
	labtest.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	return pdpb.NewPDClient(conn)
}

func guestHeader(t *testing.T, c *cluster.Cluster) *pdpb.RequestHeader {
	status := labtest.Status(t, c, labtest.Leader(t, c))
	return &pdpb.RequestHeader{ClusterId: status.Cluster}
}

func guestGateway(t *testing.T, c *cluster.Cluster, name string) *client.Client {
	config := guest(t, c, trust.Gateway, name).Identity.ClientTLS(trust.Member)
	gateway, err := client.Dial(labtest.Context(t), c.Addrs(), client.WithTLS(config))
	labtest.Must(t, err)
	t.Cleanup(func() { gateway.Close() })
	return gateway
}

// medianWait makes 300 requests, 20 ms apart, and gives each 3 s.
func medianWait(t *testing.T, gateway *client.Client, when string) time.Duration {
	waits := make([]time.Duration, 300)
	var requests sync.WaitGroup
	for i := range waits {
		requests.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			began := time.Now()
			_, _ = gateway.Timestamp(ctx) // One that fails has waited for 3 s.
			waits[i] = time.Since(began)
		})
		time.Sleep(20 * time.Millisecond)
	}
	requests.Wait()
	slices.Sort(waits)
	t.Logf("%s: the honest gateway's p50 is %v, and its p99 %v", when, waits[150], waits[297])
	return waits[150]
}

func takeGreedily(ctx context.Context, pd pdpb.PDClient, request *pdpb.TsoRequest) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		stream, err := pd.Tso(ctx)
		for err == nil {
			err = stream.Send(request)
			if err == nil {
				_, err = stream.Recv()
			}
		}
	}
}

// One gateway certificate has one connection to each member, and one request in flight on each of
// its streams.
func TestOneGatewayStarvesAllOthers(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	honest := guestGateway(t, c, "honest")
	greedy := guest(t, c, trust.Gateway, "greedy")
	request := &pdpb.TsoRequest{Header: guestHeader(t, c), Count: 1 << 17}
	for _, streams := range []int{10, 100, 1000} {
		ctx, cancel := context.WithCancel(t.Context())
		for _, n := range c.Members {
			pd := guestPD(t, greedy, n)
			for range streams {
				go takeGreedily(ctx, pd, request)
			}
		}
		time.Sleep(4 * time.Second)
		when := fmt.Sprintf("with %d greedy streams at each member", streams)
		if medianWait(t, honest, when) > 100*time.Millisecond {
			t.Errorf("%s, the honest gateway starves", when)
		}
		cancel()
		time.Sleep(time.Second)
	}
}

// A relay's certificate may poll the leader, which bypasses every frontend's budget.
func TestOneRelayCannotUseUpTheTimestamps(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	honest := guestGateway(t, c, "honest")
	var grants atomic.Int64
	caller := fastlane.Caller{
		Dial:         guest(t, c, trust.Relay, "greedy").Dial,
		Frontend:     "127.0.0.1:1",
		MaxBackoff:   time.Second,
		CheckCluster: func(uint64) error { return nil },
		Changed:      func(*fastlane.Link, error) {},
		Receive: func(_ *fastlane.Link, f fastlane.Frame) {
			if f.Kind == fastlane.PollReply && len(f.Body) > 32 {
				grants.Add(1)
			}
		},
	}
	began := time.Now()
	// It uses up a millisecond.
	count := binary.LittleEndian.AppendUint32(nil, timestamp.MaxCount/2+1)
	for _, n := range slices.Repeat(c.Members, 4) {
		link := caller.Link(t.Context(), n.Addr)
		go func() {
			for serial := uint64(1); t.Context().Err() == nil; serial++ {
				if line := link.Session(); line != nil {
					line.Send(fastlane.Frame{Kind: fastlane.Poll, Serial: serial, Body: count})
				}
				time.Sleep(time.Millisecond)
			}
		}()
	}
	if medianWait(t, honest, "with a greedy relay") > 100*time.Millisecond {
		t.Error("the honest gateway starves")
	}
	used := time.Duration(grants.Load()) * time.Millisecond
	if passed := time.Since(began); used == 0 || used > passed*3/4 {
		t.Errorf("in %v the relay used up the timestamps of %v", passed, used)
	}
}

func TestOneStoreCertificateCannotKeepOtherNodesFromJoining(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Members: 1, Stores: 1})
	ctx := labtest.Context(t)
	header := guestHeader(t, c)
	register := func(pd pdpb.PDClient, id, floor uint64) (refusal string) {
		store := &metapb.Store{Id: id, Address: fmt.Sprintf("node%d.invalid:1", id)}
		pdext.SetJoin(store, pdext.Join{IDFloor: floor})
		labtest.Await(t, func() error {
			answer, err := pd.PutStore(ctx, &pdpb.PutStoreRequest{Header: header, Store: store})
			refusal = answer.GetHeader().GetError().GetMessage()
			if answer.GetHeader().GetError().GetType() == pdpb.ErrorType_NOT_BOOTSTRAPPED {
				return fmt.Errorf("%s", refusal)
			}
			return err
		})
		return refusal
	}
	rogue := guestPD(t, guest(t, c, trust.Store, "rogue"), c.Members[0])
	honest := guestPD(t, guest(t, c, trust.Store, "honest"), c.Members[0])
	checkThatANodeJoins := func(after string) {
		id, err := honest.AllocID(ctx, &pdpb.AllocIDRequest{Header: header})
		labtest.Must(t, err)
		if refusal := register(honest, id.Id, 0); refusal != "" {
			t.Errorf("after %s, an honest node is refused: %s", after, refusal)
		}
	}

	for bits := 40; bits < 64; bits++ {
		register(rogue, 1000, 1<<bits-1)
		register(rogue, 1<<bits-1, 0)
	}
	checkThatANodeJoins("a node claimed the highest IDs")

	var refusal string
	for id := uint64(2000); id < 4100 && refusal == ""; id++ {
		refusal = register(rogue, id, 0)
	}
	if !strings.Contains(refusal, "store rogue has registered") {
		t.Errorf("one certificate registers nodes without end: %q", refusal)
	}
	checkThatANodeJoins("one certificate registered all that it could")
}
