package safety

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/stock"
	"github.com/ledgerline/meridian/internal/trust"
)

// loseACommit makes two payments, and rebuilds their range from a survivor that has only the first.
func loseACommit(t *testing.T, admitsClientGo bool) (_ *cluster.Cluster, kept, lost *txn.Txn) {
	s := startStorage(t,
		cluster.Config{Members: 1, Stores: 3, Ranges: 1, AdmitsClientGo: admitsClientGo})
	ctx := t.Context()
	db := labtest.DB(t, s.Cluster)
	pay := func(key string) (paid *txn.Txn) {
		labtest.Await(t, func() error {
			return db.Update(ctx, func(tx *txn.Txn) error {
				paid = tx
				tx.Put([]byte(key), []byte("paid"))
				return nil
			})
		})
		return paid
	}
	kept = pay("kept")
	s.awaitQuiescence()
	leader, _, followers := s.leaderOf("lost")
	survivor := followers[0]
	s.must(survivor.Stop())
	lost = pay("lost")
	gone := []*cluster.Node{leader, followers[1]}
	for _, n := range gone {
		n.Kill()
	}
	s.must(survivor.Start())
	s.mustRecoverAll(s.recoverArgs(gone)[2:]...)
	return s.Cluster, kept, lost
}

// A gateway that hears "rolled back" pays again, although other ranges may have kept their half.
func TestACommitThatARebuildHasLostIsNotCalledRolledBack(t *testing.T) {
	c, kept, lost := loseACommit(t, false)
	ctx := t.Context()
	db := labtest.DB(t, c)
	status, err := db.TxnStatus(ctx, kept.StartTS(), kept.Primary())
	if err != nil || status.State != txn.Committed {
		t.Errorf("a commit that the survivor has is called %v: %v", status.State, err)
	}
	for range 2 { // The first question leaves a rollback record.
		status, err := db.TxnStatus(ctx, lost.StartTS(), lost.Primary())
		if !errors.Is(err, txn.ErrUndetermined) {
			t.Errorf("a commit that was lost is called %v: %v", status.State, err)
		}
	}
}

func TestClientGoIsNotToldThatALostCommitWasRolledBack(t *testing.T) {
	c, _, lost := loseACommit(t, true)
	bare, err := stock.Txn(t.Context(), c.Addrs(), c.Certs(trust.Gateway))
	labtest.Must(t, err)
	defer bare.Close()
	status, err := bare.GetLockResolver().GetTxnStatus(uint64(lost.StartTS()), 0, lost.Primary())
	if err == nil && status.IsRolledBack() {
		t.Error("a commit that was lost is called rolled back")
	}
	if !strings.Contains(fmt.Sprint(err), "the outcome is unknown") {
		t.Errorf("the question about a lost commit got %v, %v", status, err)
	}
}
