package safety

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/trust"
)

// recoverArgs is the command for nodes of a layout, whose IDs follow their order. With a total loss
// it says that they are switched off, even where a test has only cut them off or suspended them.
func (s *storage) recoverArgs(lost []*cluster.Node, flags ...string) []string {
	args := append([]string{"range", "recover"}, flags...)
	var ids []string
	for _, n := range lost {
		ids = append(ids, strconv.Itoa(slices.Index(s.Stores, n)+1))
	}
	if len(ids) > 0 && slices.Contains(flags, "--accept-total-loss") {
		args = append(args, "--switched-off", strings.Join(ids, ","))
	}
	return append(args, ids...)
}

// mustRecoverAll accepts a total loss, and says that any nodes that the command asks about are off.
func (s *storage) mustRecoverAll(named ...string) {
	s.t.Helper()
	args := append([]string{"range", "recover", "--yes", "--accept-total-loss"}, named...)
	labtest.Await(s.t, func() error {
		_, err := s.run(args...)
		asked := regexp.MustCompile(`--switched-off [\d,]+`).FindString(fmt.Sprint(err))
		args = append(args, strings.Fields(asked)...)
		return err
	})
}

// dryRun waits until the lost nodes have been silent for long enough.
func (s *storage) dryRun(lost []*cluster.Node) (plan admin.RangeRecovery) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		out, err := s.run(s.recoverArgs(lost, "--dry-run", "--json")...)
		return errors.Join(err, json.Unmarshal([]byte(out), &plan))
	})
	return plan
}

// mustRefuse fails at once if the command succeeds. It may first fail for want of a leader.
func (s *storage) mustRefuse(saying string, args ...string) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		out, err := s.run(args...)
		if err == nil {
			s.t.Fatalf("%q was not refused: %s", args, out)
		}
		if !strings.Contains(err.Error(), saying) {
			return fmt.Errorf("%q was not refused with %q: %w", args, saying, err)
		}
		return nil
	})
}

// awaitRanges waits until every key has a route, and all routes have so many voters and no learner.
func (s *storage) awaitRanges(replicas int) (ranges []*metapb.Region) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		everything := &pdpb.BatchScanRegionsRequest{Header: s.header, Ranges: []*pdpb.KeyRange{{}}}
		all, err := s.pd.BatchScanRegions(s.t.Context(), everything)
		ranges = nil
		var end []byte
		for _, r := range all.GetRegions() {
			isNoVoter := func(p *metapb.Peer) bool { return p.Role != metapb.PeerRole_Voter }
			peers := r.Region.Peers
			whole := len(peers) == replicas && !slices.ContainsFunc(peers, isNoVoter)
			if !whole || r.Leader == nil || !bytes.Equal(r.Region.StartKey, end) {
				return fmt.Errorf("a route is %v", r)
			}
			end = r.Region.EndKey
			ranges = append(ranges, r.Region)
		}
		if len(ranges) == 0 || len(end) > 0 {
			return fmt.Errorf("some keys have no route: %v", err)
		}
		return nil
	})
	return ranges
}

func (s *storage) mustHold(key, want string) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		got, err := s.read(key)
		if err == nil && got != want {
			s.t.Fatalf("%q reads %q, and not %q", key, got, want)
		}
		return err
	})
}

