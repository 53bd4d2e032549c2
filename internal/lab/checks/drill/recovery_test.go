package drill

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
)

// operate runs a command as the cluster's admin.
func operate(t *testing.T, c *cluster.Cluster, args ...string) string {
	t.Helper()
	return mustRun(t, append(args, "--certs="+c.Certs(trust.Admin))...)
}

func planOf(t *testing.T, printed string) (plan recovery.Plan) {
	labtest.Must(t, json.Unmarshal([]byte(printed), &plan))
	return plan
}

func backUp(t *testing.T, c *cluster.Cluster) (file string) {
	file = filepath.Join(t.TempDir(), "backup")
	operate(t, c, "backup", file, "--addr", c.AddrFlag())
	return file
}

func awaitRoll(t *testing.T, c *cluster.Cluster) {
	labtest.Await(t, func() error {
		file, err := os.ReadFile(backUp(t, c))
		labtest.Must(t, err)
		state, err := recovery.DecodeBackup(file)
		labtest.Must(t, err)
		if ledger, _ := roll.LedgerIn(state.Records); !ledger.IsSettled {
			return fmt.Errorf("the roll is %+v", ledger)
		}
		return nil
	})
}

func wipe(t *testing.T, members ...*cluster.Node) {
	for _, n := range members {
		n.Kill()
	}
	for _, n := range members {
		labtest.Must(t, n.Wipe())
	}
}

func restore(
	t *testing.T, c *cluster.Cluster, file string, n *cluster.Node, flags ...string,
) recovery.Plan {
	printed, err := labtest.RunNaming(t, append([]string{
		"restore", file, "--name", n.Name, "--data", n.DataDir(), "--yes", "--json",
		"--certs=" + c.Certs(trust.Admin),
	}, flags...)...)
	labtest.Must(t, err)
	return planOf(t, printed)
}

// swap uses a new client to check that a key has one value, and to give it another. It splits the
// key's range too.
func swap(t *testing.T, c *cluster.Cluster, key, was, next string) {
	t.Helper()
	ctx := labtest.Context(t)
	db := labtest.DB(t, c)
	defer db.Close()
	labtest.Await(t, func() error {
		return db.Update(ctx, func(in *txn.Txn) error {
			got, err := in.Get(ctx, []byte(key))
			if err == nil && string(got) != was && string(got) != next {
				t.Fatalf("%s is %q, want %q", key, got, was)
			}
			in.Put([]byte(key), []byte(next))
			return err
		})
	})
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "range", "split", "--key", key+next, "--addr", c.AddrFlag())
		return err
	})
}

func allocID(t *testing.T, c *cluster.Cluster) (id uint64) {
	labtest.Await(t, func() error {
		leader := labtest.Leader(t, c)
		status, _ := c.Status(t.Context(), leader)
		conn, err := c.GRPC(leader)
		labtest.Must(t, err)
		defer conn.Close()
		answer, err := pdpb.NewPDClient(conn).AllocID(t.Context(),
			&pdpb.AllocIDRequest{Header: &pdpb.RequestHeader{ClusterId: status.Cluster}})
		id = answer.GetId()
		if id == 0 {
			return fmt.Errorf("no ID: %v %v", answer, err)
		}
		return nil
	})
	return id
}

func awaitNodes(t *testing.T, c *cluster.Cluster, want int) {
	labtest.Await(t, func() error {
		var overview struct{ Stores int }
		err := c.Get(t.Context(), labtest.Leader(t, c), "/api/overview", &overview)
		if err != nil || overview.Stores != want {
			return fmt.Errorf("%d storage nodes are known (%v)", overview.Stores, err)
		}
		return nil
	})
}

// This is issue 2576 of tikv/pd. The backup is an hour old, and the cluster's wall clocks are an
// hour behind, so only the storage nodes' data shows which timestamps have been used.
func TestRecoveryNeedsNoGuessedHighestIDAndDoesNotLeaveTimeToTheWallClock(t *testing.T) {
	labtest.AtFirstLevel(t)
	restoreUnderSlowClocks(t, true)
}

// The roll also bounds the timestamps that only readers have used, so no clock need be set.
func TestARestoreFromTheRollNeedsNoRightClock(t *testing.T) { restoreUnderSlowClocks(t, false) }

