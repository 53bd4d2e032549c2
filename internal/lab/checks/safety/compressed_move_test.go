package safety

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// paddedStatement is a little JSON, padded to 4 KiB. Pebble compresses it to about a twelfth.
func paddedStatement(to []byte, row int) []byte {
	to = fmt.Appendf(to, `{"statement":%d,"currency":"EUR","state":"settled","amount":%d}`,
		row, row%977)
	return append(to, bytes.Repeat([]byte{' '}, 4096-len(to))...)
}

// The planner gives up a copy at a deadline that it takes from the range's size on the disk, which
// is compressed. The copy is sent, and paced, as it was written. Every setting here is the default.
// The range reports less than split_bytes. Its copy takes 98 s at its rate of 20 MB/s, and is given
// up before that, every time.
func TestANodeWhoseRowsCompressWellCanBeDrained(t *testing.T) {
	knownbug.Expect(t, "compressed-move", "has not been drained of one range")
	s, gateway := startWithRowRange(t)
	s.fillRowRange(gateway, 480_000, paddedStatement)
	spare := s.addMachine()
	spare.SetFlag("--labels", "rack=r3")
	s.must(spare.Start())
	s.nodeID(spare)
	s.mustRun("resume")

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	began := time.Now()
	drain := exec.CommandContext(ctx, labtest.Binary(t),
		"drain", "3", "--yes", "--addr", s.AddrFlag())
	if said, err := drain.CombinedOutput(); err != nil {
		list, _ := s.run("range", "list")
		moves, _ := s.run("moves")
		t.Fatalf("after %v the node has not been drained of one range:\n%s\n%s\n%s",
			time.Since(began).Round(time.Second), list, moves, said[max(len(said)-300, 0):])
	}
	t.Logf("drained in %v", time.Since(began).Round(time.Second))
}
