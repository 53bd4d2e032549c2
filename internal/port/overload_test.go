package port

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

var overloadSeed = flag.Uint64("overload.seed", 1, "draws the disturbances of the overload test")

const (
	// The server has the least budgets: 64 MiB for requests, and 128 MiB for answers.
	overloadedMemoryBytes = 256 << 20
	overloadedFiles       = 512
	// It serves 2,000 calls a second, and the steady load is 40% of that.
	workers      = 20
	serviceTime  = 10 * time.Millisecond
	steadyPeriod = serviceTime * 10 / (4 * workers)
	pageBytes    = 8 << 20
)

// overloaded is a storage node's port with a fixed capacity, and the gateways that call it.
type overloaded struct {
	*testing.T
	random   *rand.Rand
	identity func(name string) *trust.Identity
	port     *Port
	workers  *semaphore.Weighted
	building *semaphore.Weighted
	// pages counts the large reads that have reached the handler.
	pages atomic.Int64
	// servedInARow counts the steady calls since one was last refused.
	servedInARow atomic.Int64
}

// Whatever is added to a steady load, the port stays within its budgets, cuts off no modest
// gateway, and serves the steady load again once the disturbance has passed.
func TestAPortOutlastsOverloadWithinItsBudgets(t *testing.T) {
	for name, disturb := range map[string]func(*overloaded, context.Context){
		"burst":   (*overloaded).burst,
		"values":  (*overloaded).writeLargeValues,
		"pages":   (*overloaded).readPagesSlowly,
		"unread":  (*overloaded).leaveAnswersUnread,
		"callers": (*overloaded).fillWithCallersAndPeers,
	} {
		t.Run(name, func(t *testing.T) {
			o := startOverloaded(t)
			var background sync.WaitGroup
			defer background.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			steady := o.dial("steady")
			background.Go(func() { o.offerSteadyLoad(ctx, steady) })
			background.Go(func() { o.watchMemory(ctx) })
			o.awaitService()

			disturbing, end := context.WithCancel(ctx)
			defer end()
			disturb(o, disturbing)
			end()
			o.awaitService()
			eventually(t, "the budgets are whole again", func() bool {
				held := &o.port.conns.budget.heldBytes
				return held[requests].Load()+held[answers].Load() < 1<<20
			})
		})
	}
}

func startOverloaded(t *testing.T) *overloaded {
	ca := trusttest.New(t)
	id := ca.Identity(trust.Store, "node")
	p, err := Listen("127.0.0.1:0", id)
	must(t, err)
	descriptors.tables.Delete(p.conns)
	p.conns = newConnTableWithin(id, overloadedFiles, overloadedMemoryBytes)
	p.conns.sockets += int(descriptors.dialled.Load()) // Earlier tests may have left some.
	descriptors.tables.Store(p.conns, nil)
	o := &overloaded{
		T: t, port: p, random: rand.New(rand.NewPCG(*overloadSeed, 0)),
		identity: func(name string) *trust.Identity { return ca.Identity(trust.Gateway, name) },
		workers:  semaphore.NewWeighted(workers), building: semaphore.NewWeighted(1),
	}
	page := wrapperspb.Bytes(make([]byte, pageBytes))
	rpc := NewGRPCServer(id)
	rpc.RegisterService(PaceLargeRequests(grpc.ServiceDesc{
		ServiceName: "tikvpb.Tikv",
		Methods: []grpc.MethodDesc{
			o.method("Write", func(context.Context) (any, error) { return Encoded{}, nil }),
			o.method("Answer", func(context.Context) (any, error) { return page, nil }),
			o.method("Page", func(ctx context.Context) (any, error) {
				return page, o.reserve(ctx)
			}),
		},
	}), nil)
	go rpc.Serve(p.GRPC())
	go Accept(p.Magic("IDLE"), func(conn net.Conn) {
		io.WriteString(conn, "!")
		io.Copy(io.Discard, conn)
		conn.Close()
	})
	go p.Serve()
	t.Cleanup(func() { p.Close(); rpc.Stop() })
	return o
}

