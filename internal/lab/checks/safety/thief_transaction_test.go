package safety

import (
	"context"
	"fmt"
	"reflect"
	"testing"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

func TestAThiefCannotUndoACommitInARangeThatItHasNoReplicaOf(t *testing.T) {
	knownbug.Expect(t, "thief-decides-transaction", "was committed in range")
	readHalfFinishedCommit(t, func(s forgerScene, shared *metapb.Region) {
		const far = 1 << 20
		for _, replica := range shared.Peers {
			if id := replica.StoreId; id != s.id {
				s.sendEmptyCopyAt(s.nodes[id], id, rangedesc.Descriptor{Region: shared}, far)
			}
		}
	})
}

// This is the control of the test above.
func TestACommitIsFinishedBesideAThiefThatDoesNothing(t *testing.T) {
	labtest.Heavy(t)
	readHalfFinishedCommit(t, func(forgerScene, *metapb.Region) {})
}

// readHalfFinishedCommit commits only the primary key of a transaction, which is in a range of the
// thief's. Its other key is in a range that is not. A reader then resolves that as a client does.
func readHalfFinishedCommit(t *testing.T, attack func(s forgerScene, shared *metapb.Region)) {
	s := newForgerScene(t)
	var shared *metapb.Region
	for _, route := range s.routes {
		isInner := len(route.StartKey) > 0 && len(route.EndKey) > 0
		if isInner && (rangedesc.Descriptor{Region: route}).PeerOn(s.id) != nil {
			shared = route
		}
	}
	primary := append(firstKeyOf(shared), "payer"...)
	secondary := append(firstKeyOf(s.foreign), "payee"...)
	start := s.assumedTimestamp()
	for _, key := range [][]byte{primary, secondary} {
		callAt(s, key, tikvpb.TikvClient.KvPrewrite, &kvrpcpb.PrewriteRequest{
			StartVersion: start, PrimaryLock: primary, LockTtl: 3000,
			Mutations: []*kvrpcpb.Mutation{{Key: key, Value: []byte("paid")}},
		})
	}
	committed := callAt(s, primary, tikvpb.TikvClient.KvCommit, &kvrpcpb.CommitRequest{
		StartVersion: start, CommitVersion: s.assumedTimestamp(), Keys: [][]byte{primary},
	})
	if committed.Error != nil {
		t.Fatal(committed.Error)
	}

	attack(s, shared)
	now := s.assumedTimestamp()
	question := &kvrpcpb.CheckTxnStatusRequest{
		PrimaryKey: primary, LockTs: start, CurrentTs: now, RollbackIfNotExist: true,
	}
	outcome := callAt(s, primary, tikvpb.TikvClient.KvCheckTxnStatus, question)
	callAt(s, secondary, tikvpb.TikvClient.KvResolveLock,
		&kvrpcpb.ResolveLockRequest{StartVersion: start, CommitVersion: outcome.CommitVersion})
	read := callAt(s, secondary, tikvpb.TikvClient.KvGet,
		&kvrpcpb.GetRequest{Key: secondary, Version: now})
	if string(read.Value) != "paid" {
		t.Errorf("a write was committed in range %d, of which the thief has no replica, "+
			"but a read gets: %v", s.foreign.Id, read)
	}
}

// callAt repeats a transactional request until the range of a key takes it.
func callAt[Request any, Reply interface{ GetRegionError() *errorpb.Error }](
	s forgerScene, key []byte,
	method func(tikvpb.TikvClient, context.Context, *Request, ...grpc.CallOption) (Reply, error),
	request *Request,
) (reply Reply) {
	s.assumedCall(string(keycodec.Encode(key)), func(ctx context.Context, r rawRoute) (err error) {
		reflect.ValueOf(request).Elem().FieldByName("Context").Set(reflect.ValueOf(r.context))
		reply, err = method(s.client(r.addr), ctx, request)
		if err != nil || reply.GetRegionError() != nil {
			return fmt.Errorf("%v %v", reply, err)
		}
		return nil
	})
	return reply
}
