package pdapi

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	storagepb "github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/placement"
)

type pair = mvccpb.KeyValue

var sortTargets = map[etcdpb.RangeRequest_SortTarget]func(a, b *pair) int{
	etcdpb.RangeRequest_KEY:     func(a, b *pair) int { return bytes.Compare(a.Key, b.Key) },
	etcdpb.RangeRequest_VALUE:   func(a, b *pair) int { return bytes.Compare(a.Value, b.Value) },
	etcdpb.RangeRequest_VERSION: func(a, b *pair) int { return cmp.Compare(a.Version, b.Version) },
	etcdpb.RangeRequest_CREATE: func(a, b *pair) int {
		return cmp.Compare(a.CreateRevision, b.CreateRevision)
	},
	etcdpb.RangeRequest_MOD: func(a, b *pair) int {
		return cmp.Compare(a.ModRevision, b.ModRevision)
	},
}

// answerRange answers as etcd would if it compacted its history after every put.
func answerRange(
	values placement.EtcdValues, r *etcdpb.RangeRequest,
) (*etcdpb.RangeResponse, error) {
	revision := values.Revision()
	compare := sortTargets[r.SortTarget]
	switch {
	case compare == nil || etcdpb.RangeRequest_SortOrder_name[int32(r.SortOrder)] == "":
		return nil, status.Error(codes.InvalidArgument, "etcdserver: invalid sort option")
	case r.Revision > revision:
		return nil, rpctypes.ErrGRPCFutureRev
	case r.Revision > 0 && r.Revision < revision:
		return nil, rpctypes.ErrGRPCCompacted
	}
	out := &etcdpb.RangeResponse{Header: &etcdpb.ResponseHeader{Revision: revision}}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if !spans(r, key) {
			continue
		}
		out.Count++ // As in etcd, the count ignores the filters on revisions.
		v := values[key]
		wanted := within(v.Modified, r.MinModRevision, r.MaxModRevision) &&
			within(v.Created, r.MinCreateRevision, r.MaxCreateRevision)
		if wanted && !r.CountOnly {
			out.Kvs = append(out.Kvs, pairOf(key, v))
		}
	}
	slices.SortStableFunc(out.Kvs, func(a, b *pair) int {
		if r.SortOrder == etcdpb.RangeRequest_DESCEND {
			return compare(b, a)
		}
		return compare(a, b)
	})
	out.More = r.Limit > 0 && r.Limit < int64(len(out.Kvs))
	if out.More {
		out.Kvs = out.Kvs[:r.Limit]
	}
	if r.KeysOnly {
		for _, kv := range out.Kvs {
			kv.Value = nil
		}
	}
	return out, nil
}

// spans says whether a request covers a key. In etcd, an empty end means the one key, and the end
// "\x00" means all keys from the start on.
func spans(r *etcdpb.RangeRequest, key string) bool {
	start := string(r.Key)
	end := string(r.RangeEnd)
	if end == "" {
		return key == start
	}
	return key >= start && (key < end || end == "\x00")
}

// within says whether a revision is between two bounds. A bound of zero means that there is none.
func within(revision, lowest, highest int64) bool {
	return revision >= lowest && (highest == 0 || revision <= highest)
}

func pairOf(key string, v placement.EtcdValue) *pair {
	return &pair{
		Key: []byte(key), Value: v.Value,
		CreateRevision: v.Created, ModRevision: v.Modified, Version: v.Version,
	}
}

// metaStorage is PD's own wrapper around etcd's keys. The newest stock clients read it at every
// start, to look for PD's router service, and retry for 5 s if the call is unimplemented.
type metaStorage struct {
	storagepb.UnimplementedMetaStorageServer
	etcd *Etcd
}

// Get is etcd's Range, with PD's message types.
func (m *metaStorage) Get(
	ctx context.Context, r *storagepb.GetRequest,
) (*storagepb.GetResponse, error) {
	out := new(storagepb.GetResponse)
	return out, m.etcd.atLeader(ctx, func(l *placement.Leader) error {
		if cluster := r.Header.GetClusterId(); cluster != 0 { // Stock clients send no header.
			err := checkClusterID(l.ClusterID(), &pdpb.RequestHeader{ClusterId: cluster})
			if err != nil {
				return err
			}
		}
		values, err := l.EtcdKeys(ctx)
		if err != nil {
			return err
		}
		found, err := answerRange(values, &etcdpb.RangeRequest{
			Key: r.Key, RangeEnd: r.RangeEnd, Limit: r.Limit, Revision: r.Revision,
		})
		if err != nil {
			return err
		}
		out.Header = &storagepb.ResponseHeader{ClusterId: l.ClusterID()}
		out.Header.Revision = values.Revision()
		out.Count = found.Count
		out.More = found.More
		for _, kv := range found.Kvs {
			out.Kvs = append(out.Kvs, &storagepb.KeyValue{
				Key: kv.Key, Value: kv.Value, Version: kv.Version,
				CreateRevision: kv.CreateRevision, ModRevision: kv.ModRevision,
			})
		}
		return nil
	})
}