// restoreUnderSlowClocks requires that the restore asks for the time only if it needs it.
func restoreUnderSlowClocks(t *testing.T, needsTime bool) {
	t.Parallel()
	c := labtest.New(t, cluster.Config{Stores: 3, Ranges: 10, Faulty: true})
	setWalls := func(skew time.Duration) {
		for _, n := range c.Members {
			n.Kill()
		}
		for _, n := range c.Nodes() {
			n.Host.SetWall(skew)
		}
	}
	setWalls(-time.Hour)
	labtest.Must(t, c.Start(labtest.Context(t)))
	awaitNodes(t, c, 3)
	file := backUp(t, c)
	setWalls(0)
	labtest.Must(t, c.Start(labtest.Context(t)))
	swap(t, c, "key", "", "after the backup")
	traffic := startTraffic(t, ownClient(t, c))
	oldID := allocID(t, c)
	swap(t, c, "key", "after the backup", "last")

	setWalls(-time.Hour)
	wipe(t, c.Members...)
	for _, n := range c.Stores { // They cannot join now, and must answer from their disks.
		n.Kill()
		labtest.Must(t, n.Start())
	}
	command := []string{"restore", file, "--name", c.Members[1].Name,
		"--data", c.Members[1].DataDir(), "--yes", "--json", "--switched-off", "a,b,c"}
	labtest.Await(t, func() error {
		printed, err := labtest.RunNaming(t, append(command, "--dry-run")...)
		if err == nil && planOf(t, printed).Nodes != 3 {
			return fmt.Errorf("the plan is %s", printed)
		}
		return err
	})
	if needsTime {
		mustFail(t, "add --disk-lost a,b,c,later-members --off-by", command...)
		command = append(command, cluster.LostForGood("a,b,c"))
		command = append(command, cluster.OffByNow()...)
	}
	mustRun(t, command...)
	labtest.Must(t, c.Start(labtest.Context(t)))

	traffic.expectUnnoticed()
	swap(t, c, "key", "last", "restored")
	if id := allocID(t, c); id <= oldID {
		t.Errorf("ID %d was given after %d", id, oldID)
	}
}

func TestStatusWarnsOfWritesThatARestoreDidNotHearOf(t *testing.T) {
	t.Parallel()
	c := labtest.New(t, cluster.Config{Members: 1, Stores: 1, Faulty: true})
	member := c.Members[0]
	node := c.Stores[0]
	labtest.Must(t, c.Start(labtest.Context(t)))
	swap(t, c, "key", "", "now")
	file := backUp(t, c)
	member.Kill()
	member.Host.SetWall(time.Hour)
	node.Host.SetWall(time.Hour) // The member would not believe its own clock alone.
	labtest.Must(t, member.Start())
	swap(t, c, "key", "now", "in an hour")

	node.Kill()
	wipe(t, member)
	member.Host.SetWall(0)
	node.Host.SetWall(0)
	restore(t, c, file, member, "--ignore-store", node.Addr) // The stated time is false, too.
	labtest.Must(t, c.Start(labtest.Context(t)))
	labtest.Await(t, func() error {
		printed, err := labtest.Run(t, "status", "--addr", member.Addr)
		if !strings.Contains(printed, "above any that the cluster has issued") {
			return fmt.Errorf("no warning (%v) in %s", err, printed)
		}
		return nil
	})

	file = backUp(t, c) // The warning's remedy.
	wipe(t, member)
	// The operator adds about as much as the old timestamps were ahead, but less than the write is.
	offBy := time.Now().Add(59 * time.Minute).Format(time.RFC3339)
	restore(t, c, file, member, "--off-by", offBy)
	labtest.Must(t, member.Start())
	swap(t, c, "key", "in an hour", "later")
}

func TestOneBackupRestoredTwiceRepeatsNothing(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	file := backUp(t, c)
	traffic := startTraffic(t, stockClient(t, c))
	var generation, highestID uint64
	for _, on := range [][]*cluster.Node{c.Members[2:], c.Members} {
		highestID = allocID(t, c)
		wipe(t, c.Members...)
		for _, n := range on {
			plan := restore(t, c, file, n)
			if plan.Generation <= generation || plan.ID <= highestID {
				t.Fatalf("after generation %d and ID %d comes %+v", generation, highestID, plan)
			}
		}
		labtest.Must(t, c.Start(labtest.Context(t)))
		traffic.awaitService()
		status := labtest.Status(t, c, labtest.Leader(t, c))
		generation = status.Generation
	}
}

