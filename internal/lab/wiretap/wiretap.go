// Package wiretap sits between storage nodes and the coordinator. It passes every call on untouched, but for
// the stream of range reports and commands: there it shows the lab each report, and lets it hold, replay and
// forge commands, as a network with a long memory or a coordinator that has lost its mind would.
package wiretap

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
)

// Command is a step for a range's leader.
type Command = pdpb.RegionHeartbeatResponse

const (
	reportStream = "/pdpb.PD/RegionHeartbeat"
	// maxRemembered bounds the commands kept for a replay. Beyond it the oldest is forgotten.
	maxRemembered = 256
	// maxQueued bounds the commands that wait for a node that is not reading. Beyond it they are lost.
	maxQueued = 4 * maxRemembered
)

// Tap is safe for concurrent use.
type Tap struct {
	onReport func(atlas.Range)

	mu         sync.Mutex
	lines      map[atlas.NodeID]*line // the latest stream on which each node has reported
	remembered []*Command
	holding    bool
}

// line is one node's open stream.
type line struct {
	commands chan *Command
	// clusterID and fence are from the node's latest report, so it has stored that fence.
	clusterID uint64
	fence     leadership.Fence
}

// Attach leads the storage nodes' calls to the members through a new tap, until ctx ends. The cluster must be
// Faulty, without TLS, and not yet started. onReport is called with one report at a time, and must not keep it.
func Attach(ctx context.Context, c *cluster.Cluster, onReport func(atlas.Range)) (*Tap, error) {
	t := &Tap{onReport: onReport, lines: map[atlas.NodeID]*line{}}
	for _, member := range c.Members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		conn, err := c.GRPC(member)
		if err != nil {
			listener.Close()
			return nil, err
		}
		server := port.NewGRPCServer(nil, grpc.UnknownServiceHandler(func(_ any, node grpc.ServerStream) error {
			return t.pass(node, conn)
		}))
		go server.Serve(listener)
		context.AfterFunc(ctx, func() {
			server.Stop()
			conn.Close()
		})
		for _, store := range c.Stores {
			store.Host.Divert(member.Addr, listener.Addr().String())
		}
	}
	return t, nil
}

func (t *Tap) pass(node grpc.ServerStream, conn *grpc.ClientConn) error {
	method, _ := grpc.MethodFromServerStream(node)
	headers, _ := metadata.FromIncomingContext(node.Context())
	ctx, cancel := context.WithCancel(metadata.NewOutgoingContext(node.Context(), headers))
	defer cancel()
	member, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	if method == reportStream {
		err = t.listenIn(node, member)
	} else {
		go func() {
			copyMessages(member, node)
			member.CloseSend()
		}()
		err = copyMessages(node, member)
	}
	if err == io.EOF {
		return nil
	}
	return err
}

type messages interface {
	SendMsg(any) error
	RecvMsg(any) error
}

func copyMessages(to, from messages) error {
	for {
		var message emptypb.Empty // It keeps the fields that it does not know, which is all of them.
		if err := from.RecvMsg(&message); err != nil {
			return err
		}
		if err := to.SendMsg(&message); err != nil {
			return err
		}
	}
}

func (t *Tap) listenIn(node grpc.ServerStream, member grpc.ClientStream) error {
	l := &line{commands: make(chan *Command, maxQueued)}
	go func() {
		defer member.CloseSend()
		for {
			report := new(pdpb.RegionHeartbeatRequest)
			if node.RecvMsg(report) != nil {
				return
			}
			t.overhear(l, report)
			member.SendMsg(report) // A failure shows on the receiving side.
		}
	}()
	ended := make(chan error, 1)
	go func() {
		for {
			command := new(Command)
			if err := member.RecvMsg(command); err != nil {
				ended <- err
				return
			}
			t.deliver(l, command)
		}
	}()
	for {
		select {
		case err := <-ended:
			return err
		case command := <-l.commands:
			if err := node.SendMsg(command); err != nil {
				return err
			}
		}
	}
}

func (t *Tap) overhear(l *line, report *pdpb.RegionHeartbeatRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l.clusterID = report.Header.GetClusterId()
	l.fence, _ = pdext.KnownFence(report.Header)
	pdext.Unpack(report, func(r atlas.Range) {
		t.lines[r.Leader] = l
		t.onReport(r)
	})
}

func (t *Tap) deliver(l *line, command *Command) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if command.TargetPeer != nil {
		t.remembered = append(t.remembered[max(0, len(t.remembered)+1-maxRemembered):], command)
		if t.holding {
			return
		}
	}
	l.send(command)
}

func (l *line) send(command *Command) {
	select {
	case l.commands <- command:
	default:
	}
}

// Forge sends a command to its TargetPeer as if from the coordinator whose fence that node last reported, or
// from the one so many terms before it.
func (t *Tap) Forge(command *Command, termsAgo uint64) {
	t.mu.Lock()
	l := t.lines[atlas.NodeID(command.TargetPeer.GetStoreId())]
	if l == nil || l.fence.Term <= termsAgo {
		t.mu.Unlock()
		return
	}
	command.Header = &pdpb.ResponseHeader{ClusterId: l.clusterID}
	pdext.SetFence(command.Header, leadership.Fence{Generation: l.fence.Generation, Term: l.fence.Term - termsAgo})
	t.mu.Unlock()
	t.deliver(l, command)
}

// Hold says whether commands are kept back, to be heard of only in a Replay.
func (t *Tap) Hold(holding bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holding = holding
}

// Replay sends the latest commands, held or not, twice each and shuffled, and says how many they were.
func (t *Tap) Replay(random *rand.Rand) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	commands := slices.Concat(t.remembered, t.remembered)
	random.Shuffle(len(commands), func(i, j int) { commands[i], commands[j] = commands[j], commands[i] })
	for _, command := range commands {
		if l := t.lines[atlas.NodeID(command.TargetPeer.StoreId)]; l != nil {
			l.send(command)
		}
	}
	return len(t.remembered)
}
