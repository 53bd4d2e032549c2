package keepers

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/gc"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
)

type scene struct {
	*cluster.Cluster
	t *testing.T
	// latest is the last timestamp that was taken.
	latest timestamp.Timestamp
}

// start returns once the keepers hold the roll. The cluster is under TLS.
func start(t *testing.T, config cluster.Config) *scene {
	t.Parallel()
	config.TLS = true
	config.Faulty = true
	config.Keepers = 3
	s := &scene{Cluster: labtest.Start(t, config), t: t}
	s.awaitHolders(s.Keepers...)
	return s
}

func (s *scene) must(err error) {
	s.t.Helper()
	labtest.Must(s.t, err)
}

func (s *scene) run(args ...string) (string, error) {
	return labtest.Run(s.t, slices.Concat(args, s.OperatorFlags())...)
}

func (s *scene) operate(args ...string) (printed string) {
	s.t.Helper()
	labtest.Await(s.t, func() (err error) {
		printed, err = s.run(args...)
		return err
	})
	return printed
}

func (s *scene) awaitPrinted(want string, args ...string) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		if printed, err := s.run(args...); !strings.Contains(printed, want) {
			return fmt.Errorf("%q is not in %s (%v)", want, printed, err)
		}
		return nil
	})
}

func (s *scene) awaitLog(n *cluster.Node, want string) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		if !strings.Contains(n.LogTail(100), want) {
			return fmt.Errorf("%s has not logged %q", n.Name, want)
		}
		return nil
	})
}

func (s *scene) nodes() (nodes []admin.Node) {
	s.must(json.Unmarshal([]byte(s.operate("node", "list", "--json")), &nodes))
	return nodes
}

// idOf returns the newest node at an address, or 0.
func (s *scene) idOf(n *cluster.Node) (id uint64) {
	for _, listed := range s.nodes() {
		if listed.Addr == n.Addr {
			id = uint64(listed.ID)
		}
	}
	return id
}

func (s *scene) awaitNewID(n *cluster.Node, old ...uint64) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		if id := s.idOf(n); id == 0 || slices.Contains(old, id) {
			return fmt.Errorf("%s is empty, and has no new ID", n.Name)
		}
		return nil
	})
}

func (s *scene) backUp() string {
	file := filepath.Join(s.t.TempDir(), "backup")
	s.operate("backup", file)
	return file
}

func (s *scene) ledger() roll.Ledger {
	file, err := os.ReadFile(s.backUp())
	s.must(err)
	state, err := recovery.DecodeBackup(file)
	s.must(err)
	ledger, _ := roll.LedgerIn(state.Records)
	return ledger
}

// awaitHolders waits until the roll is settled on these keepers, and on any storage nodes.
func (s *scene) awaitHolders(keepers ...*cluster.Node) {
	s.t.Helper()
	labtest.Await(s.t, func() error {
		var want []uint64
		for _, n := range slices.Concat(keepers, s.Stores) {
			want = append(want, s.idOf(n))
		}
		slices.Sort(want)
		l := s.ledger()
		if !l.IsSettled || !slices.Equal(l.Latest.Keepers, want) ||
			!slices.Equal(l.Latest.Former, want) {
			return fmt.Errorf("the roll is %+v, and is wanted on %v", l, want)
		}
		return nil
	})
}

func (s *scene) tryTimestamp(ctx context.Context) error {
	certs, err := client.LoadCertificates(s.Certs(trust.Gateway))
	s.must(err)
	gateway, err := client.Dial(ctx, s.Addrs(), s.GatewayOptions(certs.CoordinatorTLS())...)
	if err != nil {
		return err
	}
	defer gateway.Close()
	next, err := gateway.Timestamp(ctx)
	if err == nil && next <= s.latest {
		s.t.Fatalf("timestamp %d came after %d", next, s.latest)
	}
	s.latest = max(s.latest, next)
	return err
}

// timestamp waits for one, and requires it to be above all earlier ones.
func (s *scene) timestamp() {
	s.t.Helper()
	ctx := labtest.Context(s.t)
	s.must(cluster.Await(ctx, func() error { return s.tryTimestamp(ctx) }))
}

func (s *scene) revive(nodes ...*cluster.Node) {
	for _, n := range nodes {
		s.must(n.Start())
	}
}

// cutPower reboots every machine, and sets its clock.
func (s *scene) cutPower(skew time.Duration) {
	for _, n := range s.Nodes() {
		n.Kill()
	}
	for _, n := range s.Nodes() {
		s.must(n.Reboot())
		n.Host.SetWall(skew)
	}
}

