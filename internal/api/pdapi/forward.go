package pdapi

import (
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ledgerline/meridian/internal/nonce"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

const (
	// hopsKey counts how often a call has been forwarded. It is a key of gRPC metadata, or an HTTP
	// header.
	hopsKey = "meridian-passed-on"
	// clusterKey is the gRPC metadata in which a forwarded call names the cluster that it is for.
	// Some requests name none themselves, and another cluster may have taken a member's address.
	clusterKey = "meridian-cluster"
	// maxHops allows one member between the first process and the leader. So a call can go around a
	// broken link, but cannot loop.
	maxHops = 2
	// maxAnswerBytes is as much as the leader's port will send. A scan of the routes of 640,000
	// ranges takes more than the 64 MiB that a connection accepts by default.
	maxAnswerBytes = 256 << 20

	queryRegion = "/pdpb.PD/QueryRegion"
)

// answeredAnywhere lists the calls that any member answers itself, without forwarding.
var answeredAnywhere = []string{
	"/pdpb.PD/GetMembers", "/pdpb.PD/GetClusterInfo", "/pdpb.PD/Tso",
	"/grpc.health.v1.Health/Check", "/grpc.health.v1.Health/Watch", "/grpc.health.v1.Health/List",
	"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
	"/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
}

// repeatable lists the calls that may be sent again when their outcome is unknown. Most are reads.
// Repeating a call that allocates IDs only leaves some IDs unused, and raising the safe point is
// idempotent.
var repeatable = []string{
	"/pdpb.PD/GetRegion", "/pdpb.PD/GetPrevRegion", "/pdpb.PD/GetRegionByID", queryRegion,
	"/pdpb.PD/ScanRegions", "/pdpb.PD/BatchScanRegions", "/pdpb.PD/GetStore",
	"/pdpb.PD/GetAllStores", "/pdpb.PD/IsBootstrapped", "/pdpb.PD/GetGCSafePoint",
	"/pdpb.PD/GetOperator", "/pdpb.PD/AllocID", "/pdpb.PD/AskBatchSplit", "/pdpb.PD/AskSplit",
	"/meta_storagepb.MetaStorage/Get", "/etcdserverpb.KV/Range", "/etcdserverpb.Cluster/MemberList",
	"/pdpb.PD/GetMembers", "/pdpb.PD/UpdateGCSafePoint", lookUpFrames, lookUpRelayed, lookUpKey,
}

// Group is what a process knows of the members.
type Group struct {
	// Members returns the members' addresses. They include this process if it is a member, so a
	// call that waits for a leader is answered here if this member is elected.
	Members func() []string
	// Leader returns the address of the member that is believed to lead, or "".
	Leader  func() string
	Cluster func() uint64
	// Founding tells the cluster from others with its ID, or is 0.
	Founding func() uint64
	// Leads says whether this process is the leader.
	Leads func() bool
	// Relays counts the cluster's relays. It may be nil.
	Relays func() int
}

// Forwarder passes calls to the leader, directly or through a member that can reach it. A member
// forwards a call on behalf of its caller. A relay is not trusted to do that, so its forwarded
// calls have only a relay's rights.
type Forwarder struct {
	// Gate, if it is set before any call, admits the lookups of Routes, and all calls to a Relay.
	Gate *workgate.Gate

	dialer  port.Dialer
	group   Group
	paths   pathFinder
	lookups lookupQueue
	choice  *connChoice

	mu    sync.Mutex
	conns map[connKey]*grpc.ClientConn
}

type connKey struct {
	addr string
	// number is from connChoice.
	number int
}

// NewForwarder returns a Forwarder whose dialer must accept only members.
func NewForwarder(dialer port.Dialer, group Group) *Forwarder {
	f := &Forwarder{dialer: dialer, group: group, conns: map[connKey]*grpc.ClientConn{}}
	f.choice = newConnChoice(dialer.Identity.Self())
	f.paths.members = group.Members
	f.paths.relays = group.Relays
	f.paths.probe = f.probe
	f.paths.turnstile = workgate.NewTurnstile()
	return f
}

// conn returns one of the connections to a member. Whenever it has to open one, it closes those
// to former members.
func (f *Forwarder) conn(addr string, number int) (*grpc.ClientConn, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	key := connKey{addr, number}
	if conn := f.conns[key]; conn != nil {
		return conn, nil
	}
	members := f.group.Members()
	for old, conn := range f.conns {
		if !slices.Contains(members, old.addr) {
			delete(f.conns, old)
			go conn.Close() // Close blocks for 5 s if the member is cut off.
		}
	}
	conn, err := f.dialer.GRPC(addr, nonce.InCalls()...)
	if err == nil {
		f.conns[key] = conn
	}
	return conn, err
}

// Close releases the connections to the members.
func (f *Forwarder) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, conn := range f.conns {
		go conn.Close()
	}
}

