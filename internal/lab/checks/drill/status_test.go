package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/onekey"
)

// These tests check promise P9: that `meridian status` claims only what is known. Each makes a
// lasting fault, and compares what status says with the writes that a client can really make.

// evidenceAge is the age of evidence that status admits to, and a second for its rounding.
const evidenceAge = 6 * time.Second

// statusJSON is what a script reads from `status --json`.
type statusJSON struct {
	Verdict, Summary, Timestamps, Keys string
	Survives                           struct {
		Members, Stores int
		Rack            bool
	}
	Census struct {
		Served, Unavailable, Unknown int
		NoMajority                   int `json:"no_majority"`
	}
	Waits []struct {
		Who, Command string
		For          []string
	}
}

// statusDrill is a cluster whose ranges stay where they are, and a client that knows them all.
type statusDrill struct {
	t *testing.T
	*cluster.Cluster
	regions []*metapb.Region
	nodes   map[uint64]tikvpb.TikvClient
	// keys has taken its timestamps beforehand, so that it also writes while the members are down.
	keys *onekey.Client
}

func startStatusDrill(t *testing.T, stores, ranges int) *statusDrill {
	return startStatusDrillOf(t, labtest.Binary(t), stores, ranges)
}

func startStatusDrillOf(t *testing.T, binary string, stores, ranges int) *statusDrill {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{
		Binary: binary, Stores: stores, Ranges: ranges, Faulty: true,
		Flags: map[cluster.Role][]string{
			cluster.Store: {"--range-bytes=1000000"},
		},
	})
	d := &statusDrill{t: t, Cluster: c, nodes: map[uint64]tikvpb.TikvClient{}}
	mustRun(t, "settings", "set", "merge_bytes=0", "--addr", c.AddrFlag())
	d.await("healthy", func(s statusJSON) bool { return s.Verdict == "healthy" })
	mustRun(t, "pause", "--addr", c.AddrFlag())
	labtest.AwaitNotaries(t, c)
	for i, n := range c.Stores {
		conn, err := c.Dialer().GRPC(n.Addr)
		labtest.Must(t, err)
		t.Cleanup(func() { conn.Close() })
		d.nodes[uint64(i+1)] = tikvpb.NewTikvClient(conn)
	}
	labtest.Await(t, func() error { return d.loadRegions(ranges) })
	d.awaitWritable(ranges)
	d.await("able to lose a rack", func(s statusJSON) bool { return s.Survives.Rack })
	return d
}

func (d *statusDrill) loadRegions(want int) error {
	leader := labtest.Leader(d.t, d.Cluster)
	status, err := d.Status(d.t.Context(), leader)
	if err != nil {
		return err
	}
	conn, err := d.GRPC(leader)
	labtest.Must(d.t, err)
	defer conn.Close()
	pd := pdpb.NewPDClient(conn)
	header := &pdpb.RequestHeader{ClusterId: status.Cluster}
	reserved, err := onekey.Reserve(d.t.Context(), pd, header, 1<<16)
	if err != nil {
		return err
	}
	d.keys = onekey.New(reserved)
	answer, err := pd.BatchScanRegions(d.t.Context(), &pdpb.BatchScanRegionsRequest{
		Header: header,
		Ranges: []*pdpb.KeyRange{{}},
	})
	d.regions = nil
	for _, r := range answer.GetRegions() {
		d.regions = append(d.regions, r.Region)
	}
	if len(d.regions) != want {
		return fmt.Errorf("%d of %d ranges have routes (%v)", len(d.regions), want, err)
	}
	return nil
}

// writable counts the ranges in which some replica accepts a write.
func (d *statusDrill) writable() int {
	ctx, cancel := context.WithTimeout(d.t.Context(), 2*time.Second)
	defer cancel()
	var count atomic.Int32
	var writers sync.WaitGroup
	for _, region := range d.regions {
		written := sync.OnceFunc(func() { count.Add(1) })
		for _, peer := range region.Peers {
			writers.Go(func() {
				at := onekey.Replica{Node: d.nodes[peer.StoreId], Route: &kvrpcpb.Context{
					RegionId: region.Id, RegionEpoch: region.RegionEpoch, Peer: peer,
				}}
				key := append(onekey.KeyAt(region.StartKey), 'a')
				if d.keys.Put(ctx, at, key, []byte("v")) == nil {
					written()
				}
			})
		}
	}
	writers.Wait()
	return int(count.Load())
}

func (d *statusDrill) awaitWritable(want int) {
	d.t.Helper()
	labtest.Await(d.t, func() error {
		if got := d.writable(); got != want {
			return fmt.Errorf("%d ranges take writes, not %d", got, want)
		}
		return nil
	})
}

