package pdapi

import (
	"context"
	"errors"
	"maps"
	"slices"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
)

// passedOn marks a call that a follower has passed on, so that two members cannot pass it back and forth.
const passedOn = "meridian-passed-on"

// Etcd is the little of etcd's API that client-go needs for its GC safe point: Range and Put, with no
// revisions. etcd's client calls any member, so followers pass its calls on to the leader.
type Etcd struct {
	etcdpb.UnimplementedKVServer
	Service *placement.Service
	Dialer  port.Dialer

	leader leaderConn
}

// Range reads a key, or the keys up to RangeEnd.
func (e *Etcd) Range(ctx context.Context, r *etcdpb.RangeRequest) (*etcdpb.RangeResponse, error) {
	out := &etcdpb.RangeResponse{Header: new(etcdpb.ResponseHeader)}
	return out, e.atLeader(ctx, r, out, func(l *placement.Leader) error {
		values, err := l.EtcdKeys(ctx)
		start, end := string(r.Key), string(r.RangeEnd)
		for _, key := range slices.Sorted(maps.Keys(values)) {
			if key == start && end == "" || key >= start && (key < end || end == "\x00") {
				out.Kvs = append(out.Kvs, &mvccpb.KeyValue{Key: []byte(key), Value: values[key], CreateRevision: 1, ModRevision: 1, Version: 1})
			}
		}
		out.Header.ClusterId, out.Count = l.ClusterID(), int64(len(out.Kvs))
		if out.More = r.Limit > 0 && r.Limit < out.Count; out.More {
			out.Kvs = out.Kvs[:r.Limit]
		}
		return err
	})
}

// Put writes a key.
func (e *Etcd) Put(ctx context.Context, r *etcdpb.PutRequest) (*etcdpb.PutResponse, error) {
	if r.Lease != 0 || r.PrevKv || r.IgnoreValue {
		return nil, status.Error(codes.Unimplemented, "this is not etcd: it takes only a plain Put")
	}
	out := &etcdpb.PutResponse{Header: new(etcdpb.ResponseHeader)}
	return out, e.atLeader(ctx, r, out, func(l *placement.Leader) error {
		out.Header.ClusterId = l.ClusterID()
		return l.PutEtcdKey(ctx, string(r.Key), r.Value)
	})
}

func (e *Etcd) atLeader(ctx context.Context, request, out any, do func(*placement.Leader) error) error {
	l, err := e.Service.Leader(ctx)
	if err == nil {
		err = do(l)
	} else if addr := e.Service.LeaderAddr(); addr != "" && metadata.ValueFromIncomingContext(ctx, passedOn) == nil {
		return e.passOn(ctx, addr, request, out)
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, placement.ErrInvalid):
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return statusOf(err)
}

func (e *Etcd) passOn(ctx context.Context, addr string, request, out any) error {
	conn, err := e.leader.to(e.Dialer, addr)
	if err != nil {
		return statusOf(err)
	}
	method, _ := grpc.Method(ctx)
	return conn.Invoke(metadata.AppendToOutgoingContext(ctx, passedOn, "1"), method, request, out)
}

// Close releases the connection to the leader.
func (e *Etcd) Close() { e.leader.close() }

// etcdMembers lets etcd's client find the other members. One that was given a single address would
// otherwise fail every read, 99 s after that member is lost.
type etcdMembers struct {
	etcdpb.UnimplementedClusterServer
	server *Server
}

func (e *etcdMembers) MemberList(ctx context.Context, _ *etcdpb.MemberListRequest) (*etcdpb.MemberListResponse, error) {
	group, err := e.server.GetMembers(ctx, nil)
	if err != nil {
		return nil, err
	}
	list := &etcdpb.MemberListResponse{Header: &etcdpb.ResponseHeader{ClusterId: group.Header.ClusterId}}
	for _, m := range group.Members {
		list.Members = append(list.Members, &etcdpb.Member{ID: m.MemberId, Name: m.Name, ClientURLs: m.ClientUrls})
	}
	return list, nil
}
