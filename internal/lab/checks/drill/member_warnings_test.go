package drill

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

// awaitWarning waits until `status` gives a warning, or until it no longer does.
func awaitWarning(t *testing.T, c *cluster.Cluster, code string, want bool) (got health.Warning) {
	t.Helper()
	labtest.Await(t, func() error {
		output, err := labtest.Run(t, append([]string{"status", "--json"}, c.OperatorFlags()...)...)
		if err != nil {
			return err
		}
		var o health.Overview
		labtest.Must(t, json.Unmarshal([]byte(output), &o))
		i := slices.IndexFunc(o.Warnings, func(w health.Warning) bool { return w.Code == code })
		if (i >= 0) != want {
			return fmt.Errorf("%s is expected: %t, and the warnings are %v", code, want, o.Warnings)
		}
		if want {
			got = o.Warnings[i]
		}
		return nil
	})
	return got
}

func TestStatusWarnsWhileAMembersLogTakesNoLines(t *testing.T) {
	t.Parallel()
	c := labtest.New(t, cluster.Config{Members: 1, TLS: true})
	reader := logToPipe(t, c.Members[0])
	labtest.Must(t, c.Start(labtest.Context(t)))
	labtest.Must(t, reader.Close())
	_, err := labtest.Run(t, append([]string{"pause"}, c.OperatorFlags()...)...)
	if err == nil {
		t.Fatal("an action is taken without a log")
	}
	awaitWarning(t, c, "log-failing", true)

	reader, err = os.OpenFile(c.Members[0].LogPath(), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	labtest.Must(t, err)
	defer reader.Close()
	awaitWarning(t, c, "log-failing", false)
}

func TestStatusWarnsWhileAMemberRefusesItsCertificateFiles(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	member := c.Members[1]
	path := filepath.Join(member.Flag("--certs"), trust.KeyFile)
	key, err := os.ReadFile(path)
	labtest.Must(t, err)
	labtest.Must(t, os.WriteFile(path, key[:len(key)/2], 0o600))
	text := awaitWarning(t, c, "certificate-refused", true).Text
	if !strings.Contains(text, "member "+member.Name) || !strings.Contains(text, "unusable") {
		t.Errorf("the warning is %q", text)
	}
	labtest.Must(t, os.WriteFile(path, key, 0o600))
	awaitWarning(t, c, "certificate-refused", false)
}

func TestADeletedDirectoryIsNotBlamedOnTheDisk(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true})
	member := cluster.Except(c.Members, labtest.Leader(t, c))[0]
	// A member that is writing could make a new file in the midst of a deletion.
	labtest.Must(t, os.Rename(member.DataDir(), member.DataDir()+".gone"))
	labtest.Await(t, func() error {
		// Only a write shows the loss.
		_, err := labtest.Run(t, "pause", "--addr", c.AddrFlag(), "--certs", c.Certs(trust.Admin))
		return err
	})
	warning := awaitWarning(t, c, "member-sick", true)
	if strings.Contains(warning.Text, "full") || !strings.Contains(warning.Remedy, "directory") {
		t.Errorf("the warning is %v", warning)
	}
	labtest.Await(t, func() error {
		log := member.LogTail(1000)
		if !strings.Contains(log, machine.ErrFileGone.Error()) &&
			!strings.Contains(log, syscall.ENOENT.Error()) {
			return fmt.Errorf("the log does not give the cause:\n%s", log)
		}
		return nil
	})

	member.Kill()
	labtest.Must(t, member.Start())
	labtest.Await(t, func() error { return c.Current(t.Context(), member) })
}

func TestStatusWarnsWhileARelayOrANodeRefusesItsCertificateFiles(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Relays: 1, Stores: 3})
	for i, n := range []*cluster.Node{c.Relays[0], c.Stores[0]} {
		name := []string{"relay " + n.Addr, "node "}[i]
		path := filepath.Join(n.Flag("--certs"), trust.KeyFile)
		key, err := os.ReadFile(path)
		labtest.Must(t, err)
		labtest.Must(t, os.WriteFile(path, key[:len(key)/2], 0o600))
		labtest.Await(t, func() error {
			text := awaitWarning(t, c, "certificate-refused", true).Text
			if !strings.Contains(text, name) {
				return fmt.Errorf("the warning is %q", text)
			}
			return nil
		})
		labtest.Must(t, os.WriteFile(path, key, 0o600))
		awaitWarning(t, c, "certificate-refused", false)
	}
}

func TestStatusWarnsWhileARelaysOrANodesLogTakesNoLines(t *testing.T) {
	t.Parallel()
	c := labtest.New(t, cluster.Config{Members: 1, Relays: 1, Stores: 1})
	for _, n := range slices.Concat(c.Relays, c.Stores) {
		logToPipe(t, n)
		fillLog(t, n)
	}
	labtest.Must(t, c.Start(labtest.Context(t)))
	labtest.Await(t, func() error {
		text := awaitWarning(t, c, "log-failing", true).Text
		if !strings.Contains(text, "relay "+c.Relays[0].Addr) || !strings.Contains(text, "node ") {
			return fmt.Errorf("the warning is %q", text)
		}
		return nil
	})
}
