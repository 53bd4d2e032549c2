// Package wiretap is a proxy between storage nodes and the coordinator. It passes every call on
// unchanged, except for the stream that carries range reports up and placement commands down. On
// that stream it shows the lab each report, and lets the lab delay, replay and forge commands. That
// tests whether storage nodes refuse commands that are stale or unsafe (promises P3 and P4), even
// those that a correct coordinator would not send.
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

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// Command is a step for a range's leader.
type Command = pdpb.RegionHeartbeatResponse

const (
	reportStream = "/pdpb.PD/RegionHeartbeat"
	// maxRemembered bounds the commands kept for a replay. Beyond it the oldest is forgotten.
	maxRemembered = 256
	// maxQueued bounds the commands that wait for a node that is not reading. Beyond it they are
	// lost.
	maxQueued = 4 * maxRemembered
)

// Tap is the proxy. It is safe for concurrent use.
type Tap struct {
	onReport  func(rangemap.Range)
	onCommand func(*Command)
	// fronts has the address that stands for each member's. It is empty unless Front made the tap.
	fronts map[string]string

	mu         sync.Mutex
	streams    map[rangemap.NodeID]*nodeStream // the latest stream on which each node has reported
	remembered []*Command
	holding    bool
	lists      map[rangemap.NodeID]*protocol.Serving
}

// nodeStream is one storage node's open stream of reports and commands.
type nodeStream struct {
	commands chan *Command
	// clusterID and fence come from the node's latest report. A node reports only a fence that it
	// has stored, so it must refuse any command with an older one.
	clusterID uint64
	fence     leadership.Fence
}

// Attach diverts the storage nodes' calls to the members through a new tap, until ctx ends. The
// cluster must be Faulty and not yet started. onReport is called with one report at a time, and
// must not keep it.
func Attach(ctx context.Context, c *cluster.Cluster, onReport func(rangemap.Range)) (*Tap, error) {
	t := newTap(onReport)
	for _, member := range c.Machines(cluster.Member) {
		if err := t.interpose(ctx, c, member); err != nil {
			return nil, err
		}
	}
	return t, nil
}

func newTap(onReport func(rangemap.Range)) *Tap {
	return &Tap{
		onReport: onReport, onCommand: func(*Command) {}, fronts: map[string]string{},
		streams: map[rangemap.NodeID]*nodeStream{}, lists: map[rangemap.NodeID]*protocol.Serving{},
	}
}

// interpose diverts the storage nodes' calls to one member.
func (t *Tap) interpose(ctx context.Context, c *cluster.Cluster, member *cluster.Node) error {
	var callers []*trust.Identity
	for _, store := range c.Machines(cluster.Store) {
		theirs, err := store.Identity()
		if err != nil {
			return err
		}
		callers = append(callers, theirs)
	}
	addr, serve, err := t.listen(ctx, c, member, callers)
	if err != nil {
		return err
	}
	for _, store := range c.Machines(cluster.Store) {
		store.Host.Divert(member.Addr, addr)
	}
	serve()
	return nil
}

// listen opens a proxy for one member. With TLS, it answers with the member's certificate, and
// passes each call on with the certificate of the node that made it.
func (t *Tap) listen(
	ctx context.Context, c *cluster.Cluster, member *cluster.Node, callers []*trust.Identity,
) (addr string, serve func(), _ error) {
	id, err := member.Identity()
	if err != nil {
		return "", nil, err
	}
	p, err := c.Listen(id)
	if err != nil {
		return "", nil, err
	}
	context.AfterFunc(ctx, func() { p.Close() })
	onward := map[trust.Caller]*grpc.ClientConn{}
	dialers := map[trust.Caller]port.Dialer{}
	for _, theirs := range callers {
		dialer := port.Dialer{Machine: c.Dialer().Machine, Identity: theirs}
		conn, err := cluster.GRPCWith(dialer, member)
		if err != nil {
			return "", nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		onward[theirs.Self()] = conn
		dialers[theirs.Self()] = dialer
	}
	pass := func(_ any, node grpc.ServerStream) error {
		return t.proxyCall(node, onward[trust.CallerFrom(node.Context())])
	}
	server := port.NewGRPCServer(id, grpc.UnknownServiceHandler(pass))
	context.AfterFunc(ctx, server.Stop)
	return p.Addr().String(), func() {
		go server.Serve(p.GRPC())
		go port.Accept(p.HTTP(), func(node net.Conn) {
			splice(ctx, node, dialers[trust.CallerOf(node)], member.Addr)
		})
		go p.Serve()
	}, nil
}

// splice passes a connection's bytes on to addr and back, until either end closes.
func splice(ctx context.Context, node net.Conn, dialer port.Dialer, addr string) {
	defer node.Close()
	member, err := dialer.Dial(ctx, addr)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(member, node)
		member.Close()
	}()
	_, _ = io.Copy(node, member)
}

