package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// shell is an operator's terminal, with the cluster in its environment.
type shell struct {
	*testing.T
	dir   string
	env   []string
	typed string // What the next commands read.
}

func shellFor(t *testing.T, c *cluster.Cluster) shell {
	return shell{
		T:   t,
		env: []string{"MERIDIAN_ADDR=" + c.AddrFlag(), "MERIDIAN_CERTS=" + c.Certs(trust.Admin)},
	}
}

func (s shell) typing(text string) shell {
	s.typed = text
	return s
}

func (s shell) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(labtest.Context(s), labtest.Program(s, "meridian"),
		strings.Fields(line)...)
	cmd.Dir = s.dir
	cmd.Env = append(os.Environ(), s.env...)
	cmd.Stdin = strings.NewReader(s.typed)
	return cmd
}

// try runs a command line, and says how its exit code or its output differ from what is wanted.
func (s shell) try(line string, code int, pattern string) (stdout string, err error) {
	var out, errs strings.Builder
	cmd := s.command(line)
	cmd.Stdout = &out
	cmd.Stderr = &errs
	cmd.Run()
	all := out.String() + errs.String()
	got := cmd.ProcessState.ExitCode()
	if got != code || !regexp.MustCompile("(?m)"+pattern).MatchString(all) {
		return "", fmt.Errorf("meridian %s: exit %d, and\n%s\nwant exit %d, and %s",
			line, got, all, code, pattern)
	}
	if code == cmdline.ExitBadInput && strings.Count(errs.String(), "\n") != 1 {
		return "", fmt.Errorf("meridian %s: bad input gets one line, not\n%s", line, errs.String())
	}
	return out.String(), nil
}

// fails runs a command once, and checks its exit code and its output.
func (s shell) fails(code int, line, pattern string) {
	s.Helper()
	if _, err := s.try(line, code, pattern); err != nil {
		s.Error(err)
	}
}

// until repeats a command until it gives what is wanted. A busy machine may cause an election at
// any time, and a new leader needs a moment before it moves anything.
func (s shell) until(code int, line, pattern string) (stdout string) {
	s.Helper()
	labtest.Await(s, func() (err error) {
		stdout, err = s.try(line, code, pattern)
		return err
	})
	return stdout
}

// shows repeats a command until it succeeds with output that matches pattern.
func (s shell) shows(line, pattern string) {
	s.Helper()
	s.until(0, line, pattern)
}

func asJSON[T any](s shell, line string) (value T) {
	s.Helper()
	labtest.Must(s, json.Unmarshal([]byte(s.until(0, line+" --json", "")), &value))
	return value
}
