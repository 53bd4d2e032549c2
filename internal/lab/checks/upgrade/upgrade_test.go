package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/version"
)

// remedy is what a release must say when it lacks the group's format level.
const remedy = "run the newer version"

var usesNewestLevel = fmt.Sprint("use format level ", version.MaxFormatLevel)

// rollout is a cluster under load, and the two releases that its nodes run.
type rollout struct {
	*cluster.Cluster
	t         *testing.T
	load      *load
	old, next string
}

func startRollout(t *testing.T, next string) *rollout {
	return startRolloutFrom(t, labtest.Binary(t), next)
}

func startRolloutFrom(t *testing.T, old, next string) *rollout {
	c := labtest.Start(t, cluster.Config{Binary: old, TLS: true, Relays: 2, Stores: 3, Ranges: 6})
	r := &rollout{Cluster: c, t: t, load: startLoad(t, c), old: old, next: next}
	labtest.Must(t, r.await(r.load.progressed()))
	return r
}

func TestARollingUpgradeARollbackAndFinalizingUnderLoad(t *testing.T) {
	r := startRollout(t, buildNextRelease(t, onceFinalized))
	a := r.Members[0]
	b := r.Members[1]
	c := r.Members[2]

	t.Log("upgrade one member, and let it fill an old member that has lost its disk")
	labtest.Must(t, r.roll(r.next, a))
	labtest.Must(t, r.await(func() error {
		// An election may have taken the lead from it since.
		if _, err := r.run(r.old, "member", "handover", a.Name); err != nil {
			return err
		}
		if err := r.checkStatus(`(?m)^a .* leader .* `+nextRelease+` `,
			`(?m)^b .* `+version.Release+` `, usesNewestLevel, "An upgrade is under way",
		); err != nil {
			return err
		}
		// An old leader refuses too, but names the members.
		said, err := r.run(r.next, "upgrade", "finalize", "--yes")
		if err == nil {
			t.Fatalf("an upgrade of one member was finalized:\n%s", said)
		}
		if !strings.Contains(said, "upgrade every storage node first") {
			return fmt.Errorf("the refusal does not name the storage nodes: %s", said)
		}
		return nil
	}))
	labtest.Must(t, r.roll(r.next, r.Stores...))
	r.expectRefusal("b, c cannot read format level", r.next, "upgrade", "finalize", "--yes")
	labtest.Must(t, errors.Join(b.Stop(), b.Wipe()))
	labtest.Must(t, r.roll(r.old, b))

	t.Log("upgrade everything else")
	labtest.Must(t, r.roll(r.next, b, c))
	labtest.Must(t, r.roll(r.next, r.Relays...))
	r.expectStatus("run `meridian upgrade finalize`")
	if bytes.Contains(r.backUp(r.old), []byte(newStateKey)) {
		t.Fatal("the new format is in use before the upgrade has been finalized")
	}

	t.Log("roll everything back")
	labtest.Must(t, r.roll(r.old, r.Nodes()...))

	t.Log("upgrade the members and the storage nodes again, and finalize")
	labtest.Must(t, r.roll(r.next, slices.Concat(r.Members, r.Stores)...))
	labtest.Must(t, a.Stop())
	r.expectRefusal("does not hear a", r.next, "upgrade", "finalize", "--yes")
	labtest.Must(t, r.roll(r.next, a))
	_, err := r.runThroughElections("", r.next, "upgrade", "finalize", "--yes")
	labtest.Must(t, err)
	r.expectStatus(fmt.Sprintf("use format level %d", nextLevel))
	labtest.Must(t, r.await(func() error {
		if !bytes.Contains(r.backUp(r.next), []byte(newStateKey)) {
			return errors.New("the new format is not in use")
		}
		return nil
	}))

	t.Log("old relays still work, but the old release can be no member or storage node")
	labtest.Must(t, r.roll(r.old, r.Relays[0]))
	r.expectOldStoreRefused(r.Stores[0])
	r.expectOldMemberRefused(c)
	r.expectOldBackupsRefused()
	labtest.Must(t, r.roll(r.next, r.Relays...))
	r.load.finish(t)
}

// The first step of TestARollingUpgradeARollbackAndFinalizingUnderLoad must catch a release that
// does not wait for finalizing.
func TestAReleaseThatUsesItsNewFormatEarlyIsCaught(t *testing.T) {
	r := startRollout(t, buildNextRelease(t, "true"))
	err := r.roll(r.next, r.Members[0])
	if err == nil || !strings.Contains(err.Error(), `cannot read (json: unknown field "bound")`) {
		t.Fatalf("the old members did not stop at the new format: %v", err)
	}
	for _, problem := range r.load.history.Summary().Problems {
		t.Errorf("even then no answer may be wrong: %s", problem)
	}
}

// roll restarts nodes with a release, one at a time, as docs/upgrading.md says. It also makes each
// member lead once it is back, so that every mixture of releases has a leader of either.
func (r *rollout) roll(binary string, nodes ...*cluster.Node) error {
	for _, n := range nodes {
		n.Install(binary)
		err := errors.Join(n.Stop(), n.Start())
		if err == nil {
			err = r.await(func() error { return r.Get(r.t.Context(), n, "/readyz", nil) })
		}
		if err == nil && n.Role == cluster.Member {
			err = r.await(func() error {
				_, err := r.run(r.old, "member", "handover", n.Name)
				return err
			})
		}
		if err == nil {
			err = r.await(r.load.progressed())
		}
		if err != nil {
			return fmt.Errorf("after restarting %s: %w", n.Name, err)
		}
	}
	return nil
}