func (o *overloaded) method(
	name string, answer func(context.Context) (any, error),
) grpc.MethodDesc {
	serve := func(ctx context.Context, _ any) (any, error) {
		if err := o.workers.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		time.Sleep(serviceTime)
		o.workers.Release(1)
		return answer(ctx)
	}
	info := &grpc.UnaryServerInfo{FullMethod: "/tikvpb.Tikv/" + name}
	return grpc.MethodDesc{MethodName: name, Handler: func(
		_ any, ctx context.Context, decode func(any) error, in grpc.UnaryServerInterceptor,
	) (any, error) {
		request := new(wrapperspb.BytesValue)
		if err := decode(request); err != nil {
			return nil, err
		}
		return in(ctx, request, info, serve)
	}}
}

// reserve lets one page be built at a time, and only when there is room.
func (o *overloaded) reserve(ctx context.Context) error {
	o.pages.Add(1)
	if err := o.building.Acquire(ctx, 1); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { o.building.Release(1) })
	return AwaitRoom(ctx)
}

// dial avoids Dialer, whose connections count as the server's, and give up on a crowded machine.
func (o *overloaded) dial(name string) *grpc.ClientConn {
	conn, err := grpc.NewClient(o.port.Addr().String(),
		grpc.WithTransportCredentials(credentials.NewTLS(o.identity(name).ClientTLS())),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(2*pageBytes)))
	must(o.T, err)
	o.Cleanup(func() { conn.Close() })
	return conn
}

func write(ctx context.Context, conn *grpc.ClientConn, request *wrapperspb.BytesValue) error {
	return conn.Invoke(ctx, "/tikvpb.Tikv/Write", request, new(wrapperspb.BytesValue))
}

func isBusy(err error) bool { return status.Code(err) == codes.ResourceExhausted }

// offerSteadyLoad does not wait for answers, since a load that does so hides a collapse.
func (o *overloaded) offerSteadyLoad(ctx context.Context, conn *grpc.ClientConn) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for tick := time.Tick(steadyPeriod); ctx.Err() == nil; <-tick {
		calls.Go(func() {
			switch err := write(ctx, conn, new(wrapperspb.BytesValue)); {
			case err == nil:
				o.servedInARow.Add(1)
			case isBusy(err):
				o.servedInARow.Store(0)
			case ctx.Err() == nil:
				o.Errorf("a modest gateway was cut off: %v", err)
			}
		})
	}
}

func (o *overloaded) awaitService() {
	o.servedInARow.Store(0)
	eventually(o.T, "the steady load is served", func() bool { return o.servedInARow.Load() > 50 })
}

// watchMemory allows for the charges that have been made, and have not yet closed a connection.
func (o *overloaded) watchMemory(ctx context.Context) {
	const allowedBytes = 128<<20 + workers*pageBytes
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if _, bytes := o.port.holdings(); bytes > allowedBytes {
			o.Errorf("the port is over its budget, with %d MiB", bytes>>20)
			return
		}
	}
}

// gateways connects at least so many, each with a certificate of its own.
func (o *overloaded) gateways(least int) (conns []*grpc.ClientConn) {
	for i := range least + o.random.IntN(least/4) {
		conn := o.dial(fmt.Sprint("g", i))
		must(o.T, write(o.Context(), conn, new(wrapperspb.BytesValue)))
		conns = append(conns, conn)
	}
	return conns
}

// burst stops the workers while gateways send far more small calls than the budget holds.
func (o *overloaded) burst(ctx context.Context) {
	conns := o.gateways(16)
	must(o.T, o.workers.Acquire(ctx, workers))
	defer o.workers.Release(workers)
	request := wrapperspb.Bytes(make([]byte, 20<<10+o.random.IntN(20<<10)))
	var refused atomic.Int64
	for refused.Load() < 100 && !o.Failed() {
		for _, conn := range conns {
			go func() {
				if err := write(ctx, conn, request); isBusy(err) {
					refused.Add(1)
				} else if ctx.Err() == nil {
					o.Errorf("a burst was not told that the server is busy: %v", err)
				}
			}()
		}
		time.Sleep(time.Millisecond)
	}
}

