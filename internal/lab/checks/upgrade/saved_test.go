package upgrade

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// Processes that have only just stopped still count as up, so the level rises on two members.
func TestFinalizingIsNotConfirmedUntilItIsSaved(t *testing.T) {
	r := startRolloutFrom(t, labtest.Release020.Binary(t), labtest.Binary(t))
	labtest.Must(t, r.roll(r.next, slices.Concat(r.Stores, r.Members)...))
	r.load.finish(t)
	leader := labtest.Leader(t, r.Cluster)
	follower := slices.IndexFunc(r.Members, func(m *cluster.Node) bool { return m != leader })
	frozen := append(slices.Clone(r.Stores), r.Members[follower])
	for _, n := range frozen {
		n.Freeze()
	}
	outcome := make(chan error, 1)
	go func() {
		outcome <- httpjson.Call(t.Context(), r.Dialer().HTTP(), http.MethodPost, leader.Addr,
			admin.FinalizePath, struct{}{}, new(admin.Finalized))
	}()
	select {
	case err := <-outcome:
		if err == nil {
			t.Error("finalizing is confirmed, though neither every member nor any keeper has it")
		}
		outcome <- err
	case <-time.After(3 * time.Second):
	}
	for _, n := range frozen {
		n.Thaw()
	}
	<-outcome
	r.operate(r.next, "upgrade", "finalize", "--yes")
}
