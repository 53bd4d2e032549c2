package safety

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// orderWatch takes timestamps at each member over PD's plain protocol. It shares no code with the
// product's own checkers.
type orderWatch struct {
	mu      sync.Mutex
	highest uint64
	seen    map[uint64]bool
	wrong   []string
}

// watchOrder fails the test, when that ends, if any timestamp has repeated or gone back.
func watchOrder(t *testing.T, c *cluster.Cluster, members ...*cluster.Node) *orderWatch {
	status := labtest.Status(t, c, members[0])
	w := &orderWatch{seen: map[uint64]bool{}}
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	for _, n := range members {
		conn, err := c.GRPC(n)
		labtest.Must(t, err)
		callers.Go(func() {
			defer conn.Close()
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				w.call(ctx, pdpb.NewPDClient(conn), status.Cluster, n.Name)
			}
		})
	}
	t.Cleanup(func() {
		cancel()
		callers.Wait()
		if len(w.wrong) > 0 {
			t.Errorf("P1 is broken by %d of %d answers, first: %s",
				len(w.wrong), len(w.seen), w.wrong[0])
		}
	})
	return w
}

func (w *orderWatch) call(ctx context.Context, pd pdpb.PDClient, clusterID uint64, member string) {
	stream, err := pd.Tso(ctx)
	for ; err == nil; time.Sleep(time.Millisecond) {
		floor := w.latest()
		var answer *pdpb.TsoResponse
		err = stream.Send(&pdpb.TsoRequest{
			Header: &pdpb.RequestHeader{ClusterId: clusterID},
			Count:  1,
		})
		if err == nil {
			answer, err = stream.Recv()
		}
		if err == nil {
			w.note(member, floor,
				uint64(answer.Timestamp.Physical)<<18|uint64(answer.Timestamp.Logical))
		}
	}
}

func (w *orderWatch) latest() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.highest
}

func (w *orderWatch) note(member string, floor, timestamp uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seen[timestamp] || timestamp <= floor {
		w.wrong = append(w.wrong,
			fmt.Sprintf("%s gave %d after %d had been received", member, timestamp, floor))
	}
	w.seen[timestamp] = true
	w.highest = max(w.highest, timestamp)
}

// awaitService waits for answers beyond those that may be in flight.
func (w *orderWatch) awaitService(t *testing.T) {
	t.Helper()
	for range 10 {
		before := w.latest()
		labtest.Await(t, func() error {
			if w.latest() == before {
				return fmt.Errorf("no timestamp after %d", before)
			}
			return nil
		})
	}
}

// idFrom asks one member for an ID, and returns 0 if it refuses for two seconds.
func idFrom(t *testing.T, c *cluster.Cluster, n *cluster.Node) uint64 {
	conn, err := c.GRPC(n)
	labtest.Must(t, err)
	defer conn.Close()
	end := time.Now().Add(2 * time.Second)
	for ; time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		status, _ := c.Status(t.Context(), n)
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		request := &pdpb.AllocIDRequest{Header: &pdpb.RequestHeader{ClusterId: status.Cluster}}
		answer, _ := pdpb.NewPDClient(conn).AllocID(ctx, request)
		cancel()
		if answer.GetId() != 0 {
			return answer.Id
		}
	}
	return 0
}

func idFromLeader(t *testing.T, c *cluster.Cluster) (id uint64) {
	labtest.Await(t, func() error {
		id = idFrom(t, c, labtest.Leader(t, c))
		if id == 0 {
			return fmt.Errorf("the leader gives no ID")
		}
		return nil
	})
	return id
}

// awaitVoterCount waits until each of these members knows a leader and this many voters.
func awaitVoterCount(t *testing.T, c *cluster.Cluster, want int, members ...*cluster.Node) {
	t.Helper()
	labtest.Await(t, func() error {
		for _, n := range members {
			status, err := c.Status(t.Context(), n)
			if err != nil || len(status.Peers().Voters()) != want || status.Leader == "" {
				return fmt.Errorf("%s: %+v %v", n.Name, status, err)
			}
		}
		return nil
	})
}

func mustOperate(t *testing.T, args ...string) string {
	t.Helper()
	printed, err := labtest.Run(t, args...)
	labtest.Must(t, err)
	return printed
}

func setFlag(n *cluster.Node, flag, value string) { n.Args[slices.Index(n.Args, flag)+1] = value }

func flagOf(n *cluster.Node, flag string) string { return n.Args[slices.Index(n.Args, flag)+1] }

