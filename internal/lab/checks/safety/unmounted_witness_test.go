package safety

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// The backup is from before a rebuild. The rebuild's survivor is started while its disk is not
// mounted, so an empty node takes its address. That shows nothing about what the disk holds.
func TestAnEmptyNodeInPlaceOfAWitnessDoesNotEndTheWait(t *testing.T) {
	labtest.Heavy(t)
	t.Parallel()
	for name, isFound := range map[string]bool{"the disk is found": true, "it is lost": false} {
		t.Run(name, func(t *testing.T) {
			s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 1, Faulty: true})
			s.write("x", "", "old")
			s.awaitQuiescence()
			backup := s.backUp()
			lost := s.Stores[:2]
			survivor := s.Stores[2]
			cluster.Partition(lost, slices.Concat(s.Members, s.Stores[2:]))
			s.mustRun(s.recoverArgs(lost, "--yes")...)
			s.write("x", "old", "rebuilt")

			survivor.Kill()
			s.restore(backup)
			s.Heal()
			s.must(s.Members[0].Start())
			s.findLeader()
			s.must(survivor.SaveDisk(), survivor.Wipe(), survivor.Start())
			s.awaitLog(survivor, "storage node is up", 2)
			for end := time.Now().Add(20 * time.Second); time.Now().Before(end); {
				if got, err := s.read("x"); err == nil {
					t.Fatalf(`"x" reads %q, but "rebuilt" was acknowledged`, got)
				}
				time.Sleep(100 * time.Millisecond)
			}
			s.awaitSaying("wait for node 3", "node remove 3")
			if !isFound {
				s.mustRun("node", "remove", "3", "--yes")
				s.mustHold("x", "old") // The operator has now given the rebuilt range up.
				return
			}
			s.must(survivor.PutBackDisk(), survivor.Start())
			s.mustHold("x", "rebuilt")
		})
	}
}
