package turns

import (
	"cmp"
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client/turn"
)

// Register does what protoc would generate for a service with the one method turn.Method.
func (q *Queues) Register(server *grpc.Server) {
	info := &grpc.UnaryServerInfo{Server: q, FullMethod: turn.Method}
	handle := func(
		_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor,
	) (any, error) {
		message := new(kvrpcpb.KvPair)
		if err := decode(message); err != nil {
			return nil, err
		}
		return intercept(ctx, message, info, func(ctx context.Context, _ any) (any, error) {
			request, err := turn.DecodeRequest(message.Value)
			if err != nil {
				return nil, status.Error(codes.InvalidArgument, err.Error())
			}
			return &kvrpcpb.KvPair{Value: []byte{byte(q.Await(ctx, request))}}, nil
		})
	}
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: turn.Service,
		Methods:     []grpc.MethodDesc{{MethodName: turn.MethodName, Handler: handle}},
	}, nil)
}

// Conflict returns the objection to a prewrite that is out of turn, and otherwise nil.
func (q *Queues) Conflict(ctx context.Context, req *kvrpcpb.PrewriteRequest) *kvrpcpb.KeyError {
	if q.IsEmpty() {
		return nil
	}
	keys := make([]turn.Key, len(req.Mutations))
	for i, mutation := range req.Mutations {
		keys[i] = turn.KeyOf(mutation.GetKey())
	}
	if req.Context.GetTaskId() == 0 && q.yieldsAt(keys) {
		return nil
	}
	at, ok := q.Pass(ctx, cmp.Or(req.Context.GetTaskId(), req.StartVersion), keys)
	if ok {
		return nil
	}
	return &kvrpcpb.KeyError{Conflict: &kvrpcpb.WriteConflict{
		StartTs: req.StartVersion, Key: req.Mutations[at].GetKey(), Primary: req.PrimaryLock,
		Reason: kvrpcpb.WriteConflict_Optimistic,
	}}
}