// addTwo adds two members to a group of one, whose --peers still lists only itself. It returns what
// the second command printed, once the second member has been admitted.
func addTwo(t *testing.T, c *cluster.Cluster) (printed string) {
	for i := range 2 {
		n, err := c.Add(cluster.Member)
		labtest.Must(t, err)
		printed = mustOperate(t, "member", "add", n.Name+"="+n.Addr, "--addr", c.Members[0].Addr)
		labtest.Must(t, n.Start())
		labtest.Await(t, func() error { return c.Current(t.Context(), n) })
		if i == 0 {
			awaitVoterCount(t, c, 2, c.Members[:2]...)
		}
	}
	return printed
}

// growToThree makes three voters of a group of one. The founder is not restarted, and its --peers
// lists only itself.
func growToThree(t *testing.T, c *cluster.Cluster) {
	if printed := addTwo(t, c); !strings.Contains(printed, "The others keep running.") {
		t.Fatalf("`member add` asks for a restart: %s", printed)
	}
	awaitVoterCount(t, c, 3, c.Members...)
}

// Until an upgrade is finalized, a member may run a release that needs a long --peers. The last
// name sorts before the founder's, and takes its place in the list.
func TestMemberAddNamesOnlyTheMembersThatMustRestart(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Binary: labtest.BinaryAtFirstLevel(t)})
	var printed string
	for _, listed := range []string{"b=127.0.0.1:1", "c=127.0.0.1:2", "0=127.0.0.1:3"} {
		printed = mustOperate(t, "member", "add", listed, "--addr", c.Members[0].Addr)
	}
	if !strings.Contains(printed, "outgrown the --peers of a.") {
		t.Fatal(printed)
	}
}

func TestAWipedMemberThatListsOnlyItselfFoundsNothing(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1, Faulty: true})
	growToThree(t, c)
	founder := c.Members[0]
	watchOrder(t, c, c.Members...)
	cluster.Partition(c.Members[:1], c.Members[1:])
	labtest.Must(t, founder.Reboot())
	labtest.Must(t, founder.Wipe())
	labtest.Must(t, founder.Start())
	time.Sleep(8 * time.Second)
	status := labtest.Status(t, c, founder)
	if status.Cluster != 0 || !strings.Contains(status.Waiting, "`meridian init`") {
		t.Fatalf("it is %+v", status)
	}
	c.Heal()
	labtest.Must(t, c.Settle(labtest.Context(t)))
	awaitVoterCount(t, c, 3, c.Members...)
}

func TestInitWaitsForEveryMemberAndFoundsOneClusterOnce(t *testing.T) {
	t.Parallel()
	c := labtest.New(t, cluster.Config{})
	for _, n := range c.Members[:2] {
		labtest.Must(t, n.Start())
	}
	interrupted, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	said, err := exec.CommandContext(interrupted, labtest.Binary(t), "init",
		"--addr", c.AddrFlag()).CombinedOutput()
	if err == nil {
		t.Fatalf("init ended without the third member: %s", said)
	}

	type outcome struct {
		Existed bool
		Cluster string
	}
	addrs := c.Addrs()
	outcomes := make([]outcome, len(addrs))
	var runs sync.WaitGroup
	for i := range addrs {
		rotated := strings.Join(slices.Concat(addrs[i:], addrs[:i]), ",")
		runs.Go(func() {
			printed, err := labtest.Run(t, "init", "--json", "--addr", rotated)
			if err != nil || json.Unmarshal([]byte(printed), &outcomes[i]) != nil {
				t.Errorf("init printed %q: %v", printed, err)
			}
		})
	}
	labtest.Must(t, c.Members[2].Start())
	runs.Wait()
	labtest.Must(t, c.Settle(labtest.Context(t)))

	labtest.Must(t, c.Members[0].Wipe())
	labtest.Must(t, c.Members[0].Start())
	var again outcome
	labtest.Must(t,
		json.Unmarshal([]byte(mustOperate(t, "init", "--json", "--addr", c.AddrFlag())), &again))
	differs := func(o outcome) bool { return o.Cluster != again.Cluster }
	if !again.Existed || slices.ContainsFunc(outcomes, differs) {
		t.Errorf("the runs said %+v, and then %+v", outcomes, again)
	}
}

