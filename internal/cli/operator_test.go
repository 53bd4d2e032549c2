package cli

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// startSix starts six storage nodes in three racks, whose ranges are small enough to be copied at
// once.
func startSix(t *testing.T, members int) (*cluster.Cluster, shell) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{
		Members: members,
		TLS:     true,
		Stores:  6,
		Ranges:  12,
		Flags:   map[cluster.Role][]string{cluster.Store: {"--range-bytes=1000000"}},
	})
	s := shellFor(t, c)
	s.shows("settings set merge_bytes=0", "merge_bytes +0 ")
	s.shows("status --strict", `^HEALTHY(.|\n)*Storage +6 nodes in 3 racks`)
	return c, s
}

// There is one member, since a new leader would not remember the moves that have ended.
func TestLookingAndMovingByHand(t *testing.T) {
	c, s := startSix(t, 1)
	s.shows("pause", "Paused")
	s.until(cmdline.ExitWarnings, "status --strict", "planning is paused.*\n.*meridian resume")
	s.shows("explain", "planning is paused")
	s.shows("moves", "^Moving: nothing")
	s.shows("node list --rack r2", `^2 .*rack=r2 +up .*\n5 .*\n\z`)
	s.shows("node show 3", `^3 .*rack=r3`)
	s.shows("explain node 3", "planning is paused")

	s.shows("range split --key k00000003/m", `k00000003/m\).*\n\d+ +\[k00000003/m, `)
	s.shows("range list --key k00000003/z --limit 1", `^\d+ +\[k00000003/m, `)
	r := asJSON[admin.ExplainedRange](s, "range show --key k00000003/m")
	s.shows(fmt.Sprint("explain range ", r.ID),
		`under rule "default"(.|\n)*leads(.|\n)*nothing needs to move`)
	s.fails(cmdline.ExitBadInput,
		fmt.Sprintf("range split %d --key a", r.ID), "cannot be split at a")

	follower := r.Replicas[slices.IndexFunc(r.Replicas, func(replica rangemap.Replica) bool {
		return replica.Node != r.Leader
	})].Node
	// Nodes n and n+3 share a rack. So the follower's replica may move to rackMate, but not to
	// leadersRackMate, which would put two replicas in one rack.
	rackMate := (follower+2)%6 + 1
	leadersRackMate := (r.Leader+2)%6 + 1
	s.shows(fmt.Sprintf("range transfer %d --to %d", r.ID, follower),
		fmt.Sprintf(`B +%d +\d,\d,\d `, follower))
	s.until(cmdline.ExitRefused,
		fmt.Sprintf("range move %d --from %d --to %d", r.ID, follower, leadersRackMate),
		"cannot move to node")
	s.shows(fmt.Sprintf("range move %d --from %d --to %d", r.ID, follower, rackMate),
		fmt.Sprintf(`\d,\d,%d `, rackMate))
	s.shows("moves",
		fmt.Sprintf("move from node %d to %d .* an operator asked", follower, rackMate))

	s.shows("settings set target.bytes_per_s=1kB", "1kB +80MB")
	s.shows(fmt.Sprintf("range move %d --from %d --no-wait", r.ID, rackMate), "Accepted")
	s.shows("range list --state copying", fmt.Sprintf(`^%d .*%d\(copying\)`, r.ID, follower))
	s.shows(fmt.Sprint("range cancel ", r.ID), "is cancelled")
	s.shows("range list --state copying", "No range matches")
	s.shows("settings set target.bytes_per_s=default", "80MB +80MB")

	s.shows("range merge --key k00000003", `\[k00000003, k00000004\)`)

	db := labtest.DB(t, c)
	labtest.Await(t, func() error {
		for range 200 {
			db.Get(t.Context(), []byte("k00000007/hot"))
		}
		hot := asJSON[[]admin.Range](s, "range hot --limit 1")
		if len(hot) == 0 ||
			hot[0].ID != asJSON[admin.Range](s, "range show --key k00000007/hot").ID {
			return fmt.Errorf("the hottest is %v", hot)
		}
		return nil
	})
	s.shows("resume", "Resumed")
	s.shows("status --strict", "^HEALTHY")
}

func TestRulesAndSettingsChangeLiveAndOutlastTheLeader(t *testing.T) {
	c, s := startSix(t, 3)
	s.until(cmdline.ExitRefused, "rule set default --replicas 4 --spread rack", "needs 4 racks")
	s.fails(cmdline.ExitBadInput, "rule set wide --replicas 3 --start b --end a",
		"the start must be before the end")
	s.fails(cmdline.ExitBadInput,
		"settings set repair_wait=2m source.bytes_per_s=-1", "give a size")
	s.fails(cmdline.ExitBadInput, "settings set repair_wiat=2m", "no setting")
	s.shows("settings", "repair_wait +5m0s")

	s.shows("rule set wide --replicas 5 --start k00000004/a --end k00000004/b --leader rack=r2",
		`wide +\[k00000004/a, k00000004/b\) +5`)
	s.shows("settings set rack_wait=7d target.bytes_per_s=70MB/s", "168h(.|\n)*70MB")
	s.shows("gc set --max-hold 1.5d", "36h")
	s.shows("settings set repair_wait=2m cluster.bytes_per_s=1GiB", "1073741824")
	s.shows("range list --key k00000004/a --limit 1",
		`\[k00000004/a, k00000004/b\) .*B +[25] +\d(,\d){4} `)

	next := cluster.Except(c.Members, labtest.Leader(t, c))[0]
	s.shows("member handover "+next.Name, "Member "+next.Name+" leads")
	s.shows("member list", "^"+next.Name+" .* leader")
	s.until(cmdline.ExitRefused, "member handover nobody", "nobody is not a follower")
	s.shows("settings", "repair_wait +2m0s")

	s.typing("n\n").until(cmdline.ExitRefused, "rule remove wide",
		"from 5 replicas to 3(.|\n)*nothing was changed")
	s.shows("rule list", "^wide")
	s.typing("y\n").shows("rule remove wide", `^default.*\n(Some|\z)`)
	s.shows("range list --key k00000004/a --limit 1", `B +\d +\d,\d,\d `)
}