func TestRecoverNeedsNoClockAndNoFlagWithOnlyKeepers(t *testing.T) {
	s := start(t, cluster.Config{})
	s.awaitPrinted("HEALTHY: timestamps are served; there are keepers", "status")
	s.awaitPrinted("Every promise", "status")
	// The survivor's log knows nothing of the last minute, and no clock shows it.
	survivor := s.Members[0]
	survivor.Kill()
	time.Sleep(time.Minute)
	s.timestamp()
	s.cutPower(-time.Hour)
	s.revive(append(s.Keepers, survivor)...)
	var plan recovery.Plan
	printed := s.operate("recover", "--yes", "--json", "--switched-off", "b,c")
	s.must(json.Unmarshal([]byte(printed), &plan))
	if !plan.IsBounded || plan.Nodes != 3 {
		t.Errorf("the plan is %s", printed)
	}
	for _, n := range s.Members[1:] {
		s.must(n.Wipe())
	}
	s.revive(s.Members...)
	s.timestamp()
	s.awaitHolders(s.Keepers...)
}

func TestRestoreNeedsNoClockWithOnlyKeepers(t *testing.T) {
	s := start(t, cluster.Config{})
	backup := s.backUp()
	time.Sleep(time.Minute)
	s.timestamp()
	s.cutPower(-time.Hour)
	for _, n := range s.Members {
		s.must(n.Wipe())
	}
	s.revive(s.Keepers...)
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "restore", backup, "--name", "a", "--data",
			s.Members[0].DataDir(), "--yes", "--switched-off", "a,b,c",
			"--certs", s.Certs(trust.Admin))
		return err
	})
	s.revive(s.Members...)
	s.timestamp()
	s.awaitHolders(s.Keepers...)
}

func TestAfterAPowerCutTheMembersRecoverByThemselvesWithOnlyKeepers(t *testing.T) {
	s := start(t, cluster.Config{})
	s.timestamp()
	s.cutPower(0)
	s.revive(cluster.Except(s.Nodes(), s.Members[2])...)
	s.timestamp()
}

func TestKeepersExposeMembersWhoseDisksWereAllPutBack(t *testing.T) {
	s := start(t, cluster.Config{})
	for _, n := range s.Members {
		n.Kill()
	}
	for _, n := range s.Members {
		s.must(n.SaveDisk())
	}
	s.revive(s.Members...)
	time.Sleep(time.Minute)
	s.timestamp()
	s.cutPower(-time.Hour)
	for _, n := range s.Members {
		s.must(n.PutBackDisk())
	}
	s.revive(s.Members...)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if s.tryTimestamp(ctx) == nil {
		t.Error("the members serve before the keepers have vouched for their log")
	}
	s.revive(s.Keepers...)
	s.timestamp()
}

//suite:steady One leader must see a node silent for 10 s before it gives that node up.
func TestAKeeperCanBeReplacedInEachWay(t *testing.T) {
	s := start(t, cluster.Config{})
	emptied := s.Keepers[0]
	dead := s.Keepers[1]
	drained := s.Keepers[2]
	add := func() *cluster.Node {
		n, err := s.Add(cluster.Keeper)
		s.must(err)
		s.revive(n)
		return n
	}

	before := s.idOf(emptied)
	s.must(emptied.Wipe())
	s.revive(emptied)
	s.awaitNewID(emptied, before)
	s.awaitHolders(s.Keepers...)

	id := fmt.Sprint(s.idOf(dead))
	dead.Kill()
	s.awaitPrinted("the leader does not hear keeper "+id, "status")
	s.operate("node", "remove", id, "--yes")
	s.awaitPrinted("fewer than three nodes keep the roll", "status")
	successor := add()
	s.awaitHolders(emptied, drained, successor)

	last := add()
	s.awaitHolders(emptied, drained, successor, last)
	s.operate("drain", fmt.Sprint(s.idOf(drained)), "--yes")
	s.awaitHolders(emptied, successor, last)
	s.revive(dead)
	for _, n := range []*cluster.Node{dead, drained} {
		err := n.AwaitCrash(labtest.Context(t))
		if !strings.Contains(fmt.Sprint(err), "exit status 4") {
			t.Errorf("%s was removed, and ends with %v", n.Name, err)
		}
	}
	s.operate("maintenance", "start", fmt.Sprint(s.idOf(last)))
	s.timestamp()
}

// The old ones may only be cut off, and serve another group.
//
//suite:steady One leader must see a node silent for 10 s before it gives that node up.
func TestIfEveryKeeperIsEmptiedStatusLeadsToTheRemedy(t *testing.T) {
	s := start(t, cluster.Config{})
	old := s.ledger().Latest.Keepers
	for _, n := range s.Keepers {
		s.must(n.Wipe())
	}
	s.revive(s.Keepers...)
	for _, n := range s.Keepers {
		s.awaitNewID(n, old...)
	}
	s.awaitPrinted("with the --switched-off that it asks for", "status")
	labtest.Await(t, func() error {
		remove := []string{"node", "remove", "--yes"}
		for _, n := range s.nodes() {
			if n.State == planner.Lost {
				remove = append(remove, fmt.Sprint(n.ID))
			}
		}
		_, err := labtest.RunNaming(t, slices.Concat(remove, s.OperatorFlags())...)
		if _, unwell := s.run("status", "--strict"); unwell != nil {
			return errors.Join(err, unwell)
		}
		return nil
	})
	s.awaitHolders(s.Keepers...)
	labtest.Leader(t, s.Cluster).Kill()
	s.timestamp()
	labtest.Await(t, func() error { return s.Get(t.Context(), s.Keepers[0], "/readyz", nil) })
}

