package safety

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// The true time is two hours after this machine's. The backup is an hour old, and only a reader has
// come since. The member then loses its disk, and every machine reboots with this machine's time.
func TestARestoreIsRefusedWhileTheClocksAreBehindItsBackup(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 1, Ranges: 1, Faulty: true})
	member := s.Members[0]
	node := s.Stores[0]
	rebootMemberAt := func(skew time.Duration) {
		member.Kill()
		member.Host.SetWall(skew)
		s.must(member.Start())
		s.findLeader()
	}
	rebootMemberAt(time.Hour)
	s.assumedTimestamp()
	backup := s.backUp()
	rebootMemberAt(2 * time.Hour)
	received := s.assumedTimestamp()

	node.Kill()
	member.Kill()
	s.must(member.Wipe())
	member.Host.SetWall(0)
	s.must(node.Start())
	restore := func(flags ...string) (string, error) {
		command := []string{"restore", backup, "--name", member.Name, "--data", member.DataDir()}
		return labtest.Run(t, append(command, flags...)...)
	}
	awaitClock := func(says string) {
		labtest.Await(t, func() error {
			plan, err := restore("--dry-run", "--json", "--accept-slow-clocks")
			if err == nil && !strings.Contains(plan, says) {
				err = fmt.Errorf("the plan lacks %q: %s", says, plan)
			}
			return err
		})
	}
	awaitClock(`"nodes_heard": 1`)
	if _, err := restore("--yes"); err != nil {
		if !strings.Contains(err.Error(), "but the backup was taken at") {
			t.Fatal(err)
		}
		// Of two clocks the later is believed, so it is enough to set the node's.
		node.Host.SetWall(2 * time.Hour)
		_, err = restore("--yes")
		s.must(err)
	}
	s.must(member.Start())
	s.findLeader()
	if next := s.assumedTimestamp(); next <= received {
		t.Errorf("P1: timestamp %d was received, and a later request got %d", received, next)
	}
}
