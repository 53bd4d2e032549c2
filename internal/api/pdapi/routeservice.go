package pdapi

// This file is the gRPC service by which other processes pass lookups of routes to the leader. They
// keep a gRPC connection with each member anyway, so no number of lookups costs a handshake.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/placement"
)

const (
	routeService = "meridian.Routes"
	// lookUpFrames takes the bodies of fastlane.Lookup frames, and returns their answers in the
	// same order. Each follows its length, as a key in a frame does.
	lookUpFrames = "/" + routeService + "/LookUpFrames"
	// lookUpRelayed is the same for frames that begin with a ticket. Their answers end with a tag.
	lookUpRelayed = "/" + routeService + "/LookUpRelayed"
	// lookUpKey takes a key, and returns the body for placement.RoutePattern. That is empty if no
	// range has reported for the key.
	lookUpKey = "/" + routeService + "/LookUpKey"

	// maxForwardedKeys bounds one call of lookUpFrames to about a millisecond of work.
	maxForwardedKeys = 512
)

// RouteSource is a member's placement service.
type RouteSource interface {
	LookUp(placement.Lookup)
	RouteAsJSON(ctx context.Context, key []byte) ([]byte, error)
}

// Sessions returns the session that a ticket names, or nil.
type Sessions func(id uint64) *fastlane.Session

// RegisterRoutes adds the service to a member's gRPC server.
func RegisterRoutes(server *grpc.Server, source RouteSource, sessions Sessions) {
	frames := func(_ context.Context, request []byte) ([]byte, error) {
		return answerFrames(source, nil, request)
	}
	relayed := func(_ context.Context, request []byte) ([]byte, error) {
		return answerFrames(source, sessions, request)
	}
	key := func(ctx context.Context, key []byte) ([]byte, error) {
		route, err := source.RouteAsJSON(ctx, key)
		if err != nil {
			return nil, statusOf(err)
		}
		return route, nil
	}
	methods := []grpc.MethodDesc{
		onBytes(lookUpFrames, frames), onBytes(lookUpRelayed, relayed), onBytes(lookUpKey, key),
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: routeService, Methods: methods}, nil)
}

// onBytes describes a unary method whose request and answer are each a google.protobuf.BytesValue.
func onBytes(method string, serve func(context.Context, []byte) ([]byte, error)) grpc.MethodDesc {
	name := strings.TrimPrefix(method, "/"+routeService+"/")
	info := &grpc.UnaryServerInfo{FullMethod: method}
	unwrapped := func(ctx context.Context, request any) (any, error) {
		answer, err := serve(ctx, request.(*wrapperspb.BytesValue).Value)
		return wrapperspb.Bytes(answer), err
	}
	return grpc.MethodDesc{MethodName: name, Handler: func(
		_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor,
	) (any, error) {
		request := new(wrapperspb.BytesValue)
		if err := decode(request); err != nil {
			return nil, err
		}
		return intercept(ctx, request, info, unwrapped)
	}}
}

var errBadFrames = errors.New("the forwarded lookups are malformed, or too many for one call")

// splitFrames undoes the framing of a request or an answer of lookUpFrames.
func splitFrames(joined []byte) (frames [][]byte, _ error) {
	for in := (fastlane.RouteReader{Rest: joined}); len(in.Rest) > 0; {
		frames = append(frames, in.Bytes())
		if in.HasFailed || len(frames) > maxForwardedKeys {
			return nil, errBadFrames
		}
	}
	return frames, nil
}

// keysIn counts a frame without keys as one, so that a bound on keys is one on frames too.
func keysIn(frames ...[]byte) (total int) {
	for _, frame := range frames {
		keys := 0
		for range fastlane.Keys(frame) {
			keys++
		}
		total += max(keys, 1)
	}
	return total
}

// answerFrames fails as a whole if this member stops leading. The sender then finds the new leader.
// sessions is nil unless the frames have tickets.
func answerFrames(source RouteSource, sessions Sessions, request []byte) (answers []byte, _ error) {
	frames, err := splitFrames(request)
	if err != nil || keysIn(frames...) > maxForwardedKeys {
		return nil, status.Error(codes.InvalidArgument, errBadFrames.Error())
	}
	var answering sync.WaitGroup
	answering.Add(len(frames))
	lookups := make([]forwardedLookup, len(frames))
	for i, keys := range frames {
		if sessions != nil {
			_, keys = fastlane.SplitTicket(keys) // A frame without a ticket gets no tag below.
		}
		lookups[i] = forwardedLookup{keys: keys, answering: &answering}
		source.LookUp(&lookups[i])
	}
	answering.Wait()
	for i, lookup := range lookups {
		if lookup.isDeclined {
			return nil, statusOf(placement.ErrNotLeader)
		}
		if sessions != nil {
			lookup.answer = sessions.withTag(frames[i], lookup.answer)
		}
		answers = fastlane.AppendKey(answers, lookup.answer)
	}
	return answers, nil
}

// withTag lets the gateway that sent a frame check its answer. The answer is a failure instead if
// the ticket names no session here, as when the gateway takes another member for the leader.
func (find Sessions) withTag(frame, answer []byte) []byte {
	ids, _ := fastlane.SplitTicket(frame)
	for _, id := range ids {
		session := find(id)
		if session == nil {
			continue
		}
		routesAt := len(fastlane.BeginLookupAnswer(nil, fastlane.LookupAnswered))
		outcome := answer[routesAt-1]
		if tag, err := session.LookupTag(frame, outcome, answer[routesAt:]); err == nil {
			return append(answer, tag...)
		}
	}
	return answerForFailure(errors.New("the lookup's ticket names no session with the leader"))
}

// forwardedLookup is a placement.Lookup that has come from another process.
type forwardedLookup struct {
	keys, answer []byte
	isDeclined   bool
	answering    *sync.WaitGroup
}

func (l *forwardedLookup) Keys() []byte { return l.keys }

func (l *forwardedLookup) Decline() {
	l.isDeclined = true
	l.answering.Done()
}

func (l *forwardedLookup) Answer(answer []byte) {
	l.answer = slices.Clone(answer)
	l.answering.Done()
}
