package txntest

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/routecheck"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestADeadReplicaCostsNoLookups(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: ranges, TLS: true})
	ctx := labtest.Context(t)
	db := labtest.DB(t, c)
	key := keyIn(1, "a")
	labtest.Must(t, db.Put(ctx, key, []byte("paid")))
	c.Stores[0].Kill()
	lookups := func() (sum float64) {
		for _, member := range c.Members {
			count, err := c.Metric(ctx, member,
				`meridian_gated_work_total{class="lookups",outcome="started"}`)
			labtest.Must(t, err)
			sum += count
		}
		return sum
	}
	// The first requests may meet an election, and storage nodes make lookups of their own.
	labtest.Await(t, func() error {
		before := lookups()
		for range 10 {
			expectValue(t, db, key, "paid")
		}
		if after := lookups(); before == 0 || after != before {
			return fmt.Errorf("10 reads took the lookups from %v to %v", before, after)
		}
		return nil
	})
}

// The holder does not hear the range's leader. So it misses the thief's removal, and also its own
// if the planner replaces it first.
func TestAPinDoesNotOutlastAMoveThatItsHolderHasMissed(t *testing.T) {
	c := labtest.Start(t,
		cluster.Config{Stores: 6, Racks: 6, Ranges: ranges, TLS: true, Faulty: true})
	ctx := labtest.Context(t)
	labtest.Await(t, func() error { return second(operate(t, c, "pause")) })
	key := keyIn(1, "a")
	labtest.Must(t, labtest.DB(t, c).Put(ctx, key, []byte("old")))
	old := routeOf(t, c, key)
	thief := old.Replicas[1]
	holder := old.Replicas[2]
	labtest.Await(t, func() error { return askForPin(t, c, old, holder) })

	cluster.Partition(nodeOf(c, holder), nodeOf(c, old.Replicas[0]))
	labtest.Await(t, func() error { return askForPin(t, c, old, holder) })
	labtest.Await(t, func() error {
		replicas := routeOf(t, c, key).Replicas
		hasLeft := !slices.Contains(replicas, thief)
		isPinned := askForPin(t, c, old, holder) == nil
		if hasLeft && isPinned {
			t.Fatal("the old route is still pinned")
		} else if hasLeft {
			return nil
		}
		spares := slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6}, func(node uint64) bool {
			isOn := func(r client.Replica) bool { return r.Node == node }
			return node == holder.Node || slices.ContainsFunc(replicas, isOn)
		})
		_, err := operate(t, c, "range", "move", "--key", string(key),
			"--from", fmt.Sprint(thief.Node), "--to", fmt.Sprint(spares[0]))
		return fmt.Errorf("the replica had not moved: %v", err)
	})
}

func nodeOf(c *cluster.Cluster, replica client.Replica) []*cluster.Node {
	isOther := func(n *cluster.Node) bool { return n.Addr != replica.Addr }
	return slices.DeleteFunc(slices.Clone(c.Stores), isOther)
}

func askForPin(t *testing.T, c *cluster.Cluster, route *client.Route, at client.Replica) error {
	db := labtest.DB(t, c)
	defer db.Close()
	now, err := db.Timestamp(t.Context())
	labtest.Must(t, err)
	conn, err := c.GRPC(nodeOf(c, at)[0])
	labtest.Must(t, err)
	defer conn.Close()
	question := routecheck.Question{
		Cluster: route.Cluster, Node: at.Node, Timestamp: uint64(now), WantsPins: true,
		Claims: []routecheck.Claim{{
			Range: route.Range, Version: route.Epoch.Version, ConfVer: route.Epoch.ConfVer,
			Replicas: uint64(len(route.Replicas)),
		}},
	}
	request := &kvrpcpb.KvPair{Value: question.Encode()}
	reply := new(kvrpcpb.KvPair)
	err = conn.Invoke(t.Context(), routecheck.Method, request, reply)
	if err == nil && reply.Value[0]&routecheck.Pinned == 0 {
		return fmt.Errorf("node %d has no pin", at.Node)
	}
	return err
}