// await tries until it succeeds, but fails at once if any process has stopped by itself.
func (r *rollout) await(try func() error) error {
	ctx, cancel := context.WithCancel(labtest.Context(r.t))
	defer cancel()
	return cluster.Await(ctx, func() error {
		err := try()
		for _, n := range r.Nodes() {
			if crash := n.Crash(); crash != nil {
				cancel()
				return crash
			}
		}
		return err
	})
}

// run runs an operator's command of one release against the cluster.
func (r *rollout) run(binary string, args ...string) (string, error) {
	args = append(args, "--certs", r.Certs(trust.Admin))
	if args[0] != "restore" {
		args = append(args, "--addr", r.AddrFlag())
	}
	output, err := exec.CommandContext(labtest.Context(r.t), binary, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", args[0], err, output)
	}
	return string(output), err
}

// metElection matches what a command says if the leader has changed, or is about to.
var metElection = regexp.MustCompile(
	"no member leads|the leader (was replaced|changed|does not hear|has not heard)")

// runThroughElections repeats a command while it fails only for an election. It returns at once if
// the command succeeds, or is refused with why, unless that is empty.
func (r *rollout) runThroughElections(
	why, binary string, args ...string,
) (output string, err error) {
	_ = r.await(func() error {
		output, err = r.run(binary, args...)
		isExpected := why != "" && strings.Contains(output, why)
		if !isExpected && metElection.MatchString(output) {
			return err
		}
		return nil
	})
	return output, err
}

func (r *rollout) expectRefusal(why, binary string, args ...string) {
	r.t.Helper()
	output, err := r.runThroughElections(why, binary, args...)
	if err == nil || !strings.Contains(output, why) {
		r.t.Fatalf("%v should be refused with %q, but gives %v:\n%s", args, why, err, output)
	}
}

func (r *rollout) expectStatus(patterns ...string) {
	r.t.Helper()
	labtest.Must(r.t, r.await(func() error { return r.checkStatus(patterns...) }))
}

// checkStatus fails unless the old release's `meridian status` matches all the patterns.
func (r *rollout) checkStatus(patterns ...string) error {
	output, err := r.run(r.old, "status")
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(output) {
			return fmt.Errorf("the status lacks %q:\n%s", pattern, output)
		}
	}
	return err
}

func (r *rollout) backUp(binary string) []byte {
	r.t.Helper()
	path := filepath.Join(r.t.TempDir(), "backup")
	_, err := r.runThroughElections("", binary, "backup", path)
	labtest.Must(r.t, err)
	content, err := os.ReadFile(path)
	labtest.Must(r.t, err)
	return content
}

// expectOldMemberRefused starts the old release on a member's disk, and then on an empty one.
func (r *rollout) expectOldMemberRefused(n *cluster.Node) {
	t := r.t
	expectStop := func() {
		t.Helper()
		labtest.Must(t, n.Start())
		err := n.AwaitCrash(labtest.Context(t))
		if err == nil || !strings.Contains(n.LogTail(1), remedy) {
			t.Fatalf("the old release should stop, and name the remedy: %v", err)
		}
	}
	logPath := filepath.Join(n.DataDir(), "member.log")
	labtest.Must(t, r.roll(r.next, n)) // It has led, so its disk is sure to have the new level.
	labtest.Must(t, n.Stop())
	before, err := os.ReadFile(logPath)
	labtest.Must(t, err)
	n.Install(r.old)
	expectStop()
	if after, _ := os.ReadFile(logPath); !bytes.Equal(before, after) {
		t.Fatal("the old release has written to a log that it cannot read")
	}

	labtest.Must(t, n.Wipe())
	expectStop()
	if _, err := os.Stat(logPath); err == nil {
		t.Fatal("the old release has stored a log that it cannot read")
	}
	labtest.Must(t, r.roll(r.next, n))
}

// expectOldStoreRefused starts the old release on a storage node's directory.
func (r *rollout) expectOldStoreRefused(n *cluster.Node) {
	t := r.t
	labtest.Must(t, r.roll(r.next, n)) // It has registered, so its disk has the new level.
	labtest.Must(t, n.Stop())
	n.Install(r.old)
	labtest.Must(t, n.Start())
	err := n.AwaitCrash(labtest.Context(t))
	if err == nil || !strings.Contains(n.LogTail(1), "upgrade meridian") {
		t.Fatalf("the old release should stop, and name the remedy: %v", err)
	}
	labtest.Must(t, r.roll(r.next, n))
}

// expectOldBackupsRefused requires that the old release neither writes nor restores a backup from
// which it would drop the new field.
func (r *rollout) expectOldBackupsRefused() {
	path := filepath.Join(r.t.TempDir(), "backup")
	r.expectRefusal(remedy, r.old, "backup", path)
	labtest.Must(r.t, os.WriteFile(path, r.backUp(r.next), 0o600))
	r.expectRefusal(remedy, r.old, "restore", path, "--name", "a", "--data", r.t.TempDir(), "--yes")
}