func (t *Tap) proxyCall(node grpc.ServerStream, conn *grpc.ClientConn) error {
	method, _ := grpc.MethodFromServerStream(node)
	headers, _ := metadata.FromIncomingContext(node.Context())
	ctx, cancel := context.WithCancel(metadata.NewOutgoingContext(node.Context(), headers))
	defer cancel()
	member, err := conn.NewStream(ctx,
		&grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	switch isFront := len(t.fronts) > 0; {
	case method == reportStream:
		err = t.proxyReportStream(node, member)
	case isFront && method == "/pdpb.PD/GetMembers":
		err = proxyUnary(node, member, t.rewriteMembers)
	case isFront && method == "/pdpb.PD/StoreHeartbeat":
		err = proxyUnary(node, member, t.observeHeartbeat)
	default:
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
		// An Empty keeps every field as an unknown field, so it can carry a message of any type.
		var message emptypb.Empty
		if err := from.RecvMsg(&message); err != nil {
			return err
		}
		if err := to.SendMsg(&message); err != nil {
			return err
		}
	}
}

func (t *Tap) proxyReportStream(node grpc.ServerStream, member grpc.ClientStream) error {
	l := &nodeStream{commands: make(chan *Command, maxQueued)}
	go func() {
		defer member.CloseSend()
		for {
			report := new(pdpb.RegionHeartbeatRequest)
			if node.RecvMsg(report) != nil {
				return
			}
			t.observeReport(l, report)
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
			t.onCommand(command)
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

func (t *Tap) observeReport(l *nodeStream, report *pdpb.RegionHeartbeatRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l.clusterID = report.Header.GetClusterId()
	l.fence, _ = protocol.KnownFence(report.Header)
	if node, digest, _ := protocol.DigestOf(report); digest != nil && len(t.fronts) > 0 {
		t.streams[node] = l
	}
	protocol.Unpack(report, func(r rangemap.Range) {
		t.streams[r.Leader] = l
		t.onReport(r)
	})
}

func (t *Tap) deliver(l *nodeStream, command *Command) {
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

func (l *nodeStream) send(command *Command) {
	select {
	case l.commands <- command:
	default:
	}
}

// Forge sends a command to the storage node of its TargetPeer. If termsAgo is zero, the command
// carries the fence that the node last reported, and so seems to come from the current leader.
// Otherwise its fence is that many terms older, as a deposed leader's would be.
func (t *Tap) Forge(command *Command, termsAgo uint64) {
	t.mu.Lock()
	l := t.streams[rangemap.NodeID(command.TargetPeer.GetStoreId())]
	if l == nil || l.fence.Term <= termsAgo {
		t.mu.Unlock()
		return
	}
	command.Header = &pdpb.ResponseHeader{ClusterId: l.clusterID}
	protocol.SetFence(command.Header, leadership.Fence{
		Generation: l.fence.Generation,
		Term:       l.fence.Term - termsAgo,
	})
	t.mu.Unlock()
	t.deliver(l, command)
}

// Hold starts or stops withholding commands. A withheld command is delivered only by Replay.
func (t *Tap) Hold(holding bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holding = holding
}

// Replay sends the latest commands again, whether or not they were withheld. Each is sent twice, in
// random order. It returns the number of distinct commands.
func (t *Tap) Replay(random *rand.Rand) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	commands := slices.Concat(t.remembered, t.remembered)
	random.Shuffle(len(commands), func(i, j int) {
		commands[i], commands[j] = commands[j], commands[i]
	})
	for _, command := range commands {
		if l := t.streams[rangemap.NodeID(command.TargetPeer.StoreId)]; l != nil {
			l.send(command)
		}
	}
	return len(t.remembered)
}
