package port

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// freezingConn sends nothing after its first bytes, until the test ends.
type freezingConn struct {
	net.Conn
	leftBytes int
	thawed    <-chan struct{}
}

func (c *freezingConn) Write(b []byte) (int, error) {
	c.leftBytes -= len(b)
	if c.leftBytes < 0 {
		<-c.thawed
	}
	return c.Conn.Write(b)
}

// freezeAmidWrites has two gateways take all of the lane for values.
func (o *overloaded) freezeAmidWrites() {
	var writes sync.WaitGroup
	o.Cleanup(writes.Wait)
	for i := range 2 {
		tls := credentials.NewTLS(o.identity(fmt.Sprint("frozen", i)).ClientTLS())
		conn, err := grpc.NewClient(o.port.Addr().String(), grpc.WithTransportCredentials(tls),
			grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				return &freezingConn{conn, 256 << 10, o.Context().Done()}, err
			}))
		must(o.T, err)
		o.Cleanup(func() { conn.Close() })
		writes.Go(func() { write(o.Context(), conn, wrapperspb.Bytes(make([]byte, 4<<20))) })
	}
	eventually(o.T, "the lane is full", func() bool {
		served := o.port.conns.budget.lanes.values.served
		if !served.TryAcquire(1) {
			return true
		}
		served.Release(1)
		return false
	})
}

func (o *overloaded) freezeAmidReads() {
	for i := 0; !o.port.conns.budget.isNearlySpent(answers); i++ {
		_, err := o.ask(o.Context(), o.dial(fmt.Sprint("frozen", i)), "Answer").Header()
		must(o.T, err)
	}
	// What is still on its way into the sockets must not make room.
	_, err := o.ask(o.Context(), o.dial("last"), "Answer").Header()
	must(o.T, err)
}

func TestFrozenCallersKeepNobodyFromTheBudget(t *testing.T) {
	o := startOverloaded(t)
	o.freezeAmidWrites()
	o.freezeAmidReads()
	// gRPC's keep-alive would take 80 s.
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for method, bytes := range map[string]int{"Write": 2 << 20, "Page": 0} {
		conn := o.dial(method)
		calls.Go(func() {
			request := wrapperspb.Bytes(make([]byte, bytes))
			err := conn.Invoke(ctx, "/tikvpb.Tikv/"+method, request, new(wrapperspb.BytesValue))
			if err != nil {
				t.Errorf("a sound gateway's %s was held up: %v", method, err)
			}
		})
	}
}

func TestOnlyACallerThatIsSilentInItsTurnIsStalled(t *testing.T) {
	const never = 100
	for name, c := range map[string]struct{ movesEvery, turnFrom, want int }{
		"dead":               {never, 0, stalledSweeps},
		"slow":               {stalledSweeps, 0, never},
		"waiting":            {never, never, never},
		"dead while waiting": {never, 50, 50 + graceSweeps - 1},
	} {
		var p progress
		sweep := 0
		for sweep < never && !p.isStalled(uint64(1+sweep/c.movesEvery), sweep >= c.turnFrom) {
			sweep++
		}
		if sweep != c.want {
			t.Errorf("a caller that is %s lasts %d sweeps, want %d", name, sweep, c.want)
		}
	}
}