func TestABackupOlderThanEveryStorageNodeIsRestored(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	file := backUp(t, c)
	node, err := c.Add(cluster.Store)
	labtest.Must(t, err)
	labtest.Must(t, node.Start())
	swap(t, c, "key", "", "old")
	wipe(t, c.Members...)
	restore(t, c, file, c.Members[0], "--stores", node.Addr)
	labtest.Must(t, c.Start(labtest.Context(t)))
	swap(t, c, "key", "old", "new")
}

func TestARestoredGroupDoesNotRouteToTheRangeThatItBeganWith(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1, Ranges: 2})
	ctx := labtest.Context(t)
	swap(t, c, "key", "", "old")
	file := backUp(t, c)
	wipe(t, c.Members...)
	restore(t, c, file, c.Members[0])
	c.Stores[0].Kill()
	labtest.Must(t, c.Members[0].Start())
	conn, err := c.GRPC(labtest.Leader(t, c))
	labtest.Must(t, err)
	defer conn.Close()
	status := labtest.Status(t, c, c.Members[0])
	var answer *pdpb.GetRegionResponse
	labtest.Await(t, func() (err error) {
		answer, err = pdpb.NewPDClient(conn).GetRegion(ctx,
			&pdpb.GetRegionRequest{Header: &pdpb.RequestHeader{ClusterId: status.Cluster}})
		return err
	})
	if answer.Region != nil {
		t.Fatalf("before any report, it gives out %v", answer.Region)
	}
}

func TestStorageNodesOutlastAGroupThatWasStartedEmptyByMistake(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Stores: 1})
	swap(t, c, "key", "", "old")
	file := backUp(t, c)
	wipe(t, c.Members...)
	labtest.Must(t, c.Members[0].Start())
	labtest.Must(t, c.Init(labtest.Context(t)))
	labtest.Await(t, func() error {
		log := c.Stores[0].LogTail(5)
		if !strings.Contains(log, "of cluster") && c.Stores[0].Running() {
			return fmt.Errorf("the storage node has not met the new cluster: %s", log)
		}
		return nil
	})
	labtest.Must(t, c.Stores[0].Crash())
	wipe(t, c.Members...)
	restore(t, c, file, c.Members[0])
	labtest.Must(t, c.Members[0].Start())
	swap(t, c, "key", "old", "new")
}

func TestAGroupIsRecoveredFromItsStalestMember(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 10, Faulty: true})
	awaitNodes(t, c, 3)
	survivor := c.Members[0]
	lost := c.Members[1:]
	labtest.Must(t, survivor.Reboot())
	traffic := startTraffic(t, stockClient(t, c))
	swap(t, c, "key", "", "unknown to the survivor")
	oldID := allocID(t, c)
	recovering := []string{"recover", "--addr", c.AddrFlag()}
	mustFail(t, "the group is alive", append(recovering, "--yes")...)

	wipe(t, lost[0])
	lost[1].Kill()
	// The skew is under a year, so that only the comparison with the other clocks can show that it
	// is wrong.
	survivor.Host.SetWall(200 * 24 * time.Hour)
	labtest.Must(t, survivor.Start())
	labtest.Await(t, func() error {
		status, err := c.Status(t.Context(), survivor)
		if !strings.Contains(status.Waiting, "`meridian recover`") {
			return fmt.Errorf("it waits with %q (%v)", status.Waiting, err)
		}
		return nil
	})
	mustFail(t, "--switched-off b,c", recovering...)
	recovering = append(recovering, "--switched-off", "b,c")
	mustFail(t, "Not guaranteed", recovering...)
	plan := planOf(t, mustRun(t, append(recovering, "--yes", "--json")...))
	if plan.Nodes != 3 || plan.ID <= oldID {
		t.Errorf("after ID %d comes %+v", oldID, plan)
	}
	traffic.awaitService()
	swap(t, c, "key", "unknown to the survivor", "recovered")
	if ts, err := stockClient(t, c)(labtest.Context(t)); err != nil ||
		time.Until(client.Timestamp(ts).Time()) > time.Hour {
		t.Errorf("one wall clock was believed: it is %v (%v)", client.Timestamp(ts).Time(), err)
	}

	labtest.Must(t, c.Start(labtest.Context(t)))
	awaitVoters(t, c, c.Members...)
	survivor.Kill()
	traffic.awaitService()
}