func TestMaintenanceDrainAndRemoval(t *testing.T) {
	c, s := startSix(t, 3)
	s.shows("maintenance start --rack r2 --for 10m", "nodes 2 and 5 has begun")
	s.shows("node list --rack r2", `^2 .* maintenance +\d+ +0 .*\n5 .* maintenance +\d+ +0 `)
	s.until(cmdline.ExitRefused, "maintenance start --rack r3", "would be left with 1 healthy")
	s.shows("maintenance end --rack r2", "has ended")

	s.until(cmdline.ExitRefused, "node remove 6 --yes", "drain it")
	s.until(cmdline.ExitRefused, "drain 1 2 3 4 --dry-run --json", `"fits": false`)
	s.shows("drain --rack r1 --dry-run", "fewer zones, racks or hosts")
	plan := asJSON[drainPlan](s, "drain 4 --dry-run")
	if !plan.Fits || plan.Replicas == 0 || plan.Bytes == 0 {
		t.Errorf("the dry run says %+v", plan)
	}
	s.until(cmdline.ExitRefused, "drain 4", "add --yes")
	s.shows("pause", "")
	s.shows("drain 4 --yes --no-wait", "Draining node 4")
	s.shows("node show 4", "draining(.|\n)*planning is paused")
	s.shows("drain 4 --cancel", "No longer")
	s.shows("node show 4", " up ")
	s.shows("resume", "")
	s.shows("drain 4 --yes", "Emptied and removed node 4")

	c.Stores[5].Kill()
	s.shows("status",
		"^DEGRADED(.|\n)*cannot afford to lose: a storage node; a rack"+
			"(.|\n)*nothing heard from node 6")
	s.shows("explain", "may return: repair begins in")
	s.shows("range list --state short --node 6", `^\d+ `)
	s.typing("yes\n").shows("node remove 6", "given up")
	s.shows("status --strict", `^HEALTHY(.|\n)*Storage +4 nodes`)
	s.shows("node list --all", `^4 .* removed +0 (.|\n)*^6 .* removed +0 `)
}

func TestStatusSaysWhatIsMissingAsThingsFail(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 5})
	s := shellFor(t, c)
	s.shows("status", "^HEALTHY.*\nIt can still lose: any 1 member; any 1 storage node; any 1 rack")
	o := asJSON[map[string]any](s, "status")
	if c.Node(fmt.Sprint(o["leader"])) == nil || o["term"].(float64) < 1 || o["stores"] != 3.0 ||
		o["ranges"] != 5.0 {
		t.Errorf("the JSON is %v", o)
	}

	c.Members[0].Freeze()
	s.shows("status",
		"^DEGRADED(.|\n)*cannot afford to lose: a member(.|\n)*no answer from member a")
	c.Stores[0].Kill()
	c.Stores[1].Kill()
	s.shows("status", "^IMPAIRED(.|\n)*5 ranges cannot be read or written")
	s.shows("range list --state no-majority", `^4 `)

	c.Members[1].Kill()
	// To c, a frozen member looks like one that is cut off, has been recovered alone, and serves.
	s.until(cmdline.ExitUnavailable, "status",
		"^UNKNOWN(.|\n)*it takes 2 members, and 1 can vote(.|\n)*members a and b")
	s.until(cmdline.ExitUnavailable, "status --json", `"leader": "",`)
	s.fails(cmdline.ExitUnavailable, "pause", "no member leads")
	c.Members[0].Kill()
	s.until(cmdline.ExitUnavailable, "status",
		"^UNAVAILABLE(.|\n)*it takes 2 members, and 1 can vote(.|\n)*members a and b")
	c.Members[2].Kill()
	s.fails(cmdline.ExitUnavailable, "status", "nothing listens on .*check --addr")
}

// This checks only that the drain finishes. A transcript in package planner checks how long it
// takes.
//
//suite:steady A new leader does not know that the drain began after the death, and waits.
func TestDrainBegunJustAfterAnotherNodeDied(t *testing.T) {
	c, s := startSix(t, 3)
	c.Stores[5].Kill()
	s.shows("drain 4 --yes", "Emptied and removed node 4")
	s.shows("status", "^DEGRADED(.|\n)*nothing heard from node 6")
}

func TestRemovingADeadNodeFreesRangesThatWaitForItToVerifyTheirDisks(t *testing.T) {
	c, s := startSix(t, 3)
	c.Stores[0].Kill()
	s.shows("status", "nothing heard from node 1")
	for _, n := range c.Stores[1:] {
		n.Kill()
	}
	s.shows("status", "nothing heard from nodes 1, 2, 3, 4")
	s.until(cmdline.ExitRefused, "node remove 1 --yes", "bring back another of its nodes")
	for _, n := range c.Stores[1:] {
		labtest.Must(t, errors.Join(n.Reboot(), n.Start()))
	}
	s.shows("node remove 1 --yes", "given up")
	s.shows("status --strict", `^HEALTHY(.|\n)*Storage +5 nodes`)
}
