package safety

import (
	"context"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// startWithAFullFollower is a group of three in which one follower's disk is full.
func startWithAFullFollower(t *testing.T) (c *cluster.Cluster, leader, healthy *cluster.Node) {
	c = labtest.Start(t, cluster.Config{Faulty: true})
	watchOrder(t, c, c.Members...)
	time.Sleep(2 * time.Second)
	c.Members[2].Host.FillDisk()
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "member", "handover", "a", "--addr", c.AddrFlag())
		return err
	})
	time.Sleep(2 * time.Second)
	return c, c.Members[0], c.Members[1]
}

// takePastTheCeiling takes as many timestamps as the peak load does in 20 s, which is more than is
// left below a ceiling that does not rise. It returns how many it got within the time.
func takePastTheCeiling(
	t *testing.T, c *cluster.Cluster, n *cluster.Node, within time.Duration,
) (got, wanted int) {
	const count = 100_000
	wanted = 30_000_000
	conn, err := c.GRPC(n)
	labtest.Must(t, err)
	defer conn.Close()
	request := &pdpb.TsoRequest{
		Header: &pdpb.RequestHeader{ClusterId: labtest.Status(t, c, n).Cluster}, Count: count,
	}
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	_ = cluster.Await(ctx, func() error {
		stream, err := pdpb.NewPDClient(conn).Tso(ctx)
		for err == nil && got < wanted {
			_ = stream.Send(request)
			_, err = stream.Recv()
			if err == nil {
				got += count
			}
		}
		return err
	})
	return got, wanted
}

// docs/recovery.md: "A removal that would leave no running majority is refused." A member whose
// disk is full can commit nothing, so it is no part of such a majority.
func TestARemovalThatLeavesAFullDiskInEveryMajorityIsRefused(t *testing.T) {
	t.Parallel()
	c, leader, healthy := startWithAFullFollower(t)
	_, refusal := labtest.Run(t, "member", "remove", healthy.Name, "--yes", "--addr", leader.Addr)
	time.Sleep(4 * time.Second) // The last ceiling ran 3 s ahead of the clock.
	if got, wanted := takePastTheCeiling(t, c, leader, 20*time.Second); got < wanted {
		t.Errorf("the removal of %s ended with %v, and timestamps have stopped after %d",
			healthy.Name, refusal, got)
	}
}

// One follower's disk is full. The other follower is away for a while, and comes back with its
// verified disk. It and the leader are then a healthy majority, and the group must serve (P8).
func TestAMemberThatReturnsIsNotDemotedInFavourOfAFullDisk(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{
		"control, away for 5 s": 5 * time.Second,
		"away for 13 s":         13 * time.Second,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, leader, returning := startWithAFullFollower(t)
			returning.Kill()
			time.Sleep(away)
			labtest.Must(t, returning.Start())
			labtest.Await(t, func() error { return c.Current(t.Context(), returning) })
			time.Sleep(2 * time.Second)
			got, wanted := takePastTheCeiling(t, c, leader, 30*time.Second)
			if got < wanted {
				listed, _ := labtest.Status(t, c, leader).Member(returning.Name)
				t.Errorf("P8: %s and %s are verified and healthy, but timestamps have stopped "+
					"after %d, for the rest of 30 s. %[2]s is up: %[4]v, and demoted: %v",
					leader.Name, returning.Name, got, listed.Up, listed.Demoted)
			}
		})
	}
}
