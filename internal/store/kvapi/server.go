package kvapi

import (
	"context"
	"errors"
	"reflect"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// maxCommandBytes is the largest write. Clients cut transactions into 16 KiB pieces, so only one huge value meets it.
const maxCommandBytes = 8 << 20

type server struct {
	tikvpb.UnimplementedTikvServer
	ranges Ranges
}

// Register serves TiKV's protocol on grpcServer, and gRPC health, without which a client shuns a node for good
// after one failed call.
func Register(grpcServer *grpc.Server, ranges Ranges) {
	tikvpb.RegisterTikvServer(grpcServer, &server{ranges: ranges})
	grpc_health_v1.RegisterHealthServer(grpcServer, health.NewServer())
}

type routed interface{ GetContext() Route }

type routedWrite interface {
	routed
	mvcc.Write
}

func read[Reply any](ctx context.Context, ranges Ranges, request routed) (*Reply, error) {
	if lack := unsupported(request); lack != "" {
		return decline[Reply](lack)
	}
	var result mvcc.Result
	err := ranges.Read(ctx, request.GetContext(), func(data pebble.Reader, r mvcc.Range) (_ mvcc.Load, err error) {
		result, err = mvcc.Read(data, r, request)
		return result.Load, err
	})
	return answer[Reply](request.GetContext(), result, err)
}

func write[Reply any](ctx context.Context, ranges Ranges, request routedWrite) (*Reply, error) {
	if lack := unsupported(request); lack != "" {
		return decline[Reply](lack)
	}
	result, err := propose(ctx, ranges, request.GetContext(), request)
	return answer[Reply](request.GetContext(), result, err)
}

func propose(ctx context.Context, ranges Ranges, route Route, request mvcc.Write) (mvcc.Result, error) {
	command, err := mvcc.Command(request)
	if err != nil {
		return mvcc.Result{}, err
	}
	if len(command) > maxCommandBytes {
		return mvcc.Result{}, &Refusal{&errorpb.Error{
			Message:           "a write may hold at most 8 MiB",
			RaftEntryTooLarge: &errorpb.RaftEntryTooLarge{RegionId: route.GetRegionId(), EntrySize: uint64(len(command))},
		}}
	}
	return ranges.Propose(ctx, route, command)
}

// answer keeps apart the two ways to fail. A client takes a region error as proof that nothing was
// written, so an unknown outcome must fail the call itself.
func answer[Reply any](route Route, result mvcc.Result, err error) (*Reply, error) {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return replyWith[Reply]("RegionError", refusal.Reason), nil
	}
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "the outcome is unknown: %v", err)
	}
	if result.Outside != nil {
		return replyWith[Reply]("RegionError", &errorpb.Error{
			Message:        "the key is not in this range: look up its route again",
			KeyNotInRegion: &errorpb.KeyNotInRegion{Key: result.Outside, RegionId: route.GetRegionId()},
		}), nil
	}
	return result.Reply.(*Reply), nil
}

// replyWith is a reply with one field set, or nil if it has no such field. The protocol's replies agree on
// the names of their error fields, but have no method that sets them.
func replyWith[Reply any](name string, value any) *Reply {
	reply := new(Reply)
	field := reflect.ValueOf(reply).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeOf(value) {
		return nil
	}
	field.Set(reflect.ValueOf(value))
	return reply
}