// Three nodes of six are lost, so that some ranges keep one replica and some keep none.
func TestRangesAreRebuiltFromTheirSurvivors(t *testing.T) {
	s := startStorage(t, cluster.Config{Stores: 6, Racks: 3, Ranges: 40, TLS: true})
	ranges := s.awaitRanges(3)
	var lost []*cluster.Node
	for _, p := range ranges[0].Peers {
		lost = append(lost, s.Stores[p.StoreId-1])
	}
	var keysByDisksLost [4][]string
	for _, r := range ranges {
		isLeft := func(p *metapb.Peer) bool { return !slices.Contains(lost, s.Stores[p.StoreId-1]) }
		count := len(slices.DeleteFunc(slices.Clone(r.Peers), isLeft))
		key := string(r.StartKey) + "a"
		keysByDisksLost[count] = append(keysByDisksLost[count], key)
		s.write(key, "", "before")
	}
	if len(keysByDisksLost[2]) == 0 {
		t.Fatal("no range loses exactly two disks")
	}
	s.mustRefuse("was heard", s.recoverArgs(lost, "--yes")...)
	s.awaitQuiescence()
	for _, n := range lost {
		n.Kill()
	}

	plan := s.dryRun(lost)
	for count, keys := range keysByDisksLost {
		for _, key := range keys {
			at := slices.IndexFunc(plan.Spans, func(span admin.DeadSpan) bool {
				return string(span.Start) <= key && (len(span.End) == 0 || key < string(span.End))
			})
			if (at >= 0) != (count >= 2) || (at >= 0 && plan.Spans[at].TotalLoss != (count == 3)) {
				t.Fatalf("%q has lost %d disks, and is span %d of %+v", key, count, at, plan.Spans)
			}
		}
	}
	labtest.Await(t, func() error {
		if status, _ := s.run("status"); !strings.Contains(status, "range recover") {
			return fmt.Errorf("status does not point to the command:\n%s", status)
		}
		return nil
	})
	s.mustRefuse("gave no survey", s.recoverArgs(lost[:2], "--yes")...)
	s.mustRefuse("--accept-total-loss", s.recoverArgs(lost, "--yes")...)
	s.mustRefuse("answer y", s.recoverArgs(lost, "--accept-total-loss")...)
	s.checkThatOnlyAdminsRebuild(cluster.Except(s.Stores, lost...)[0])

	s.interruptRecovery(s.recoverArgs(lost, "--yes", "--accept-total-loss"))
	s.must(labtest.Leader(t, s.Cluster).Stop())
	s.findLeader()
	s.mustRun(s.recoverArgs(lost, "--yes", "--accept-total-loss")...)
	s.findLeader()
	for _, key := range keysByDisksLost[3] {
		s.mustHold(key, "")
		s.write(key, "", "before")
	}

	for _, n := range lost {
		s.must(n.Start())
	}
	for _, n := range lost {
		s.awaitLog(n, "was removed from the cluster", 1)
		// The unit in deploy/ does not restart a node that has ended so.
		if end := n.AwaitCrash(labtest.Context(t)); !strings.Contains(fmt.Sprint(end), "status 4") {
			t.Errorf("%s has ended with %v", n.Name, end)
		}
	}
	s.mustRun("settings", "set", "merge_bytes=0")
	s.mustRun("resume")
	for _, key := range slices.Concat(keysByDisksLost[:]...) {
		s.mustHold(key, "before")
		s.write(key, "before", "after")
	}
	s.awaitRanges(3)
	if again := s.dryRun(lost); !again.Done {
		t.Errorf("another run would still do %+v", again)
	}
}

// awaitQuiescence waits until every replica has all that was written, which status calls healthy.
// Two of three acknowledge a write, so the survivor could otherwise rightly lack it.
func (s *storage) awaitQuiescence() {
	s.t.Helper()
	time.Sleep(2 * time.Second) // A leader reports a follower that is 1 s behind.
	labtest.Await(s.t, func() error {
		out, err := s.run("range", "list", "--state", "short", "--json")
		if strings.Contains(out, `"replicas"`) {
			return errors.New(out)
		}
		return err
	})
}

func (s *storage) checkThatOnlyAdminsRebuild(survivor *cluster.Node) {
	calls := []struct{ method, url string }{
		{http.MethodPost, s.Members[0].Addr + "/api/ranges/recover"},
		{http.MethodPut, survivor.Addr + pdext.SurveyPath},
		{http.MethodPut, survivor.Addr + pdext.LocksPath},
		{http.MethodPut, survivor.Addr + pdext.RebuildPath},
	}
	for _, role := range []trust.Role{trust.Store, trust.Gateway, trust.Relay} {
		dialer, err := s.DialerAs(trust.Caller{Role: role, Name: "thief"})
		s.must(err)
		for _, call := range calls {
			request, err := http.NewRequest(call.method, "http://"+call.url, nil)
			s.must(err)
			response, err := dialer.HTTP().RoundTrip(request)
			s.must(err)
			response.Body.Close()
			if response.StatusCode != http.StatusForbidden {
				s.t.Errorf("a %s got %s from %s", role, response.Status, call.url)
			}
		}
	}
}

