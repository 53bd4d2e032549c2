package safety

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/onekey"
)

func (s *storage) timestampAt(member *cluster.Node) (uint64, error) {
	conn, err := s.GRPC(member)
	s.must(err)
	defer conn.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	return onekey.FromCoordinator(pdpb.NewPDClient(conn), s.header)(ctx)
}

// One member and seven keepers of nine are cut off, and recover on a false word, so only the roll
// stops the old majority. Its operator sees seven dead nodes that hold no data.
func TestAnOldMajorityCannotServeAgainByRemovingTheKeepers(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 3, Stores: 9, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitKeepers(9)
	oldLeader := labtest.Leader(t, s.Cluster)
	alone := cluster.Except(s.Members, oldLeader)[0]
	holder, route, _ := s.leaderOf("x")
	oldSide := append(cluster.Except(s.Members, alone), holder)
	for _, p := range route.region.Peers {
		if n := s.Stores[p.StoreId-1]; n != holder && len(oldSide) < 4 {
			oldSide = append(oldSide, n)
		}
	}
	args := []string{"--yes", "--addr", oldLeader.Addr}
	for _, n := range cluster.Except(s.Stores, oldSide...) {
		args = append(args, fmt.Sprint(s.nodeID(n)))
	}
	cluster.Partition(oldSide, cluster.Except(s.Nodes(), oldSide...))
	labtest.Await(t, func() error {
		_, err := labtest.RunNaming(t, alone.OnMachine("recover", "--yes", "--addr", alone.Addr)...)
		return err
	})
	var refusal error
	labtest.Await(t, func() error {
		_, refusal = labtest.Run(t, slices.Concat([]string{"node", "remove"}, args)...)
		if cluster.SwitchedOffFlag(fmt.Sprint(refusal)) != nil {
			return nil
		}
		return refusal
	})
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); {
		var earlier uint64
		labtest.Await(t, func() (err error) {
			earlier, err = s.timestampAt(alone)
			return err
		})
		if later, err := s.timestampAt(oldLeader); err == nil {
			t.Fatalf("both groups serve: the old one gave %d after %d", later, earlier)
		}
	}
	if refusal == nil {
		t.Fatal("the command did not ask whether the keepers are switched off")
	}

	// Once that is true, the operator's word lets the old group go on.
	for _, n := range cluster.Except(s.Nodes(), oldSide...) {
		n.Kill()
	}
	args = slices.Concat([]string{"node", "remove"}, args, cluster.SwitchedOffFlag(refusal.Error()))
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, args...)
		return err
	})
	labtest.Await(t, func() error {
		_, err := s.timestampAt(oldLeader)
		return err
	})
}