// probe tests the path through one member, with the cheapest call that the leader answers only
// after a quorum check. A member that forwards the call sets hopsKey in its answer.
func (f *Forwarder) probe(ctx context.Context, addr string) (probeResult, error) {
	conn, err := f.conn(addr, ownConn)
	if err != nil {
		return probeResult{}, err
	}
	var header metadata.MD
	request := &pdpb.IsBootstrappedRequest{
		Header: &pdpb.RequestHeader{ClusterId: f.group.Cluster()},
	}
	ctx = metadata.AppendToOutgoingContext(ctx, hopsKey, "1")
	answer, err := pdpb.NewPDClient(conn).IsBootstrapped(ctx, request, grpc.Header(&header))
	if err != nil {
		return probeResult{}, err
	}
	fence, _ := protocol.FenceOf(answer.Header)
	return probeResult{addr: addr, fence: fence, direct: len(header.Get(hopsKey)) == 0}, nil
}

// toLeader runs call with the address of the next member on the way to the leader. hops is how
// often the call has been forwarded already. call returns true once it has the leader's answer.
//
// Only the first process searches for a path and retries. If later ones did too, their retries
// would multiply.
func (f *Forwarder) toLeader(
	ctx context.Context, hops int, mayRepeat bool, call func(context.Context, string) bool,
) error {
	if hops == 0 {
		return f.paths.do(ctx, mayRepeat, call)
	}
	leader := f.group.Leader()
	if hops >= maxHops || leader == "" || !call(ctx, leader) {
		return placement.ErrNotLeader
	}
	return nil
}

// hopsFrom reads the value of hopsKey. It comes from the network, so it is clamped.
func hopsFrom(ctx context.Context) int {
	values := metadata.ValueFromIncomingContext(ctx, hopsKey)
	if len(values) == 0 {
		return 0
	}
	hops, _ := strconv.Atoi(values[0])
	return min(max(hops, 1), maxHops)
}

// onward returns the connection and the context with which to forward the call of ctx. The
// caller must call done once the call has ended, even after an error.
func (f *Forwarder) onward(
	ctx context.Context, addr string,
) (_ *grpc.ClientConn, _ context.Context, done func(), _ error) {
	caller := trust.CredentialFrom(ctx)
	number, done := f.choice.choose(caller.Caller)
	conn, err := f.conn(addr, number)
	ctx = metadata.AppendToOutgoingContext(ctx,
		hopsKey, strconv.Itoa(hopsFrom(ctx)+1), clusterKey, f.clusterText())
	return conn, port.OnBehalfOf(ctx, caller), done, err
}

func (f *Forwarder) clusterText() string { return strconv.FormatUint(f.group.Cluster(), 10) }

// checkSender takes the cluster that a forwarded call or its answer names, if any. Its error has
// the code of a failure on the way, so that the first process looks for another path.
func (f *Forwarder) checkSender(named []string) error {
	if len(named) > 0 && named[0] != f.clusterText() {
		return status.Errorf(codes.Unavailable, "not leader: this is cluster %s, not %.20s",
			f.clusterText(), named[0])
	}
	return nil
}

func (f *Forwarder) checkCall(ctx context.Context) error {
	return f.checkSender(metadata.ValueFromIncomingContext(ctx, clusterKey))
}

// isFromLeader says whether the outcome of a call is the leader's answer, as opposed to a failure
// on the way. The leader itself returns Unavailable only for a range that has not reported yet.
func isFromLeader(err error) bool {
	switch status.Code(err) {
	case codes.Unavailable:
		return strings.Contains(err.Error(), placement.ErrUnreported.Error())
	case codes.Canceled, codes.DeadlineExceeded:
		return false
	}
	return true
}