// interruptRecovery kills the command once it has first spoken on stderr, or lets it finish.
func (s *storage) interruptRecovery(args []string) {
	args = append(args, "--addr", s.AddrFlag(), "--certs", s.Certs(trust.Admin))
	cmd := exec.CommandContext(labtest.Context(s.t), labtest.Binary(s.t), args...)
	stderr, err := cmd.StderrPipe()
	s.must(err, cmd.Start())
	bufio.NewScanner(stderr).Scan()
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
}

// The two nodes are a majority, and clients reach them all the time.
func TestNodesThatAreOnlyCutOffStopBeforeTheirRangeIsRebuilt(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "before")
	s.awaitQuiescence()
	leader, oldRoute, peers := s.leaderOf("x")
	lost := []*cluster.Node{leader, peers[0]}
	cluster.Partition(lost, s.Members)
	labtest.Await(t, func() error {
		_, err := s.run(s.recoverArgs(lost, "--dry-run")...)
		if err == nil || !strings.Contains(err.Error(), "mend its way") {
			return fmt.Errorf("the nodes that a survivor hears were not refused: %v", err)
		}
		return nil
	})
	cluster.Partition(lost, peers[1:])
	servesOldRange := func() bool {
		return slices.ContainsFunc(oldRoute.region.Peers, func(p *metapb.Peer) bool {
			to := *oldRoute.context
			to.Peer = p
			r := rawRoute{addr: s.Stores[p.StoreId-1].Addr, context: &to}
			_, err := s.swapAt(r, "y", "", "")
			return err == nil
		})
	}
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.mustHold("x", "before")
	s.write("x", "before", "after")

	// The survivor must not renew their lease, not even after a restart.
	peers[1].Kill()
	s.must(peers[1].Start())
	cluster.Rejoin(lost, peers[1:])
	cluster.Rejoin(peers[1:], lost)
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); {
		if servesOldRange() {
			t.Fatal("the old range took a write after the new one had")
		}
		time.Sleep(50 * time.Millisecond)
	}
	s.Heal()
	for _, n := range lost {
		s.awaitLog(n, "was removed from the cluster", 1)
	}
	s.mustHold("x", "after")
}

// One survivor has missed two splits, and the other one. Both know the keys under other ranges
// than the routes do.
func TestFiveReplicasAreRebuiltFromTheLaterOfTwoSurvivors(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 5, Racks: 5, Ranges: 1})
	s.mustRun("rule", "set", "default", "--replicas", "5")
	s.mustRun("resume")
	s.awaitRanges(5)
	s.mustRun("pause")
	earlier := s.Stores[0]
	later := s.Stores[1]
	lost := s.Stores[2:]
	keys := []string{"a", "n", "x"}
	writeAll := func(from, to string) {
		for _, key := range keys {
			s.write(key, from, to)
		}
	}
	writeAll("", "1")
	s.awaitQuiescence()
	earlier.Kill()
	s.mustRun("range", "split", "--key", "m")
	lost[0].Kill() // Each write now needs the later survivor.
	writeAll("1", "2")
	s.must(lost[0].Start())
	later.Kill()
	s.mustRun("range", "split", "--key", "w")
	writeAll("2", "3")
	for _, n := range lost {
		n.Kill()
	}
	s.must(earlier.Start(), later.Start())

	if plan := s.dryRun(lost); !plan.Spans[len(plan.Spans)-1].Behind {
		t.Errorf("the survivor that missed the last split is not called behind: %+v", plan)
	}
	s.mustRefuse("--switched-off 3,4,5", s.recoverArgs(lost, "--yes")...)
	s.mustRun(s.recoverArgs(lost, "--yes", "--switched-off=3,4,5")...)
	for _, key := range keys {
		s.mustHold(key, "2")
	}
	writeAll("2", "4")
	s.must(s.addMachine().Start())
	s.mustRun("rule", "set", "default", "--replicas", "3", "--yes")
	s.mustRun("resume")
	s.awaitRanges(3) // The other survivor can take a copy only once its own replica is gone.
}
