package safety

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// paddedStatement is a little JSON, padded to 4 KiB. Pebble compresses it to about a twelfth.
func paddedStatement(to []byte, row int) []byte {
	to = fmt.Appendf(to, `{"statement":%d,"currency":"EUR","state":"settled","amount":%d}`,
		row, row%977)
	return append(to, bytes.Repeat([]byte{' '}, 4096-len(to))...)
}

// afterRunningFor is cancelled once the test has run that long. The times when it gets no core do
// not count, since the copies that it waits for then get none either.
func afterRunningFor(t *testing.T, limit time.Duration) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	clock := labtest.StartStallFreeClock(ctx, 0)
	go func() {
		defer cancel()
		for clock.Now() < limit && ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
	}()
	return ctx
}

// A copy's first deadline comes from the range's size on the disk, which is compressed. The copy is
// sent, and paced, as it was written. Every setting here is the default. The range reports less
// than split_bytes, and its copy takes 98 s at its rate of 20 MB/s, which is past that deadline.
//
//suite:real It moves gigabytes.
func TestANodeWhoseRowsCompressWellCanBeDrained(t *testing.T) {
	labtest.Heavy(t)
	s, gateway := startWithRowRange(t)
	s.fillRowRange(gateway, 480_000, paddedStatement)
	spare := s.addMachine()
	spare.SetFlag("--labels", "rack=r3")
	s.must(spare.Start())
	s.nodeID(spare)
	s.mustRun("resume")

	began := time.Now()
	drain := exec.CommandContext(afterRunningFor(t, 3*time.Minute), labtest.Binary(t),
		"drain", "3", "--yes", "--addr", s.AddrFlag())
	if said, err := drain.CombinedOutput(); err != nil {
		list, _ := s.run("range", "list")
		moves, _ := s.run("moves")
		t.Fatalf("after %v the node has not been drained of one range:\n%s\n%s\n%s",
			time.Since(began).Round(time.Second), list, moves, said[max(len(said)-300, 0):])
	}
	t.Logf("drained in %v", time.Since(began).Round(time.Second))
}

// A node dies, and four such ranges share the default budget of the node that replaces it.
//
//suite:real P6. It moves gigabytes.
func TestRangesWhoseRowsCompressWellAreRepaired(t *testing.T) {
	labtest.Heavy(t)
	const (
		ranges   = 4
		rowsEach = 480_000
	)
	s, gateway := startWithRowRange(t)
	for i := 1; i < ranges; i++ {
		s.mustRun("range", "split", "--key", string(rowKey(i*rowsEach)))
	}
	s.fillRowRange(gateway, ranges*rowsEach, paddedStatement)
	spare := s.addMachine()
	spare.SetFlag("--labels", "rack=r3")
	s.must(spare.Start())
	s.nodeID(spare)
	s.Stores[2].Kill()
	s.mustRun("settings", "set", "repair_wait=5s")
	time.Sleep(10 * time.Second)
	s.mustRun("resume")

	// At the budget of 80 MB/s, all the rows can be copied in 98 s.
	for ctx := afterRunningFor(t, 4*time.Minute); ctx.Err() == nil; {
		short, err := s.run("range", "list", "--state", "short", "--json")
		if err == nil && !strings.Contains(short, `"replicas"`) {
			return
		}
		time.Sleep(2 * time.Second)
	}
	list, _ := s.run("range", "list")
	moves, _ := s.run("moves")
	t.Fatalf("after 4 minutes of repair, ranges still have two replicas:\n%s\n%s", list, moves)
}