// invoke forwards a unary call. It need not know the type of the answer: decoding into an Empty
// keeps every field as an unknown one, and encoding writes those out again.
func (f *Forwarder) invoke(ctx context.Context, method string, request any) (any, error) {
	answer := new(emptypb.Empty)
	if err := f.invokeInto(ctx, method, request, answer); err != nil {
		return nil, err
	}
	return answer, nil
}

func (f *Forwarder) invokeInto(ctx context.Context, method string, request, answer any) error {
	var outcome error
	call := func(ctx context.Context, addr string) bool {
		conn, ctx, done, err := f.onward(ctx, addr)
		defer done()
		if err != nil {
			return false
		}
		limit := grpc.MaxCallRecvMsgSize(maxAnswerBytes)
		outcome = conn.Invoke(ctx, method, request, answer, limit)
		return isFromLeader(outcome)
	}
	err := f.toLeader(ctx, hopsFrom(ctx), slices.Contains(repeatable, method), call)
	if err != nil {
		return statusOf(err)
	}
	return outcome
}

// Options returns the interceptors with which a member's gRPC server forwards the calls that need
// the leader, unless the member leads.
func (f *Forwarder) Options() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(f.interceptUnary),
		grpc.ChainStreamInterceptor(f.interceptStream),
	}
}

func (f *Forwarder) interceptUnary(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
) (any, error) {
	if err := f.checkCall(ctx); err != nil {
		return nil, err
	}
	method := info.FullMethod
	list, isList := request.(*etcdpb.MemberListRequest)
	if slices.Contains(answeredAnywhere, method) || (isList && !list.Linearizable) {
		return handle(ctx, request)
	}
	if f.group.Leads() {
		// If we lose leadership during a repeatable call, forward it instead of failing it.
		answer, err := handle(ctx, request)
		if isFromLeader(err) || f.group.Leads() || !slices.Contains(repeatable, method) {
			return answer, err
		}
	}
	_ = grpc.SetHeader(ctx, metadata.Pairs(hopsKey, "1")) // It fails only if the call has ended.
	return f.invoke(ctx, method, request)
}

func (f *Forwarder) interceptStream(
	server any, call grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler,
) error {
	if err := f.checkCall(call.Context()); err != nil {
		return err
	}
	if f.group.Leads() || slices.Contains(answeredAnywhere, info.FullMethod) {
		return handle(server, call)
	}
	return f.passOn(info.FullMethod, call)
}

// passOn forwards a call of any kind, unary or streaming.
func (f *Forwarder) passOn(method string, call grpc.ServerStream) error {
	if !slices.Contains(repeatable, method) {
		return f.splice(method, call)
	}
	// Forward each request as a call of its own. The requests on a QueryRegion stream are
	// independent, so that stream can then outlive a leader.
	for {
		request := new(emptypb.Empty)
		if err := call.RecvMsg(request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		answer, err := f.invoke(call.Context(), method, request)
		if err == nil {
			err = call.SendMsg(answer)
		}
		if err != nil || method != queryRegion {
			return err
		}
	}
}

// splice forwards a call that cannot be repeated, by copying its messages in both directions.
func (f *Forwarder) splice(method string, call grpc.ServerStream) error {
	var outcome error
	both := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	copyBothWays := func(ctx context.Context, addr string) bool {
		conn, ctx, done, err := f.onward(ctx, addr)
		defer done()
		if err != nil {
			return false
		}
		onward, err := conn.NewStream(ctx, both, method)
		if err != nil {
			return false
		}
		go func() {
			_ = copyMessages(onward, call) // Any error also ends the other direction.
			_ = onward.CloseSend()
		}()
		outcome = copyMessages(call, onward)
		return isFromLeader(outcome)
	}
	err := f.toLeader(call.Context(), hopsFrom(call.Context()), false, copyBothWays)
	if err != nil {
		return statusOf(err)
	}
	return outcome
}

func copyMessages(to interface{ SendMsg(any) error }, from interface{ RecvMsg(any) error }) error {
	for {
		message := new(emptypb.Empty)
		if err := from.RecvMsg(message); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := to.SendMsg(message); err != nil {
			return err
		}
	}
}
