package kvapi_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

func TestAClientOutlivesALostCommitWithoutTLS(t *testing.T) {
	writeAfterLostCommit(t, false)
}

func TestAClientOutlivesALostCommitUnderTLS(t *testing.T) {
	knownbug.Expect(t, "cached-lost-outcome", "the client stays stuck")
	writeAfterLostCommit(t, true)
}

// writeAfterLostCommit has a client learn of a commit, and then empties the range of the primary
// key, as `meridian range recover` may. The client then writes the transaction's other key.
func writeAfterLostCommit(t *testing.T, checksOutcomes bool) {
	s := newLockScene(t)
	s.cluster.ChecksOutcomes.Store(checksOutcomes)
	primary := []byte("a")
	startTS := s.now()
	for _, key := range []string{"a", "z"} {
		must(s.node.KvPrewrite(t.Context(), &kvrpcpb.PrewriteRequest{
			Context: s.route(key), StartVersion: startTS, PrimaryLock: primary, LockTtl: 1,
			Mutations: []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte("paid")}},
		}))
	}
	must(s.node.KvCommit(t.Context(), &kvrpcpb.CommitRequest{
		Context: s.route("a"), Keys: [][]byte{primary},
		StartVersion: startTS, CommitVersion: s.now(),
	}))
	if !must(s.txns.GetLockResolver().GetTxnStatus(startTS, 0, primary)).IsCommitted() {
		t.Fatal("the transaction was not committed")
	}
	lower, upper := mvcc.Span(keycodec.Encode(primary), keycodec.Encode([]byte("m")))
	labtest.Must(t, s.cluster.DB.DeleteRange(lower, upper, pebble.NoSync))

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for {
		txn := must(s.txns.Begin())
		labtest.Must(t, txn.Set([]byte("z"), []byte("refunded")))
		err := txn.Commit(ctx)
		if err == nil {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("the client stays stuck: %v", err)
		}
	}
}
