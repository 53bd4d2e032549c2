package pdapi

import (
	"context"
	"errors"

	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/placement"
)

// Etcd is the small part of etcd's API that client-go needs for its GC safe point: Range and Put,
// with no history. PD embeds etcd, so its clients expect etcd's API on the same port. It is
// served only while client-go is admitted.
type Etcd struct {
	etcdpb.UnimplementedKVServer
	Service *placement.Service
}

// Range reads a key, or the keys up to RangeEnd.
func (e *Etcd) Range(ctx context.Context, r *etcdpb.RangeRequest) (*etcdpb.RangeResponse, error) {
	out := new(etcdpb.RangeResponse)
	return out, e.atLeader(ctx, func(l *placement.Leader) error {
		if err := checkEtcdIsOn(ctx, l); err != nil {
			return err
		}
		values, err := l.EtcdKeys(ctx)
		if err != nil {
			return err
		}
		found, err := answerRange(values, r)
		if err != nil {
			return err
		}
		*out = *found
		out.Header.ClusterId = l.ClusterID()
		return nil
	})
}

// Put writes a key.
func (e *Etcd) Put(ctx context.Context, r *etcdpb.PutRequest) (*etcdpb.PutResponse, error) {
	out := new(etcdpb.PutResponse)
	return out, e.atLeader(ctx, func(l *placement.Leader) error {
		if err := checkEtcdIsOn(ctx, l); err != nil {
			return err
		}
		key := string(r.Key)
		before, err := l.PutEtcdKey(ctx, key, r.Value)
		if previous, existed := before[key]; existed && r.PrevKv {
			out.PrevKv = pairOf(key, previous)
		}
		revision := before.Revision() + 1
		out.Header = &etcdpb.ResponseHeader{ClusterId: l.ClusterID(), Revision: revision}
		return err
	})
}

// atLeader runs do if this member leads, and turns its error into a gRPC status.
func (e *Etcd) atLeader(ctx context.Context, do func(*placement.Leader) error) error {
	l, err := e.Service.Leader(ctx)
	if err == nil {
		err = do(l)
	}
	switch _, isStatus := status.FromError(err); {
	case isStatus: // This includes nil.
		return err
	case errors.Is(err, placement.ErrInvalid):
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return statusOf(err)
}

// etcdMembers lets etcd's client find the other members. Without it, a client that was given a
// single address would lose its safe point with that member, and 99 s later fail every read.
//
// It must name no relay. That client cannot tell one cluster from another, and a relay's address
// may soon be another cluster's.
type etcdMembers struct {
	etcdpb.UnimplementedClusterServer
	server *Server
}

func (e *etcdMembers) MemberList(
	ctx context.Context, r *etcdpb.MemberListRequest,
) (*etcdpb.MemberListResponse, error) {
	out := new(etcdpb.MemberListResponse)
	if !r.Linearizable {
		return out, e.list(ctx, out)
	}
	return out, e.server.Etcd.atLeader(ctx, func(l *placement.Leader) error {
		return l.Confirmed(ctx, e.list(ctx, out))
	})
}

func (e *etcdMembers) list(ctx context.Context, out *etcdpb.MemberListResponse) error {
	group, err := e.server.GetMembers(ctx, &pdpb.GetMembersRequest{Header: new(pdpb.RequestHeader)})
	if err != nil {
		return err
	}
	out.Header = &etcdpb.ResponseHeader{ClusterId: group.Header.ClusterId}
	for _, m := range group.Members {
		out.Members = append(out.Members, etcdMemberOf(m))
	}
	return nil
}

func etcdMemberOf(m *pdpb.Member) *etcdpb.Member {
	return &etcdpb.Member{ID: m.MemberId, Name: m.Name, ClientURLs: m.ClientUrls}
}