func TestASecuredGroupIsRecoveredByAnAdminOnly(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Stores: 1, TLS: true})
	awaitNodes(t, c, 1)
	awaitVoters(t, c, c.Members...)
	awaitRoll(t, c) // Without one, recover trusts no admin.
	mustFail(t, "role admin", "backup", filepath.Join(t.TempDir(), "backup"),
		"--addr", c.AddrFlag(), "--certs", c.Certs(trust.Gateway))
	wipe(t, c.Members[1:]...)
	mustFail(t, "role admin", "recover", "--yes", "--addr", c.AddrFlag(),
		"--certs", c.Certs(trust.Gateway))
	plan := planOf(t,
		operate(t, c, "recover", "--yes", "--json", "--addr", c.AddrFlag(),
			"--stores", c.Stores[0].Addr, "--switched-off", "b,c"))
	if plan.Nodes != 1 {
		t.Errorf("the storage node was not heard: %+v", plan)
	}
	startTraffic(t, stockClient(t, c))
}

func TestAnOldMajorityThatIsStillAliveIsFenced(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 1, Faulty: true})
	survivor := c.Members[0]
	old := c.Members[1:]
	// The relay reaches both sides throughout, and must never go back to the old one.
	traffic := startTraffic(t, ownClientAt(t, []string{c.Relays[0].Addr}, client.Pinned()))
	cluster.Partition([]*cluster.Node{survivor}, old)
	// The operator is cut off with the survivor, or the command would be refused.
	// Without storage nodes it takes their word, which is false here.
	recovering := append(cluster.OffByNow(), "--addr", survivor.Addr, cluster.LostForGood("b,c"))
	recovering = append([]string{"recover", "--yes", "--json"}, recovering...)
	plan := planOf(t, mustRun(t, survivor.OnMachine(recovering...)...))
	if !strings.Contains(plan.Caveats[0], "only cut off") {
		t.Errorf("no warning in %q", plan.Caveats)
	}
	traffic.awaitService()

	c.Heal()
	awaitVoters(t, c, c.Members...)
	for _, n := range old {
		if status, err := c.Status(t.Context(), n); status.Generation != plan.Generation {
			t.Errorf("%s is of generation %d (%v)", n.Name, status.Generation, err)
		}
	}
	traffic.expectUnnoticed()
}

func TestABadRestoreIsRefusedBeforeAnythingIsTouched(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1})
	other := labtest.Start(t, cluster.Config{Members: 1})
	good, err := os.ReadFile(backUp(t, c))
	labtest.Must(t, err)
	foreign, err := os.ReadFile(backUp(t, other))
	labtest.Must(t, err)
	other.Close()
	file := filepath.Join(t.TempDir(), "backup")
	dir := filepath.Join(t.TempDir(), "data")
	for saying, content := range map[string][]byte{
		"truncated":            good[:len(good)-1],
		"not a backup":         []byte("SQLite format 3"),
		"run a newer meridian": bytes.Replace(good, []byte("format 1"), []byte("format 2"), 1),
		"the backup is of":     foreign,
		"the cluster runs":     good,
	} {
		labtest.Must(t, os.WriteFile(file, content, 0o600))
		mustFail(t, saying, "restore", file, "--name", "a", "--data", dir,
			"--peers", "a="+c.Members[0].Addr, "--yes")
	}
	labtest.Must(t, os.WriteFile(file, good, 0o600))
	c.Members[0].Kill()
	mustFail(t, "is not empty", "restore", file, "--name", "a",
		"--data", c.Members[0].DataDir(), "--yes")
	mustFail(t, "add --switched-off a", "restore", file, "--name", "a", "--data", dir, "--yes")
	told := append([]string{"restore", file, "--name", "a", "--data", dir}, cluster.OffByNow()...)
	mustFail(t, "nothing was changed", append(told, cluster.LostForGood("a"))...)
	if _, err := os.Stat(dir); err == nil {
		t.Error("the directory was made")
	}
}
