package kvapi_test

import (
	"context"
	"errors"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/standin"
	"github.com/ledgerline/meridian/internal/lab/stock"
)

// A later read comes before a transaction's prewrites, and its secondary key is left locked.
func TestOurOwnClientMakesNoNodeAskAnother(t *testing.T) {
	cluster := standin.Start(t)
	cluster.ChecksOutcomes.Store(true)
	cluster.SplitAt(keycodec.Encode([]byte("m")))
	ctx := t.Context()
	db := must(stock.DB(ctx, cluster.Addrs, "", txn.WithInterceptor(func(
		ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		if commit, ok := request.(*kvrpcpb.CommitRequest); ok && commit.Keys[0][0] == 'z' {
			return errors.New("lost on the way")
		}
		return invoke(ctx, method, request, reply, conn, options...)
	})))
	defer db.Close()
	ok(db.Update(ctx, func(in *txn.Txn) error {
		in.Put([]byte("a"), []byte("paid"))
		in.Put([]byte("z"), []byte("paid"))
		_, err := db.Get(ctx, []byte("z"))
		return err
	}))
	says(t, "paid", string(must(db.Get(ctx, []byte("z")))))
	if asked := cluster.Questions.Load(); asked != 0 {
		t.Errorf("the node has asked %d questions", asked)
	}
}

func TestMutantsOfAdmissionAreCaught(t *testing.T) {
	const (
		asksNobody = "TestOurOwnClientMakesNoNodeAskAnother"
		unnoted    = "TestAdmittingClientGoIsSafeAgainstReadsThatWentUnnoted"
	)
	for name, m := range map[string]struct{ run, file, old, new, says string }{
		"every prewrite tells the primary": {asksNobody, "calls.go",
			"if isFromOwnClient(req.Context) {", "if admission == Refused {",
			"the node has asked"},
		"every outcome is checked": {asksNobody, "calls.go",
			"(isFromOwnClient(req.Context) || !s.ranges.PeersMayLie())", "!s.ranges.PeersMayLie()",
			"the node has asked"},
		"reads before the switch are forgotten": {unnoted, "readmarks.go",
			"m.implausibleAt = m.issued.Mark()", "", "a snapshot has changed"},
		"reads after the switch are forgotten": {"TestAPrimaryLockIsRaised", "readmarks.go",
			"unknownUntil = m.issued.asks.Load()", "", "min_commit_ts is"},
	} {
		t.Run(name, func(t *testing.T) {
			mutant.Caught(t, "./internal/store/kvapi", m.run, m.says,
				mutant.Edit{File: "internal/store/kvapi/" + m.file, Old: m.old, New: m.new})
		})
	}
}
