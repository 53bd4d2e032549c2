package safety

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// The plan keeps the keys, from a survivor that is newer than the backup. That node is rebooting
// when the coordinator is restored, and the operator confirms the plan.
func TestAPlanFromBeforeARestoreGivesUpNoForgottenSurvivor(t *testing.T) {
	labtest.AtFirstLevel(t)
	s := startWithASpare(t)
	s.mustRun("pause")
	backup := s.backUp()
	survivor := s.moveToNewNodes("x", 3)[0]
	s.write("x", "old", "kept")
	lost := s.Stores[:3]
	for _, n := range lost {
		n.Kill()
	}
	args := s.recoverArgs(lost, "--accept-total-loss",
		"--addr", s.AddrFlag(), "--certs", s.Certs(trust.Admin))
	var cmd *exec.Cmd
	var stdin io.Writer
	var stdout io.Reader
	var stderr strings.Builder
	labtest.Await(t, func() error { // There is no plan until the nodes have long been silent.
		cmd = exec.CommandContext(labtest.Context(t), labtest.Binary(t), args...)
		var inErr, outErr error
		stdin, inErr = cmd.StdinPipe()
		stdout, outErr = cmd.StdoutPipe()
		stderr.Reset()
		cmd.Stderr = &stderr
		s.must(inErr, outErr, cmd.Start())
		if bufio.NewScanner(stdout).Scan() {
			return nil
		}
		err := cmd.Wait()
		return fmt.Errorf("there is no plan (%v): %s", err, &stderr)
	})

	survivor.Kill()
	s.restore(backup)
	s.must(s.Members[0].Start())
	s.findLeader()
	_, err := io.WriteString(stdin, "y\n")
	s.must(err)
	_, _ = io.Copy(io.Discard, stdout)
	if cmd.Wait() == nil || !strings.Contains(stderr.String(), "check the new plan") {
		t.Fatalf("the old plan was not refused: %s", &stderr)
	}
	s.must(survivor.Start())
	s.awaitLog(survivor, "storage node is up", 2)
}
