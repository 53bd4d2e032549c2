package kvapi_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/tikv/client-go/v2/oracle"

	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

func TestAClientOutlivesALostCommitWithoutTLS(t *testing.T) {
	writeAfterLostCommit(t, false)
}

func TestAClientOutlivesALostCommitUnderTLS(t *testing.T) {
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

// A client learns of a commit, and the primary key is then locked again, as it is after a rebuild
// from a replica that lagged. client-go never asks for that lock to be resolved.
func TestAClientReadsAPrimaryKeyWhoseCommitIsLost(t *testing.T) {
	for name, checksOutcomes := range map[string]bool{"without TLS": false, "under TLS": true} {
		t.Run(name, func(t *testing.T) { readAfterLostCommit(t, checksOutcomes) })
	}
}

func readAfterLostCommit(t *testing.T, checksOutcomes bool) {
	s := newLockScene(t)
	s.cluster.ChecksOutcomes.Store(checksOutcomes)
	primary := []byte("a")
	startTS := s.now()
	lock := func() {
		must(s.node.KvPrewrite(t.Context(), &kvrpcpb.PrewriteRequest{
			Context: s.route("a"), StartVersion: startTS, PrimaryLock: primary, LockTtl: 1,
			Mutations: []*kvrpcpb.Mutation{{Key: primary, Value: []byte("paid")}},
		}))
	}
	lock()
	must(s.node.KvCommit(t.Context(), &kvrpcpb.CommitRequest{
		Context: s.route("a"), Keys: [][]byte{primary},
		StartVersion: startTS, CommitVersion: s.now(),
	}))
	if !must(s.txns.GetLockResolver().GetTxnStatus(startTS, 0, primary)).IsCommitted() {
		t.Fatal("the transaction was not committed")
	}
	lower, upper := mvcc.Span(keycodec.Encode(primary), keycodec.Encode([]byte("m")))
	labtest.Must(t, s.cluster.DB.DeleteRange(lower, upper, pebble.NoSync))
	lock()

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	found, err := s.txns.GetSnapshot(s.now()).BatchGet(ctx, [][]byte{primary})
	if err != nil || len(found) != 0 {
		t.Errorf("the client read %v (%v)", found, err)
	}
}

// A node with a stolen certificate can ask for any transaction to be ended, at any key.
func TestOnlyAnAbandonedTransactionIsEndedForAnotherNode(t *testing.T) {
	s := newLockScene(t)
	ctx := t.Context()
	for name, c := range map[string]struct {
		age time.Duration
		// primaryTTL is in ms. If it is 0, the primary key is not locked.
		primaryTTL               uint64
		commits, asksAtSecondary bool
		wantsRollback            bool
	}{
		"absent":    {age: time.Minute, wantsRollback: true},
		"expired":   {age: time.Minute, primaryTTL: 1, wantsRollback: true},
		"young":     {age: 100 * time.Millisecond},
		"alive":     {age: time.Minute, primaryTTL: 600_000},
		"committed": {age: time.Minute, primaryTTL: 1, commits: true},
		"a secondary as primary": {
			age: time.Minute, primaryTTL: 1, commits: true, asksAtSecondary: true,
		},
	} {
		primary := []byte("a" + name)
		secondary := []byte("z" + name)
		began := oracle.GetTimeFromTS(s.now()).Add(-c.age)
		startTS := oracle.GoTimeToTS(began)
		lock := func(key []byte, ttl uint64) {
			must(s.node.KvPrewrite(ctx, &kvrpcpb.PrewriteRequest{
				Context: s.route(string(key)), StartVersion: startTS, PrimaryLock: primary,
				LockTtl: ttl, Mutations: []*kvrpcpb.Mutation{{Key: key}},
			}))
		}
		lock(secondary, 1)
		if c.primaryTTL != 0 {
			lock(primary, c.primaryTTL)
		}
		if c.commits {
			must(s.node.KvCommit(ctx, &kvrpcpb.CommitRequest{
				Context: s.route("a"), Keys: [][]byte{primary},
				StartVersion: startTS, CommitVersion: s.now(),
			}))
		}
		txn := kvapi.Txn{StartTS: startTS, Primary: string(primary)}
		if c.asksAtSecondary {
			txn.Primary = string(secondary)
		}
		labtest.Must(t, s.cluster.Expire(ctx, txn))
		if name == "young" && time.Since(began) >= 3*time.Second {
			continue // The machine has stalled, and the transaction may have grown old.
		}
		outcome := kvapi.OutcomeHere(ctx, s.cluster, txn)
		isRolledBack := outcome.IsDecided && outcome.CommitTS == 0
		if isRolledBack != c.wantsRollback {
			t.Errorf("%s: the outcome is %+v", name, outcome)
		}
	}
}