// readStatus ignores the exit code, which is 3 without a leader.
func readStatus(t *testing.T, addr string) (s statusJSON, printed string) {
	printed, _ = labtest.Run(t, "status", "--json", "--addr", addr)
	_ = json.Unmarshal([]byte(printed), &s)
	return s, printed
}

func awaitStatus(t *testing.T, addr, what string, holds func(statusJSON) bool) (s statusJSON) {
	t.Helper()
	labtest.Await(t, func() error {
		var printed string
		s, printed = readStatus(t, addr)
		if !holds(s) {
			return fmt.Errorf("status is not %s: %s", what, printed)
		}
		return nil
	})
	return s
}

func (d *statusDrill) await(what string, holds func(statusJSON) bool) statusJSON {
	d.t.Helper()
	return awaitStatus(d.t, d.AddrFlag(), what, holds)
}

// checkClaims asks once, when all evidence from before the fault must have expired, and fails on
// any claim that the client contradicts. A slow machine can only make status claim less.
func (d *statusDrill) checkClaims(writable int) statusJSON {
	d.t.Helper()
	time.Sleep(evidenceAge)
	d.awaitWritable(writable)
	s := d.await("given by a leader", func(s statusJSON) bool {
		return s.Verdict != "" && s.Verdict != "unavailable"
	})
	stopped := len(d.regions) - writable
	claimsAll := strings.Contains(s.Summary, "all keys are served") || s.Keys == "served"
	claimsSpare := s.Survives.Stores > 0 || s.Survives.Rack
	if s.Census.Served > writable || (stopped > 0 && (claimsAll || claimsSpare)) {
		d.t.Fatalf("%d ranges refuse writes, but status says %+v", stopped, s)
	}
	if max(s.Census.Unavailable, s.Census.NoMajority) > stopped {
		d.t.Fatalf("%d ranges take writes, but status says %+v", writable, s)
	}
	return s
}

func (d *statusDrill) awaitCounts(served, unavailable, unknown int) statusJSON {
	d.t.Helper()
	what := fmt.Sprintf("%d served, %d unavailable and %d unknown", served, unavailable, unknown)
	return d.await(what, func(s statusJSON) bool {
		c := s.Census
		return c.Served == served && c.Unavailable == unavailable && c.Unknown == unknown
	})
}

//suite:real P9 keeps a scene on real processes.
func TestStatusPromisesNothingOnceTwoOfThreeStorageNodesAreKilled(t *testing.T) {
	d := startStatusDrill(t, 3, 6)
	d.Stores[0].Kill()
	d.Stores[1].Kill()
	d.checkClaims(0)
	d.awaitCounts(0, 6, 0)
	printed := mustRun(t, "status", "--addr", d.AddrFlag())
	if strings.Contains(printed, "any 1 rack") {
		t.Errorf("status says:\n%s", printed)
	}
}

func TestStatusSeesStorageNodesThatAreCutOffFromEachOther(t *testing.T) {
	d := startStatusDrill(t, 3, 6)
	cluster.Cut(d.Stores, d.Stores)
	d.checkClaims(0)
	d.awaitCounts(0, 6, 0)
	d.Heal()
	d.awaitWritable(6)
	d.awaitCounts(6, 0, 0)
}

// Each node hears one other, and so a majority, but no two can exchange a message and its answer.
func TestStatusSeesARingOfOneWayLinks(t *testing.T) {
	d := startStatusDrill(t, 3, 6)
	for i := range 3 {
		cluster.Cut(d.Stores[i:i+1], []*cluster.Node{d.Stores[(i+1)%3]})
	}
	d.checkClaims(0)
	d.awaitCounts(0, 6, 0)
}

// The leaders hear both followers, so their reports show nothing wrong.
func TestStatusCountsOnNoSpareNodeWhileTwoFollowersAreApart(t *testing.T) {
	d := startStatusDrill(t, 3, 6)
	for _, region := range d.regions {
		id := fmt.Sprint(region.Id)
		labtest.Await(t, func() error {
			var r struct{ Leader int }
			err := d.Get(t.Context(), d.Members[0], "/api/ranges/"+id, &r)
			if err == nil && r.Leader != 3 {
				_, err = labtest.Run(t, "range", "transfer", id, "--to=3", "--addr", d.AddrFlag())
			}
			return err
		})
	}
	cluster.Partition(d.Stores[:1], d.Stores[1:2])
	s := d.checkClaims(6)
	d.Stores[2].Kill()
	d.awaitWritable(0)
	if s.Survives.Stores > 0 || s.Survives.Rack {
		t.Errorf("losing a node stopped every range, after status said %+v", s)
	}
}