// writeLargeValues sends several times the budget, while the workers stand still at first.
func (o *overloaded) writeLargeValues(ctx context.Context) {
	conns := o.gateways(20)
	must(o.T, o.workers.Acquire(ctx, workers))
	var writes sync.WaitGroup
	var hasEnded atomic.Bool
	for _, conn := range conns {
		request := wrapperspb.Bytes(make([]byte, 4<<20+o.random.IntN(2<<20)))
		writes.Go(func() {
			err := write(ctx, conn, request)
			hasEnded.Store(true)
			for ; isBusy(err); err = write(ctx, conn, request) {
				time.Sleep(10 * serviceTime)
			}
			if err != nil {
				o.Errorf("a large value was cut off: %v", err)
			}
		})
	}
	eventually(o.T, "one is refused", hasEnded.Load)
	o.workers.Release(workers)
	writes.Wait()
}

func (o *overloaded) ask(
	ctx context.Context, conn *grpc.ClientConn, what string,
) grpc.ClientStream {
	stream, err := conn.NewStream(ctx, new(grpc.StreamDesc), "/tikvpb.Tikv/"+what)
	must(o.T, err)
	must(o.T, stream.SendMsg(new(wrapperspb.BytesValue)))
	return stream
}

// readPagesSlowly asks for more than the budget, and reads nothing until that is nearly spent.
func (o *overloaded) readPagesSlowly(ctx context.Context) {
	var streams []grpc.ClientStream
	for _, conn := range o.gateways(20) {
		streams = append(streams, o.ask(ctx, conn, "Page"))
	}
	eventually(o.T, "the budget is nearly spent", func() bool {
		return o.pages.Load() == int64(len(streams)) && o.port.conns.budget.isNearlySpent(answers)
	})
	o.awaitService()
	var reads sync.WaitGroup
	for _, stream := range streams {
		reads.Go(func() {
			if err := stream.RecvMsg(new(wrapperspb.BytesValue)); err != nil {
				o.Errorf("a slow reader was cut off: %v", err)
			}
		})
	}
	reads.Wait()
}

// leaveAnswersUnread does so at a method that does not wait for room.
func (o *overloaded) leaveAnswersUnread(ctx context.Context) {
	for _, conn := range o.gateways(40) {
		_, _ = o.ask(ctx, conn, "Answer").Header() // It fails if the connection is closed.
	}
	o.awaitService()
}

// fillWithCallersAndPeers fills the port, and then has the process dial many peers.
func (o *overloaded) fillWithCallersAndPeers(ctx context.Context) {
	config := o.identity("crowd").ClientTLS()
	config.ServerName = "127.0.0.1"
	for isTaken := true; isTaken; {
		conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", o.port.Addr().String())
		must(o.T, err)
		defer conn.Close()
		io.WriteString(conn, "IDLE")
		first := make([]byte, 1)
		conn.Read(first)
		isTaken = string(first) == "!"
	}
	peer, err := net.Listen("tcp", "127.0.0.1:0")
	must(o.T, err)
	defer peer.Close()
	peers := 60 + o.random.IntN(60)
	for range peers {
		conn, err := Dialer{Machine: machine.Real()}.Dial(ctx, peer.Addr().String())
		must(o.T, err)
		defer conn.Close()
	}
	// The database has at least 64 tables open, and the process about 25 files of its own.
	if conns, _ := o.port.holdings(); conns+peers+64+25 > overloadedFiles {
		o.Errorf("%d callers and %d peers leave the disk no descriptors", conns, peers)
	}
	o.awaitService()
}