// c is gone for good and b has rebooted, so the group waits for `meridian recover`. The operator
// runs that on both survivors at once, as pssh or Ansible would.
func TestRecoverOnBothSurvivors(t *testing.T) {
	t.Parallel()
	byCommand := func(t *testing.T, _ *cluster.Cluster, n *cluster.Node) error {
		_, err := labtest.RunNaming(t, "recover", "--yes", "--addr", n.Addr)
		return err
	}
	// On a busy machine two commands start too far apart to race, which two calls of the API do
	// not.
	byCall := func(t *testing.T, c *cluster.Cluster, n *cluster.Node) error {
		request := admin.Recover{
			MembersLost: []string{"c", "later-members"}, OffByMillis: time.Now().UnixMilli(),
		}
		return adminclient.New([]string{n.Addr}, c.Dialer()).Post(t.Context(),
			"/api/recover", request, nil)
	}
	for name, variant := range map[string]struct {
		lose    func(*cluster.Node)
		recover func(*testing.T, *cluster.Cluster, *cluster.Node) error
	}{
		"silent":                 {(*cluster.Node).Freeze, byCommand},
		"refusing":               {(*cluster.Node).Kill, byCommand},
		"silent, in one instant": {(*cluster.Node).Freeze, byCall},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := labtest.Start(t, cluster.Config{})
			survivors := c.Members[:2]
			w := watchOrder(t, c, survivors...)
			given := idFromLeader(t, c)
			variant.lose(c.Members[2])
			labtest.Must(t, survivors[1].Reboot())
			labtest.Must(t, survivors[1].Start())
			time.Sleep(1500 * time.Millisecond)
			var runs sync.WaitGroup
			for _, n := range survivors {
				runs.Go(func() {
					t.Logf("recover at %s: %v", n.Name, variant.recover(t, c, n))
				})
			}
			runs.Wait()
			time.Sleep(2 * time.Second)
			w.awaitService(t)
			awaitVoterCount(t, c, 2, survivors...)
			if id := idFromLeader(t, c); id <= given {
				t.Errorf("ID %d was given, and later ID %d", given, id)
			}
		})
	}
}

// comeBackWithOldDisk reboots the first member of a healthy group onto an old image of its disk.
func comeBackWithOldDisk(t *testing.T, c *cluster.Cluster, old cluster.Image) {
	a := c.Members[0]
	awaitVoterCount(t, c, 3, c.Members...)
	w := watchOrder(t, c, c.Members...)
	time.Sleep(4 * time.Second)
	given := idFromLeader(t, c)
	labtest.Must(t, a.Reboot())
	labtest.Must(t, a.Mount(old))
	time.Sleep(500 * time.Millisecond)
	labtest.Must(t, a.Start())
	if again := idFrom(t, c, a); again != 0 && again <= given {
		t.Errorf("ID %d was given, and later ID %d", given, again)
	}
	time.Sleep(2 * time.Second)
	labtest.Must(t, c.Settle(labtest.Context(t)))
	w.awaitService(t)
}

func snapshotVolume(t *testing.T, n *cluster.Node) cluster.Image {
	image, err := n.Snapshot()
	labtest.Must(t, err)
	return image
}

func TestOldDiskFromJustAfterARecover(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	labtest.Must(t, c.Members[1].Wipe())
	labtest.Must(t, c.Members[2].Wipe())
	time.Sleep(time.Second)
	mustOperate(t, "recover", "--yes", "--addr", c.Members[0].Addr, cluster.LostForGood("b,c"),
		offBy(time.Now()))
	old := snapshotVolume(t, c.Members[0])
	labtest.Must(t, c.Start(labtest.Context(t)))
	comeBackWithOldDisk(t, c, old)
}

func TestOldDiskFromBeforeTheGroupGrew(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Members: 1})
	old := snapshotVolume(t, c.Members[0])
	growToThree(t, c)
	setFlag(c.Members[0], "--peers", flagOf(c.Members[2], "--peers"))
	comeBackWithOldDisk(t, c, old)
}