func TestStatusSaysUnknownWhenOnlyTheCoordinatorHasLostTouch(t *testing.T) {
	d := startStatusDrill(t, 3, 6)
	cluster.Partition(d.Members, d.Stores[:2])
	d.checkClaims(6)
	cluster.Partition(d.Members, d.Stores)
	d.checkClaims(6)
	if s := d.awaitCounts(0, 0, 6); s.Verdict != "unknown" {
		t.Errorf("status says %+v", s)
	}
}

// Frozen nodes cannot be told from nodes that serve behind a partition, and a new leader of the
// coordinator must not take its predecessor's word for them.
func TestStatusOfANewLeaderClaimsNothingOfFrozenNodes(t *testing.T) {
	d := startStatusDrill(t, 3, 6)
	d.Stores[0].Freeze()
	d.Stores[1].Freeze()
	labtest.Leader(t, d.Cluster).Kill()
	d.checkClaims(0)
	d.awaitCounts(0, 0, 6)
	d.Stores[0].Thaw()
	d.awaitWritable(6)
	d.awaitCounts(6, 0, 0)
}

func TestStatusNamesTheWaitAfterAPowerCutAndTheCommandThatEndsIt(t *testing.T) {
	t.Parallel()
	t.Run("of the storage nodes", func(t *testing.T) {
		d := startStatusDrillOf(t, labtest.BinaryAtFirstLevel(t), 6, 12)
		d.cutPowerAndLoseNodeOne(d.Stores)
	})
	t.Run("of everything", func(t *testing.T) {
		d := startStatusDrillOf(t, labtest.BinaryAtFirstLevel(t), 6, 12)
		d.cutPowerAndLoseNodeOne(d.Nodes())
	})
}

// Nodes 1 and 4 share a rack, so every range has a majority. But each other node has only three of
// its five notaries, and all of those have rebooted too.
func TestStatusNamesTheNotariesThatAPowerCutLeavesNodesWaitingFor(t *testing.T) {
	d := startStatusDrill(t, 6, 12)
	for _, n := range d.Stores {
		labtest.Must(t, n.Reboot())
	}
	for _, n := range cluster.Except(d.Stores, d.Stores[0], d.Stores[3]) {
		labtest.Must(t, n.Start())
	}
	const command = "meridian node remove 1 4"
	d.await("waiting for nodes 1 and 4", func(s statusJSON) bool {
		for _, wait := range s.Waits {
			if fmt.Sprint(wait.For) != "[node 1 node 4]" || wait.Command != command {
				return false
			}
		}
		return len(s.Waits) > 0
	})
	d.checkClaims(0)
	labtest.Must(t, d.Stores[3].Start())
	d.awaitWritable(12)
	d.await("served", func(s statusJSON) bool { return s.Keys == "served" && len(s.Waits) == 0 })
}

func (d *statusDrill) cutPowerAndLoseNodeOne(machines []*cluster.Node) {
	t := d.t
	shared := 0
	for _, region := range d.regions {
		for _, peer := range region.Peers {
			if peer.StoreId == 1 {
				shared++
			}
		}
	}
	for _, n := range machines {
		labtest.Must(t, n.Reboot())
	}
	for _, n := range cluster.Except(machines, d.Stores[0]) {
		labtest.Must(t, n.Start())
	}
	d.awaitWritable(12 - shared)
	d.checkClaims(12 - shared)
	d.awaitCounts(12-shared, shared, 0)
	const command = "meridian node remove 1"
	d.await("waiting for node 1 alone", func(s statusJSON) bool {
		for _, wait := range s.Waits {
			if fmt.Sprint(wait.For) != "[node 1]" || wait.Command != command {
				return false
			}
		}
		return len(s.Waits) > 0
	})
	awaitMetric(t, d.Cluster, labtest.Leader(t, d.Cluster), `meridian_node_awaited_by{node="1"} `)
	labtest.Await(t, func() error {
		args := append(strings.Fields(command)[1:], "--yes", "--addr", d.AddrFlag())
		_, err := labtest.Run(t, args...)
		return err
	})
	d.awaitWritable(12)
	d.await("served", func(s statusJSON) bool { return s.Keys == "served" && len(s.Waits) == 0 })
}

func TestStatusNamesTheMemberThatIsAwaitedAndTheCommandThatEndsTheWait(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Faulty: true})
	for _, n := range c.Members {
		labtest.Must(t, n.Reboot())
	}
	labtest.Must(t, c.Members[0].Start())
	labtest.Must(t, c.Members[1].Start())
	s := awaitStatus(t, c.AddrFlag(), "a and b waiting for c", func(s statusJSON) bool {
		for _, wait := range s.Waits {
			if fmt.Sprint(wait.For) != "[member c]" {
				return false
			}
		}
		return len(s.Waits) == 2 && s.Timestamps == "unavailable"
	})
	awaitMetric(t, c, c.Members[0], `meridian_member_waits_for{peer="c"} `)
	// Only the operator can know that c is switched off, so the command asks for that word itself.
	command := append(strings.Fields(s.Waits[0].Command)[1:], "--yes")
	mustFail(t, "add --switched-off c", command...)
	command = append(command, cluster.OffByNow()...)
	mustRun(t, append(command, cluster.LostForGood("c"))...)
	mustRun(t, "timestamp", "--addr", c.AddrFlag())
}

