package safety

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// startZones puts each of three racks in a zone of its own.
func startZones(t *testing.T, stores, ranges int) *storage {
	t.Parallel()
	c := labtest.New(t, cluster.Config{
		Stores: stores, Ranges: ranges,
		Flags: map[cluster.Role][]string{cluster.Store: {"--range-bytes", "1000000"}},
	})
	for i, n := range c.Stores {
		n.SetFlag("--labels", fmt.Sprintf("zone=z%d,rack=r%[1]d", i%3+1))
	}
	labtest.Must(t, c.Start(t.Context()))
	s := &storage{Cluster: c, t: t}
	s.findLeader()
	s.mustRun("pause")
	labtest.AwaitNotaries(t, c)
	return s
}

func keysOfRanges(ranges int) (keys []string) {
	for i := range ranges {
		keys = append(keys, fmt.Sprintf("k%08d/x", i))
	}
	return keys
}

// No disk is old, and no operator does anything.
func TestRangesServeAfterAStorageNodeLosesPowerBesideADeadZone(t *testing.T) {
	for _, stores := range []int{3, 9} {
		t.Run(fmt.Sprint(stores, " nodes"), func(t *testing.T) {
			keys := keysOfRanges(2 * stores)
			s := startZones(t, stores, len(keys))
			for _, key := range keys {
				s.write(key, "", "old")
			}
			for i := 0; i < stores; i += 3 {
				s.Stores[i].Kill()
			}
			s.must(s.Stores[1].Reboot(), s.Stores[1].Start())
			s.awaitLog(s.Stores[1], "the disk is unverified", 1)
			for _, key := range keys {
				s.write(key, "old", "new")
			}
		})
	}
}

func TestRangesServeAfterAPowerCutFromWhichOneStorageNodeDoesNotReturn(t *testing.T) {
	for _, stores := range []int{3, 4, 6} {
		t.Run(fmt.Sprint(stores, " nodes"), func(t *testing.T) {
			keys := keysOfRanges(2 * stores)
			s := startStorage(t, cluster.Config{Stores: stores, Racks: stores, Ranges: len(keys)})
			for _, key := range keys {
				s.write(key, "", "old")
			}
			s.cutPowerAndLose(s.Stores[0])
			for _, key := range keys {
				s.write(key, "old", "new")
			}
		})
	}
}

func (s *storage) cutPowerAndLose(lost *cluster.Node) {
	for _, n := range s.Nodes() {
		s.must(n.Reboot())
	}
	for _, n := range cluster.Except(s.Nodes(), lost) {
		s.must(n.Start())
	}
	s.findLeader()
}

// The last write is only on the node that does not return, and on one that is put back. The
// coordinator loses power too, and with it the stamps of the last heartbeats.
func TestAnOldDiskAmongTheSurvivorsOfAPowerCutGivesNoOldValue(t *testing.T) {
	for name, withMemory := range map[string]bool{"a disk": false, "a whole machine": true} {
		for _, stores := range []int{3, 6} {
			t.Run(fmt.Sprintf("%s of %d", name, stores), func(t *testing.T) {
				s := startStorage(t, cluster.Config{Stores: stores, Ranges: 1})
				s.write("x", "", "old")
				lost, route, _ := s.leaderOf("x")
				var followers []*cluster.Node
				for _, p := range route.region.Peers {
					if n := s.Stores[p.StoreId-1]; n != lost {
						followers = append(followers, n)
					}
				}
				old := followers[0]
				followers[1].Kill()
				s.write("x", "old", "warm")
				old.Freeze()
				image, err := old.Snapshot()
				memory := t.TempDir()
				s.must(err, os.CopyFS(memory, os.DirFS(bootDirOf(old))))
				old.Thaw()
				s.write("x", "warm", "new")
				for _, n := range s.Nodes() {
					s.must(n.Reboot())
				}
				s.must(old.Mount(image))
				if withMemory {
					s.must(os.CopyFS(bootDirOf(old), os.DirFS(memory)))
				}
				for _, n := range cluster.Except(s.Nodes(), lost) {
					s.must(n.Start())
				}
				s.findLeader()
				s.watchFor(10*time.Second, "x", "new")
				s.awaitLog(old, "joining again as a new, empty node", 1)
				s.must(lost.Start())
				s.write("x", "new", "last")
			})
		}
	}
}

// Each of the two reaches one peer. The clone's side has the coordinator too, and so the notaries.
func TestOnlyTheCloneOfAHungNodeServesOnceItsNotariesHaveAcceptedIt(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
	s.write("x", "", "before")
	original, _, peers := s.leaderOf("x")
	clone := s.addMachine()
	left := []*cluster.Node{original, peers[0]}
	routes := s.routesTo("x", left)
	cluster.Partition(left, []*cluster.Node{clone, peers[1]})
	s.startClone(clone, original)
	cluster.Partition(left[:1], s.Members) // Nobody tells the original what has happened.
	s.write("x", "before", "clone")
	s.write("z", "", "rebuilt")
	original.Thaw()
	s.mustNotTakeFirstWrite(routes, "z", 8*time.Second)
	s.Heal()
	s.mustHold("x", "clone")
}
