package safety

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// awaitedWitness is a cluster that was restored from before a rebuild. The two nodes that the
// rebuild gave up run, and wait for the one keeper of the roll that knows of it, which is off.
type awaitedWitness struct {
	*storage
	witness *cluster.Node
	id      string
}

// awaitAWitness gives the third seat of the roll to node 3, on which the range is rebuilt, or to a
// keeper in the same rack. Node 3 then loses its disk.
func awaitAWitness(t *testing.T, kind cluster.Role) awaitedWitness {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "old")
	s.awaitQuiescence()
	survivor := s.Stores[2]
	w := awaitedWitness{storage: s, witness: survivor, id: "3"}
	if kind == cluster.Keeper {
		w.seatAKeeper()
	}
	s.awaitKeepers(3)
	backup := s.backUp()
	lost := s.Stores[:2]
	cluster.Partition(lost, cluster.Except(s.Nodes(), lost...))
	s.mustRun(s.recoverArgs(lost, "--yes")...)
	s.write("x", "old", "rebuilt")
	time.Sleep(10 * time.Second) // The witness now has a later roll, if it lacked one.
	survivor.Kill()
	s.must(w.witness.SaveDisk(), s.Members[0].Wipe())
	s.Heal()
	s.restoreNaming(backup, "a,"+w.id)
	s.must(s.Members[0].Start())
	s.findLeader()
	s.awaitSaying("ranges of nodes 1 and 2 wait for node")
	if kind == cluster.Keeper {
		s.mustRun("node", "remove", "3", "--yes")
	}
	return w
}

// seatAKeeper has a keeper take node 3's seat while that is in maintenance.
func (w *awaitedWitness) seatAKeeper() {
	keeper, err := w.Add(cluster.Keeper)
	w.must(err)
	keeper.SetFlag("--labels", w.witness.Flag("--labels"))
	w.must(keeper.Start())
	w.mustRun("maintenance", "start", "3")
	labtest.Await(w.t, func() error {
		seated := w.ledger().Latest.Former
		if len(seated) != 3 || slices.Contains(seated, 3) {
			return fmt.Errorf("the roll is on %v", seated)
		}
		w.id = fmt.Sprint(seated[2])
		return nil
	})
	w.mustRun("maintenance", "end", "3")
	w.witness = keeper
}

//suite:steady One leader must see a node silent for 10 s before it gives that node up.
func TestAWitnessOfEitherKindKeepsTheNodesOutThatARebuildGaveUp(t *testing.T) {
	labtest.Heavy(t)
	t.Parallel()
	for name, event := range map[string]func(awaitedWitness){
		"returns": func(w awaitedWitness) {
			w.must(w.witness.Start())
			w.watchFor(15*time.Second, "x", "rebuilt")
			w.awaitSaying("node " + w.id + " says that `meridian range recover` gave up node")
		},
		"starts without its disk": func(w awaitedWitness) {
			w.must(w.witness.Wipe(), w.witness.Start())
			w.watchFor(25*time.Second, "x", "rebuilt")
			w.must(w.witness.PutBackDisk(), w.witness.Start())
			w.awaitSaying("node " + w.id + " says that `meridian range recover` gave up node")
		},
		"is drained": func(w awaitedWitness) {
			_, _ = w.run("drain", w.id, "--yes", "--no-wait") // It may be refused.
			w.watchFor(15*time.Second, "x", "rebuilt")
		},
	} {
		for _, kind := range []cluster.Role{cluster.Store, cluster.Keeper} {
			t.Run(fmt.Sprint("a ", kind, " ", name), func(t *testing.T) {
				event(awaitAWitness(t, kind))
			})
		}
	}
}
