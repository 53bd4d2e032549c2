package store

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/internal/lab/onekey"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// simNode hands clients' requests to one process, without gRPC or package kvapi.
type simNode struct{ *simProcess }

func (r simRoute) replica() onekey.Replica {
	return onekey.Replica{Node: simNode{r.site.process}, Route: r.via(r.leader)}
}

func (n simNode) KvGet(
	ctx context.Context, req *kvrpcpb.GetRequest, _ ...grpc.CallOption,
) (*kvrpcpb.GetResponse, error) {
	n.Checkpoint() // The request waits in the socket of a paused process.
	var result mvcc.Result
	get := func(data pebble.Reader, r mvcc.Range) (_ mvcc.Load, err error) {
		result, err = mvcc.Read(data, r, req, 1<<20)
		return result.Load, err
	}
	err := n.ranges.Read(kvapi.WithRequestTime(ctx, req.Version), req.Context, get)
	if refusal := refusalIn(result, err); refusal != nil || err != nil {
		return &kvrpcpb.GetResponse{RegionError: refusal}, unlessRefused(refusal, err)
	}
	return result.Reply.(*kvrpcpb.GetResponse), nil
}

func (n simNode) KvPrewrite(
	ctx context.Context, req *kvrpcpb.PrewriteRequest, _ ...grpc.CallOption,
) (*kvrpcpb.PrewriteResponse, error) {
	reply, refusal, err := n.write(ctx, req.Context, req, req.StartVersion)
	if reply == nil {
		return &kvrpcpb.PrewriteResponse{RegionError: refusal}, err
	}
	return reply.(*kvrpcpb.PrewriteResponse), nil
}

func (n simNode) KvCommit(
	ctx context.Context, req *kvrpcpb.CommitRequest, _ ...grpc.CallOption,
) (*kvrpcpb.CommitResponse, error) {
	reply, refusal, err := n.write(ctx, req.Context, req, req.CommitVersion)
	if reply == nil {
		return &kvrpcpb.CommitResponse{RegionError: refusal}, err
	}
	return reply.(*kvrpcpb.CommitResponse), nil
}

func (n simNode) KvBatchRollback(
	ctx context.Context, req *kvrpcpb.BatchRollbackRequest, _ ...grpc.CallOption,
) (*kvrpcpb.BatchRollbackResponse, error) {
	_, refusal, err := n.write(ctx, req.Context, req, req.StartVersion)
	return &kvrpcpb.BatchRollbackResponse{RegionError: refusal}, err
}

// write returns one of a reply, a refusal and an error.
func (n simNode) write(
	ctx context.Context, route kvapi.Route, request mvcc.Write, ts uint64,
) (reply any, _ *errorpb.Error, _ error) {
	n.Checkpoint()
	command, _ := mvcc.Command(request)
	result, err := n.ranges.Propose(kvapi.WithRequestTime(ctx, ts), route, command)
	if refusal := refusalIn(result, err); refusal != nil || err != nil {
		return nil, refusal, unlessRefused(refusal, err)
	}
	if result.Reply == nil {
		return nil, nil, errors.New("the write has no reply")
	}
	return result.Reply, nil, nil
}

func refusalIn(result mvcc.Result, err error) *errorpb.Error {
	if refusal, ok := errors.AsType[*kvapi.Refusal](err); ok {
		return refusal.Reason
	}
	if result.Outside != nil {
		return &errorpb.Error{KeyNotInRegion: new(errorpb.KeyNotInRegion)}
	}
	return nil
}

func unlessRefused(refusal *errorpb.Error, err error) error {
	if refusal != nil {
		return nil
	}
	return err
}
