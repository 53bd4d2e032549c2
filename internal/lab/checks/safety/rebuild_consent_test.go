package safety

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// The plan empties one range, and keeps another from its survivor. While the operator reads the
// plan, that range's route is lost, which was all that showed the survivor to be current.
func TestConsentToATotalLossCoversOnlyTheKeysOfThePlan(t *testing.T) {
	s := startStorage(t, cluster.Config{Members: 1, Stores: 3, Ranges: 2})
	s.mustRun("pause")
	key := string(s.awaitRanges(3)[1].StartKey) + "a"
	survivor := s.moveToNewNodes(key, 3)[0]
	survivorID := s.nodeID(survivor)
	s.write(key, "", "kept")
	if slices.ContainsFunc(s.awaitRanges(3)[0].Peers, func(p *metapb.Peer) bool {
		return p.StoreId == survivorID
	}) {
		t.Fatal("the first range has a survivor too")
	}
	lost := s.Stores[:3]
	for _, n := range lost {
		n.Kill()
	}
	s.dryRun(lost)
	args := s.recoverArgs(lost, "--accept-total-loss",
		"--addr", s.AddrFlag(), "--certs", s.Certs(trust.Admin))
	var cmd *exec.Cmd
	var stdin io.Writer
	var output *bufio.Scanner
	var said strings.Builder
	hears := func(words string) bool {
		for output.Scan() {
			fmt.Fprintln(&said, output.Text())
			if strings.Contains(output.Text(), words) {
				return true
			}
		}
		return false
	}
	labtest.Await(t, func() error {
		cmd = exec.CommandContext(t.Context(), labtest.Binary(t), args...)
		var inErr error
		stdin, inErr = cmd.StdinPipe()
		stdout, outErr := cmd.StdoutPipe()
		cmd.Stderr = cmd.Stdout
		s.must(inErr, outErr, cmd.Start())
		output = bufio.NewScanner(stdout)
		if hears("perhaps the last writes") {
			return nil
		}
		return fmt.Errorf("there is no such plan (%v): %s", cmd.Wait(), &said)
	})
	defer cmd.Wait()
	defer cmd.Process.Kill()

	s.mustRun("range", "purge", "--yes", "--key", fmt.Sprintf("hex:%X", key))
	_, err := io.WriteString(stdin, "y\n")
	s.must(err)
	if !hears("would lose more than the plan said") {
		t.Fatalf("the command went beyond its plan:\n%s", &said)
	}
}
