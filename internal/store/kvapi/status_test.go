package kvapi_test

import (
	"errors"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/standin"
)

func openDB(t *testing.T, cluster *standin.Cluster, options ...txn.Option) *txn.DB {
	db := must(txn.Open(t.Context(), cluster.Addrs, options...))
	t.Cleanup(func() { db.Close() })
	return db
}

func TestNoQuestionCallsACommittedTransactionRolledBack(t *testing.T) {
	ctx := t.Context()
	db := openDB(t, standin.Start(t))
	paid := must(db.Begin(ctx))
	must(paid.Get(ctx, []byte("limit")))
	paid.Put([]byte("ann"), []byte("90"))
	id := paid.ID()
	ok(paid.Commit(ctx))
	for range 2 { // The first question must leave nothing that misleads the second.
		for key, startTS := range map[string]client.Timestamp{
			"limit": paid.StartTS(), "": paid.StartTS(), "ann": paid.CommitTS(),
		} {
			status, err := db.TxnStatus(ctx, startTS, []byte(key))
			if !errors.Is(err, txn.ErrUndetermined) {
				t.Errorf("at %q, the transaction is %v: %v", key, status.State, err)
			}
		}
	}
	for length := range len(id) {
		if status, err := db.StatusOf(ctx, id[:length]); err == nil {
			t.Errorf("by the damaged ID %q, the transaction is %v", id[:length], status.State)
		}
	}
	want := txn.Status{State: txn.Committed, CommitTS: paid.CommitTS()}
	byKey := must(db.TxnStatus(ctx, paid.StartTS(), paid.Primary()))
	if byID := must(db.StatusOf(ctx, id)); byID != want || byKey != want {
		t.Errorf("the transaction is %v by its ID, and %v by its primary key", byID, byKey)
	}
}

func TestAnIDSettlesATransactionThatHasLockedNothing(t *testing.T) {
	ctx := t.Context()
	db := openDB(t, standin.Start(t))
	for _, key := range []string{"", "ann"} {
		late := must(db.Begin(ctx))
		late.Put([]byte(key), []byte("90"))
		if status := must(db.StatusOf(ctx, late.ID())); status.State != txn.RolledBack {
			t.Errorf("the transaction is %v", status.State)
		}
		if err := late.Commit(ctx); !errors.Is(err, txn.ErrConflict) {
			t.Errorf("a transaction that was called rolled back has ended in: %v", err)
		}
	}
}

func TestATransactionThatHasOutgrownItsIDDoesNotCommit(t *testing.T) {
	early := must(openDB(t, standin.Start(t)).Begin(t.Context()))
	early.Put([]byte("bob"), []byte("110"))
	early.ID()
	early.Put([]byte("ann"), []byte("90"))
	if early.Commit(t.Context()) == nil {
		t.Error("it has committed with another primary key than its ID names")
	}
}

func TestASecondaryKeyGivesNoVerdictOnALostCommit(t *testing.T) {
	withEachLostCommit(t, func(s lostCommit) {
		ok(s.db.Put(s.Context(), s.secondary, []byte("refunded")))
		status, err := s.db.TxnStatus(s.Context(), client.Timestamp(s.startTS), s.secondary)
		if !errors.Is(err, txn.ErrUndetermined) {
			s.Errorf("TxnStatus has a verdict: %v, %v", status.State, err)
		}
	})
}