// Member b moves to another machine under the same name and address, as with a floating IP address.
// Later it is started again on the first machine, which has kept its disk and has not rebooted.
func TestMemberMovedAndMovedBack(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Faulty: true})
	a := c.Members[0]
	b := c.Members[1]
	stale := c.Members[2]
	home := filepath.Dir(b.DataDir())
	move := func(from, to string) {
		for _, part := range []string{"data", "boot"} {
			labtest.Must(t, os.RemoveAll(filepath.Join(home, to+part)))
			labtest.Must(t, os.Rename(filepath.Join(home, from+part), filepath.Join(home, to+part)))
		}
	}
	labtest.Must(t, b.Stop())
	move("", "machine1-")
	labtest.Must(t, c.Start(labtest.Context(t)))
	w := watchOrder(t, c, c.Members...)

	stale.Kill()
	time.Sleep(5 * time.Second)
	// A restart beside a dead member puts timestamps 3 s ahead of the clock.
	b.Kill()
	labtest.Must(t, b.Start())
	idFromLeader(t, c)
	for _, to := range []string{"a", "b", "a"} {
		_, _ = labtest.Run(t, "member", "handover", to, "--addr", a.Addr+","+b.Addr)
	}
	given := idFromLeader(t, c)
	a.Kill()
	b.Kill()
	move("machine1-", "")
	labtest.Must(t, b.Start())
	labtest.Must(t, stale.Start())
	time.Sleep(time.Second)
	if again := max(idFrom(t, c, b), idFrom(t, c, stale)); again != 0 && again <= given {
		t.Errorf("ID %d was given, and later ID %d", given, again)
	}
	labtest.Must(t, c.Start(labtest.Context(t)))
	w.awaitService(t)
}

func TestAMemberRebootsWhileAnotherHasBeenDownForLong(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Faulty: true})
	w := watchOrder(t, c, c.Members...)
	c.Members[2].Kill()
	time.Sleep(15 * time.Second)
	for i, n := range slices.Repeat(c.Members[:2], 2) {
		if i < 2 {
			labtest.Must(t, n.Stop())
		}
		labtest.Must(t, n.Reboot())
		labtest.Must(t, n.Start())
		started := time.Now()
		w.awaitService(t)
		t.Logf("timestamps flow %v after %s started", time.Since(started), n.Name)
	}
	labtest.Must(t, c.Start(labtest.Context(t)))
	awaitVoterCount(t, c, 3, c.Members...)
}

// docs/recovery.md advises to update the members' --peers for their next start.
func TestAMemberThatWasDownDuringAChangeStartsWithTheNewPeers(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	down := c.Members[2]
	labtest.Must(t, down.Stop())
	added, err := c.Add(cluster.Member)
	labtest.Must(t, err)
	mustOperate(t, "member", "add", added.Name+"="+added.Addr, "--addr", c.Members[0].Addr)
	labtest.Must(t, added.Start())
	setFlag(down, "--peers", flagOf(added, "--peers"))
	labtest.Must(t, down.Start())
	time.Sleep(2 * time.Second)
	labtest.Must(t, down.Crash())
	awaitVoterCount(t, c, 4, c.Members...)
}

// An interrupted `member replace` has done none, one or both of its changes.
func TestMemberReplaceCanBeRunAgainFromAnyStep(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	old := c.Members[2]
	old.Kill()
	successor, err := c.Add(cluster.Member)
	labtest.Must(t, err)
	addr := "--addr=" + c.Members[0].Addr + "," + c.Members[1].Addr
	// The leader rightly refuses while it has not just heard from the one voter that is left.
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "member", "remove", old.Name, "--yes", addr)
		if err != nil && !strings.Contains(err.Error(), "voters would be up") {
			t.Fatal(err)
		}
		return err
	})
	var added struct{ Peers string }
	for range 2 {
		printed := mustOperate(t, "member", "replace", old.Name, successor.Name+"="+successor.Addr,
			"--yes", "--json", addr)
		labtest.Must(t, json.Unmarshal([]byte(printed), &added))
	}
	setFlag(successor, "--peers", added.Peers)
	labtest.Must(t, successor.Start())
	awaitVoterCount(t, c, 3, cluster.Except(c.Members, old)...)
	_, err = labtest.Run(t, "member", "replace", "nobody", "x=127.0.0.1:1", "--yes", addr)
	if err == nil {
		t.Error("a name that was never a member was replaced")
	}
}

// A live member is replaced in the other order, so an interrupted run has only added the successor.
func TestMemberReplaceOfALiveMemberCanBeRunAgain(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{})
	old := c.Members[2]
	addr := "--addr=" + c.AddrFlag()
	successor, err := c.Add(cluster.Member)
	labtest.Must(t, err)
	listed := successor.Name + "=" + successor.Addr
	mustOperate(t, "member", "add", listed, addr)
	labtest.Must(t, successor.Start())
	labtest.Await(t, func() error { return c.Current(t.Context(), successor) })
	awaitVoterCount(t, c, 4, c.Members...)
	mustOperate(t, "member", "replace", old.Name, listed, "--yes", addr)
	awaitVoterCount(t, c, 3, cluster.Except(c.Members, old)...)
}
