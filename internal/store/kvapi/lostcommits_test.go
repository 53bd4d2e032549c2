package kvapi_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	tikverr "github.com/tikv/client-go/v2/error"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// lostCommit is a transaction as a rebuild of its primary key's range leaves it. Its secondary key,
// in another range, is still locked.
type lostCommit struct {
	lockScene
	db                 *txn.DB
	startTS            uint64
	primary, secondary []byte
}

// withEachLostCommit runs a test for a survivor that has the primary lock, and one that has not.
func withEachLostCommit(t *testing.T, test func(lostCommit)) {
	for name, locked := range map[string][]string{"lock kept": {"a", "z"}, "lock lost": {"z"}} {
		for _, checksOutcomes := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, TLS %v", name, checksOutcomes), func(t *testing.T) {
				s := lostCommit{
					lockScene: newLockScene(t), primary: []byte("a"), secondary: []byte("z"),
				}
				s.cluster.ChecksOutcomes.Store(checksOutcomes)
				s.db = must(txn.Open(t.Context(), s.cluster.Addrs))
				defer s.db.Close()
				s.startTS = s.now()
				for _, key := range locked {
					must(s.node.KvPrewrite(t.Context(), &kvrpcpb.PrewriteRequest{
						Context: s.route(key), StartVersion: s.startTS, PrimaryLock: s.primary,
						LockTtl:   1,
						Mutations: []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte("paid")}},
					}))
				}
				s.cluster.MarkRebuilt(keycodec.Encode(s.primary), s.now())
				test(s)
			})
		}
	}
}

// expectUnknown asks for the outcome in every way that there is.
func (s lostCommit) expectUnknown() {
	var status txn.Status
	var err error
	labtest.Await(s.T, func() error {
		status, err = s.db.TxnStatus(s.Context(), client.Timestamp(s.startTS), s.primary)
		if err == nil && status.State == txn.Pending {
			return errors.New("the primary lock has not expired")
		}
		return nil
	})
	if !errors.Is(err, txn.ErrUndetermined) {
		s.Errorf("TxnStatus has a verdict: %v, %v", status.State, err)
	}
	stock, err := s.txns.GetLockResolver().GetTxnStatus(s.startTS, 0, s.primary)
	if !strings.Contains(fmt.Sprint(err), "the outcome is unknown") {
		s.Errorf("GetTxnStatus has a verdict: %v, %v", stock, err)
	}
	rollback := must(s.node.KvBatchRollback(s.Context(), &kvrpcpb.BatchRollbackRequest{
		Context: s.route("a"), StartVersion: s.startTS, Keys: [][]byte{s.primary},
	}))
	if !strings.Contains(rollback.Error.GetAbort(), "the outcome is unknown") {
		s.Errorf("BatchRollback has a verdict: %v", rollback)
	}
}

func TestNoCallerIsToldThatALostCommitWasRolledBack(t *testing.T) {
	withEachLostCommit(t, func(s lostCommit) {
		s.expectUnknown()
		later, err := s.txns.GetLockResolver().GetTxnStatus(s.now(), 0, s.primary)
		if err != nil || !later.IsRolledBack() {
			s.Errorf("a transaction from after the rebuild got %v, %v", later, err)
		}
	})
}

func TestEveryClientGetsPastTheLocksOfALostCommit(t *testing.T) {
	for name, meet := range map[string]func(s lostCommit, key []byte) error{
		"client-go reads": func(s lostCommit, key []byte) error {
			value, err := s.txns.GetSnapshot(s.now()).Get(s.Context(), key)
			if tikverr.IsErrNotFound(err) {
				return nil
			}
			return fmt.Errorf("read %v, %v", value, err)
		},
		"client-go writes": func(s lostCommit, key []byte) error {
			refund := must(s.txns.Begin())
			ok(refund.Set(key, []byte("refunded")))
			return refund.Commit(s.Context())
		},
		"client-go collects": func(s lostCommit, _ []byte) error {
			_, err := s.txns.GC(s.Context(), s.now())
			return err
		},
		"txn reads": func(s lostCommit, key []byte) error {
			if value, err := s.db.Get(s.Context(), key); value != nil || err != nil {
				return fmt.Errorf("read %q, %v", value, err)
			}
			return nil
		},
		"txn writes": func(s lostCommit, key []byte) error {
			return s.db.Put(s.Context(), key, []byte("refunded"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withEachLostCommit(t, func(s lostCommit) {
				for _, key := range [][]byte{s.secondary, s.primary} {
					if err := meet(s, key); err != nil {
						s.Errorf("the client is stopped at %q: %v", key, err)
					}
				}
				s.expectUnknown() // client-go must not have cached what it was told.
			})
		})
	}
}

func TestEachGuardOfALostCommitIsMissedWhenRemoved(t *testing.T) {
	const (
		asks   = "TestNoCallerIsToldThatALostCommitWasRolledBack"
		passes = "TestEveryClientGetsPastTheLocksOfALostCommit"
		node   = "internal/store/kvapi/lostcommits.go"
	)
	for name, m := range map[string]struct{ test, says, file, old, replacement string }{
		"no mark": {asks, " TxnStatus has a verdict", node,
			"status.Action = txn.ActionRolledBackAcrossRebuild",
			"_ = txn.ActionRolledBackAcrossRebuild"},
		"the mark is ignored": {asks, " TxnStatus has a verdict", "client/txn/status.go",
			"action == ActionRolledBackAcrossRebuild {", "action == -1 {"},
		"no refusal": {asks, "GetTxnStatus has a verdict", node,
			"status.Error = mayBeLost(req.LockTs)", ""},
		"a rollback is confirmed": {asks, "BatchRollback has a verdict", node,
			"rollback.Error = mayBeLost(startTS)", ""},
		"no mark for resolvers": {passes, "GetTxnStatus has a verdict", node,
			"req.LockTs >= result.Rebuilt", "req.LockTs >= result.Rebuilt || " +
				"(isFromResolver(req) && !isFromOwnClient(req.Context))"},
		"a reader must ask twice": {passes, "the client is stopped", node,
			"decisive.RollbackIfNotExist = true", ""},
		"the collector is refused": {passes, "the client is stopped", node,
			"req.CurrentTs == math.MaxUint64", "req.CurrentTs == math.MaxUint64-1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: m.file, Old: m.old, New: m.replacement}
			mutant.Caught(t, "./internal/store/kvapi", m.test, m.says, edit)
		})
	}
}

// The survivor's log may hold a commit that its range had overruled.
func TestNoCallerIsToldThatARevivedCommitHolds(t *testing.T) {
	s := newLockScene(t)
	db := must(txn.Open(t.Context(), s.cluster.Addrs))
	defer db.Close()
	payment := must(db.Begin(t.Context()))
	payment.Put([]byte("a"), []byte("paid"))
	s.cluster.MarkReplaying(keycodec.Encode(payment.Primary()))
	ok(payment.Commit(t.Context()))
	s.cluster.MarkRebuilt(keycodec.Encode(payment.Primary()), s.now())
	if status, err := db.StatusOf(t.Context(), payment.ID()); !errors.Is(err, txn.ErrUndetermined) {
		t.Errorf("StatusOf has a verdict: %v, %v", status.State, err)
	}
	resolver := s.txns.GetLockResolver()
	stock, err := resolver.GetTxnStatus(uint64(payment.StartTS()), 0, payment.Primary())
	if !strings.Contains(fmt.Sprint(err), "the outcome is unknown") {
		t.Errorf("GetTxnStatus has a verdict: %v, %v", stock, err)
	}
}
