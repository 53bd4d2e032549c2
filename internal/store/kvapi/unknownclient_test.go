package kvapi_test

import (
	"context"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/standin"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/store/kvapi"
)

// asFaultyStranger makes our client an unknown one, which commits just after its start timestamp.
func asFaultyStranger(
	ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	switch r := request.(type) {
	case *kvrpcpb.PrewriteRequest:
		r.Context.RequestSource = ""
		r.MinCommitTs = 0
	case *kvrpcpb.CommitRequest:
		r.Context.RequestSource = ""
		r.CommitVersion = r.StartVersion + 1
	}
	err := invoke(ctx, method, request, reply, conn, options...)
	if r, ok := reply.(*kvrpcpb.CommitResponse); ok && r.GetError().GetCommitTsExpired() != nil {
		r.Error = &kvrpcpb.KeyError{Abort: "this client tries no second timestamp"}
	}
	return err
}

func TestAnUnknownClientsOldCommitTimestampChangesNoSnapshot(t *testing.T) {
	for name, primary := range map[string]string{"at the primary": "z", "at a secondary": "a"} {
		t.Run(name, func(t *testing.T) {
			cluster := standin.Start(t)
			cluster.SplitAt(keycodec.Encode([]byte("m")))
			cluster.SetAdmission(kvapi.Refused)
			ctx := t.Context()
			own := must(stock.DB(ctx, cluster.Addrs, ""))
			defer own.Close()
			other := must(stock.DB(ctx, cluster.Addrs, "", txn.WithInterceptor(asFaultyStranger)))
			defer other.Close()
			ok(own.Put(ctx, []byte("z"), []byte("old")))

			in := must(other.Begin(ctx))
			in.Put([]byte(primary), []byte("new"))
			in.Put([]byte("z"), []byte("new"))
			snapshotTS := must(own.Timestamp(ctx))
			says(t, "old", string(must(own.Snapshot(snapshotTS).Get(ctx, []byte("z")))))
			if in.Commit(ctx) == nil {
				t.Error("a commit below a read was confirmed")
			}
			says(t, "old", string(must(own.Snapshot(snapshotTS).Get(ctx, []byte("z")))))
		})
	}
}