func TestAMemberThatIsCutOffDoesNotSayThatNobodyLeads(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Faulty: true})
	alone := cluster.Except(c.Members, labtest.Leader(t, c))[:1]
	others := cluster.Except(c.Members, alone...)
	cluster.Partition(alone, others)
	s := awaitStatus(t, alone[0].Addr, "without a leader", func(s statusJSON) bool {
		return s.Verdict == "unknown" || s.Verdict == "unavailable"
	})
	mustRun(t, "timestamp", "--addr", others[0].Addr+","+others[1].Addr)
	if s.Timestamps != "unknown" || strings.Contains(s.Summary, "refused") {
		t.Errorf("timestamps are served, but status says %+v", s)
	}
}

// A rack may hold a member as well as storage nodes.
func TestStatusPromisesNoRackWhileAMemberIsDead(t *testing.T) {
	d := startStatusDrill(t, 3, 6)
	leader := labtest.Leader(t, d.Cluster)
	dead := cluster.Except(d.Members, leader)[0]
	dead.Kill()
	s := d.await("able to lose a storage node but no member", func(s statusJSON) bool {
		return s.Survives.Members == 0 && s.Survives.Stores == 1
	})
	if s.Survives.Rack {
		t.Fatalf("status says %+v", s)
	}
	// Once the dead member has been demoted every voter runs, but two voters can lose nothing.
	labtest.Await(t, func() error {
		status, err := d.Status(t.Context(), leader)
		if m, _ := status.Member(dead.Name); !m.Learner {
			return fmt.Errorf("%s has not been demoted (%v)", dead.Name, err)
		}
		return nil
	})
	s, printed := readStatus(t, d.AddrFlag())
	if s.Survives.Members > 0 || s.Survives.Rack || s.Verdict == "healthy" {
		t.Errorf("after the demotion, status says %s", printed)
	}
}

func TestStatusCountsOnNoSpareMemberWhileTheFollowersAreApart(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Faulty: true})
	leader := labtest.Leader(t, c)
	followers := cluster.Except(c.Members, leader)
	cluster.Partition(followers[:1], followers[1:])
	time.Sleep(evidenceAge)
	s, printed := readStatus(t, leader.Addr)
	if s.Survives.Members > 0 {
		t.Errorf("the loss of %s would stop timestamps, but status says %s", leader.Name, printed)
	}
}

// The new member's disk is slow, so that it trails the log and stays a learner for a while.
func TestALearnerIsNotReady(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Faulty: true})
	leader := labtest.Leader(t, c)
	learner, err := c.Add(cluster.Member)
	labtest.Must(t, err)
	learner.Host.SlowDisk(180 * time.Millisecond)
	mustRun(t, "member", "add", learner.Name+"="+learner.Addr, "--addr", leader.Addr)
	labtest.Must(t, learner.Start())
	mend := time.AfterFunc(5*time.Second, learner.Host.MendDisk)
	defer mend.Stop()
	labtest.Await(t, func() error {
		code, body := httpGet(c, learner, "/readyz")
		if code != http.StatusOK {
			return fmt.Errorf("/readyz answers %d: %s", code, body)
		}
		return nil
	})
	status := labtest.Status(t, c, labtest.Leader(t, c))
	if m, _ := status.Member(learner.Name); m.Learner {
		t.Error("/readyz answered 200 for a member that has no vote")
	}
}

func httpGet(c *cluster.Cluster, n *cluster.Node, path string) (code int, body string) {
	transport := c.Dialer().HTTP()
	defer transport.CloseIdleConnections()
	client := http.Client{Transport: transport, Timeout: 10 * time.Second}
	answer, err := client.Get("http://" + n.Addr + path)
	if err != nil {
		return 0, err.Error()
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	return answer.StatusCode, string(text)
}

// awaitMetric waits for a series, which is given with its trailing space, to be above zero.
func awaitMetric(t *testing.T, c *cluster.Cluster, n *cluster.Node, series string) {
	t.Helper()
	labtest.Await(t, func() error {
		_, served := httpGet(c, n, "/metrics")
		if !strings.Contains(served, series) || strings.Contains(served, series+"0\n") {
			return fmt.Errorf("%s is missing or zero", series)
		}
		return nil
	})
}
