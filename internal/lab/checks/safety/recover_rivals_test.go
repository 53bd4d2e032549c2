package safety

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rollpush"
	"github.com/ledgerline/meridian/internal/recovery"
	"github.com/ledgerline/meridian/internal/trust"
)

// In these tests `meridian recover` is run beside a majority that is only cut off. That may cost
// time, but never a right answer.

// The old majority is cut off from the third member and the storage node, and `recover` is run on
// that member's machine. The storage node then reaches the old leader again, and shows it a later
// fence. The old leader must not move its IDs up among those that the new generation hands out.
func TestTwoGroupsAfterRecoverShareNoID(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 3, Stores: 1, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	oldLeader := labtest.Leader(t, s.Cluster)
	alone := cluster.Except(s.Members, oldLeader)[0]
	majority := cluster.Except(s.Members, alone)
	cluster.Partition(majority, []*cluster.Node{alone, s.Stores[0]})
	labtest.Await(t, func() error {
		_, err := labtest.RunNaming(t, alone.OnMachine("recover", "--yes", "--addr", alone.Addr)...)
		return err
	})
	allocator := func(n *cluster.Node) func() (uint64, error) {
		conn, err := s.GRPC(n)
		s.must(err)
		t.Cleanup(func() { conn.Close() })
		return func() (uint64, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			got, err := pdpb.NewPDClient(conn).AllocID(ctx, &pdpb.AllocIDRequest{Header: s.header})
			if err == nil && got.GetId() == 0 {
				err = errors.New(got.GetHeader().String())
			}
			return got.GetId(), err
		}
	}
	fromOld := allocator(oldLeader)
	fromNew := allocator(alone)
	labtest.Await(t, func() error { // The split gives the storage node an ID of the new generation.
		_, err := labtest.Run(t, "range", "split", "--key", "m", "--addr", alone.Addr)
		return err
	})
	given := map[uint64]bool{}
	for len(given) < 3000 {
		labtest.Await(t, func() error {
			id, err := fromNew()
			given[id] = true
			return err
		})
	}
	delete(given, 0)
	if id, err := fromOld(); err == nil && given[id] {
		t.Fatalf("control: ID %d was given twice before any contact", id)
	}

	cluster.Rejoin(majority, s.Stores)
	cluster.Rejoin(s.Stores, majority)
	cluster.Partition([]*cluster.Node{alone}, s.Stores)
	for end := time.Now().Add(time.Minute); time.Now().Before(end); {
		if id, err := fromOld(); err == nil && given[id] {
			t.Fatalf("ID %d was given by the new generation, and then by the old one", id)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// Member a and node 3 are cut off from the other two members and nodes, which serve on. The machine
// on which the operator types the commands reaches all six, and so could see that.
func TestRecoverDoesNotStartASecondGroupBesideOneThatTheOperatorCanReach(t *testing.T) {
	s := startStorage(t, cluster.Config{Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	_, cached, _ := s.leaderOf("x")
	alone := s.Members[0]
	old := &storage{Cluster: s.Cluster, t: t}
	minority := []*cluster.Node{alone, s.Stores[2]}
	cluster.Partition(minority, cluster.Except(s.Nodes(), minority...))
	for labtest.Leader(t, s.Cluster) == alone {
		time.Sleep(100 * time.Millisecond)
	}
	old.findLeader()
	old.write("x", "old", "old")

	atAlone := func(args ...string) error {
		args = append(args, "--yes", "--addr", alone.Addr, "--certs", s.Certs(trust.Admin))
		_, err := labtest.RunNaming(t, args...)
		return err
	}
	// For its first seconds the minority still names the leader that it has lost.
	err := errors.New("not run")
	for end := time.Now().Add(time.Minute); err != nil && time.Now().Before(end); {
		time.Sleep(time.Second)
		err = atAlone("recover")
	}
	if err != nil {
		t.Logf("recover was refused, as it should be: %v", err)
		return
	}
	conn, err := s.Dialer().GRPC(alone.Addr, labtest.RepeatThroughElections)
	s.must(err)
	defer conn.Close()
	s.pd = pdpb.NewPDClient(conn)
	old.findLeader()
	var last uint64
	for range 100 {
		for _, group := range []*storage{s, old} {
			next := group.assumedTimestamp()
			if next <= last {
				t.Fatalf("P1: two groups give timestamps: %d was received, and a later request "+
					"got %d", last, next)
			}
			last = next
		}
	}
	labtest.Await(t, func() error {
		return atAlone("range", "recover", "--accept-total-loss", "1", "2")
	})
	s.write("x", "old", "rebuilt")
	s.mustLoseNoLateWrite(s.routesToEachReplica(cached), 10*time.Second)
}

// The operator's machine is cut off from the majority too, but reaches a storage node that is not.
func TestRecoverHeedsAStorageNodeThatOnlyTheOperatorReaches(t *testing.T) {
	s := startStorage(t, cluster.Config{Stores: 1, Relays: 1, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	alone := cluster.Except(s.Members, labtest.Leader(t, s.Cluster))[0]
	majority := cluster.Except(s.Members, alone)
	operator := s.Relays[0]
	cluster.Partition([]*cluster.Node{alone, operator}, majority)
	cluster.Partition([]*cluster.Node{alone}, s.Stores)
	command := []string{"recover", "--dry-run", "--addr", alone.Addr, "--stores", s.Stores[0].Addr}
	labtest.Await(t, func() error { // The member by itself sees nothing against it.
		_, err := labtest.RunNaming(t, alone.OnMachine(append(command, "--disk-lost", "1")...)...)
		return err
	})
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, operator.OnMachine(command...)...)
		if err == nil || !strings.Contains(err.Error(), "the group is alive: the storage node") {
			return fmt.Errorf("recover was not refused on the storage node's word: %v", err)
		}
		return nil
	})
}

func TestARecoveryThatIsOvertakenWhileItWaitsFails(t *testing.T) {
	s := startKept(t, 3, false)
	s.Members[1].Kill()
	s.Members[2].Kill()
	recoverWith := func(flag string) error {
		_, err := labtest.Run(t, "recover", flag, "--addr", s.Members[0].Addr, "--switched-off=b,c")
		return err
	}
	labtest.Await(t, func() error { return recoverWith("--dry-run") })
	outcome := make(chan error, 1)
	go func() { outcome <- recoverWith("--yes") }()
	s.overtake()
	if err := <-outcome; !strings.Contains(fmt.Sprint(err), "another recovery") {
		t.Errorf("the overtaken run ends with: %v", err)
	}
}

func TestARestoreThatIsOvertakenWhileItWaitsFails(t *testing.T) {
	s := startKept(t, 1, false)
	backup := s.backUp()
	s.must(s.Members[0].Wipe())
	outcome := make(chan error, 1)
	go func() {
		_, err := s.runRestore(backup, "--switched-off", "a")
		outcome <- err
	}()
	s.overtake()
	if err := <-outcome; !strings.Contains(fmt.Sprint(err), "another recovery") {
		t.Errorf("the overtaken run ends with: %v", err)
	}
}

// overtake waits until the keepers have promised a generation, and has them promise the next.
func (s *storage) overtake() {
	t := s.t
	var addrs []string
	for _, n := range s.Stores {
		addrs = append(addrs, n.Addr)
	}
	var asked recovery.Survey
	labtest.Await(t, func() error {
		asked = recovery.Ask(t.Context(), s.Dialer(), 0, nil, addrs, recovery.Orders{})
		for _, n := range s.Stores {
			node := asked.Nodes[n.Addr]
			if node == nil || node.Kept == nil || node.Kept.Promised == 0 {
				return fmt.Errorf("%s has yet to promise", n.Name)
			}
		}
		return nil
	})
	time.Sleep(2 * time.Second) // If the run has yet to see those promises, it only fails sooner.
	for addr, node := range asked.Nodes {
		later := pdext.Promise{Generation: node.Kept.Promised + 1}
		later.Addressee = pdext.Addressee{Cluster: node.Cluster, Node: node.Node}
		_, err := rollpush.Put(t.Context(), s.Dialer().HTTP(), addr+pdext.PromisePath, "", later)
		s.must(err)
	}
}