func TestAKeeperWithAnOldDiskSaysSo(t *testing.T) {
	s := start(t, cluster.Config{})
	n := s.Keepers[0]
	version := func() (held roll.Version, isOld bool) {
		var info pdext.RecoveryInfo
		labtest.Await(t, func() error {
			return s.GetWithin(t.Context(), n, pdext.RecoveryInfoPath, &info)
		})
		r, err := pdext.OpenRoll(s.Dialer().Identity, info.Kept.Signed)
		s.must(err)
		return r.Version, info.Kept.HasOldDisk
	}
	awaitRoll := func() {
		before := s.ledger().Latest.Version
		labtest.Await(t, func() error {
			if held, _ := version(); !before.Before(held) {
				return fmt.Errorf("it holds %v", held)
			}
			return nil
		})
	}
	awaitRoll()
	s.must(n.SaveDisk())
	s.revive(n)
	awaitRoll()
	for _, member := range s.Members {
		member.Kill()
	}
	s.must(n.PutBackDisk())
	s.revive(n)
	if _, isOld := version(); !isOld {
		t.Error("a keeper whose disk was put back tells a recovery nothing of that")
	}
}

func TestKeepersGetNoReplicaAndHoldUpNoCollection(t *testing.T) {
	s := start(t, cluster.Config{Stores: 2})
	s.Keepers[0].Kill()
	s.must(labtest.DB(t, s.Cluster).Update(labtest.Context(t), func(tx *txn.Txn) error {
		tx.Put([]byte("account/7"), []byte("90"))
		return nil
	}))
	s.must(s.SetGCLifetime(labtest.Context(t), gc.MinLifetime))
	labtest.Await(t, func() error {
		var state struct {
			SafePoint json.Number `json:"safe_point"`
		}
		printed := s.operate("gc", "--json")
		s.must(json.Unmarshal([]byte(printed), &state))
		if strings.Trim(string(state.SafePoint), "0") == "" {
			return fmt.Errorf("the safe point stays: %s", printed)
		}
		return nil
	})
	// The range wants a third replica, which only a keeper could take.
	if moves := s.operate("moves", "--json"); strings.Count(moves, `"add-learner"`) > 1 {
		t.Errorf("the moves are %s", moves)
	}
	for _, n := range s.nodes() {
		if n.Keeper != (n.Totals.Replicas == 0) {
			t.Errorf("node %d is %+v", n.ID, n)
		}
	}
	var o health.Overview
	s.must(json.Unmarshal([]byte(s.operate("status", "--json")), &o))
	if o.Stores != 2 || o.Census.CapacityBytes != 2e12 || len(o.Census.Keepers) != 3 {
		t.Errorf("the census is %+v", o.Census)
	}
	s.awaitPrinted(" keeper ", "node", "list")
	s.operate("node", "show", fmt.Sprint(s.idOf(s.Keepers[1])))
	var listed struct{ Count int }
	s.must(s.Get(t.Context(), labtest.Leader(t, s.Cluster), "/pd/api/v1/stores", &listed))
	if listed.Count != 2 {
		t.Errorf("PD's API lists %d stores", listed.Count)
	}
}

// The operator's word was false. A keeper that is heard lets every range serve, and this one knows
// of a rebuild that the restore has forgotten.
//
//suite:steady One leader must see a node silent for 10 s before it gives that node up.
func TestAKeeperThatKnowsOfAForgottenRebuildIsNeverHeard(t *testing.T) {
	s := start(t, cluster.Config{Stores: 3})
	s.awaitPrinted("HEALTHY", "status")
	labtest.AwaitNotaries(t, s.Cluster)
	backup := s.backUp()
	ids := func(nodes ...*cluster.Node) (ids []string) {
		for _, n := range nodes {
			ids = append(ids, fmt.Sprint(s.idOf(n)))
		}
		return ids
	}
	lost := s.Stores[:2]
	witnesses := append([]*cluster.Node{s.Stores[2]}, s.Keepers...)
	lostIDs := ids(lost...)
	witnessIDs := ids(witnesses...)
	cluster.Partition(lost, cluster.Except(s.Nodes(), lost...))
	s.operate(append([]string{"range", "recover", "--yes"}, lostIDs...)...)
	time.Sleep(10 * time.Second) // Every keeper now has a later roll.
	for _, n := range slices.Concat(witnesses, s.Members) {
		n.Kill()
	}
	for _, n := range s.Members {
		s.must(n.Wipe())
	}
	s.Heal()
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, append([]string{
			"restore", backup, "--name", "a", "--data", s.Members[0].DataDir(), "--yes",
			"--certs", s.Certs(trust.Admin), cluster.LostForGood("a,b,c"),
			"--disk-lost", strings.Join(witnessIDs, ","),
		}, cluster.OffByNow()...)...)
		return err
	})
	s.revive(append(s.Members, s.Keepers[0])...)
	s.awaitLog(s.Keepers[0], "it has forgotten a `meridian range recover`")
}
