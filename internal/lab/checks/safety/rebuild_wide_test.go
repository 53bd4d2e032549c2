package safety

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

// Many neighbouring ranges lose all their disks, as when a rule has kept a table on a few nodes.
// They are more than one report may replace, and the command must still end with routes to their
// keys.
func TestRangeRecoverFinishesForAWideSpan(t *testing.T) {
	const ranges = 1100
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: ranges})
	s.awaitRanges(3)
	lost := slices.Clone(s.Stores)
	replacement := s.addMachine()
	s.must(replacement.Start())
	s.nodeID(replacement)
	for _, n := range lost {
		n.Kill()
	}
	time.Sleep(50 * time.Second) // The command would wait for this.
	out, failure := s.run(s.recoverArgs(lost, "--yes", "--accept-total-loss")...)
	if _, err := s.swap("x", "", "new"); err != nil || failure != nil {
		status, _ := s.run("status")
		t.Fatalf("the rebuilt keys cannot be written: %v\nThe command said: %s(%v)\n%s",
			err, out, failure, status)
	}
}
