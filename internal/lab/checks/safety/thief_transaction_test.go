package safety

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// The commit of the second key is held back, and is lost if the client confirms the payment without
// it. The thief then erases the range of the primary key, with its record of the commit.
func TestAThiefCannotUndoAConfirmedWriteInARangeThatItHasNoReplicaOf(t *testing.T) {
	s := newForgerScene(t)
	ctx := labtest.Context(t)
	var shared *metapb.Region
	for _, route := range s.routes {
		isEarlier := len(route.StartKey) > 0 && string(route.StartKey) < string(s.foreign.StartKey)
		if isEarlier && (rangedesc.Descriptor{Region: route}).PeerOn(s.id) != nil {
			shared = route
		}
	}
	primary := append(firstKeyOf(shared), "payer"...)
	secondary := append(firstKeyOf(s.foreign), "payee"...)
	var isConfirmed atomic.Bool
	db := labtest.DB(t, s.Cluster, txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		commit, _ := request.(*kvrpcpb.CommitRequest)
		if commit != nil && bytes.Equal(commit.Keys[0], secondary) {
			time.Sleep(time.Second)
			if isConfirmed.Load() {
				return errors.New("lost on the way")
			}
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}))
	s.must(db.Update(ctx, func(in *txn.Txn) error {
		in.Put(primary, []byte("paid"))
		in.Put(secondary, []byte("paid"))
		return nil
	}))
	isConfirmed.Store(true)
	const far = 1 << 20
	for _, replica := range shared.Peers {
		if id := replica.StoreId; id != s.id {
			s.sendEmptyCopyAt(s.nodes[id], id, rangedesc.Descriptor{Region: shared}, far)
		}
	}
	if erased, err := db.Get(ctx, primary); erased != nil || err != nil {
		t.Fatalf("the thief has not erased its own half: %q, %v", erased, err)
	}
	if value, err := db.Get(ctx, secondary); string(value) != "paid" {
		t.Errorf("a write was confirmed in range %d, of which the thief has no replica, "+
			"but a read gets %q: %v", s.foreign.Id, value, err)
	}
}

func TestACommitThatIsConfirmedAtItsPrimaryKeyIsUndone(t *testing.T) {
	mutant.Caught(t, "./internal/lab/checks/safety", "TestAThiefCannotUndoAConfirmedWrite",
		"a write was confirmed",
		mutant.Edit{File: "client/txn/commit.go", Old: "c.db.certs == nil", New: "true"})
}

// Only the primary key of a transaction is committed, which is in a range of the thief's. Its other
// key is in a range that is not. A reader then resolves that as client-go does.
func TestACommitIsFinishedBesideAThiefThatDoesNothing(t *testing.T) {
	labtest.Heavy(t)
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
