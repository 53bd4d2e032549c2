package safety

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// These tests give a storage node a real, small file system.

// inOwnMountNamespace runs the test again in a mount namespace of its own, and returns true
// only in there.
//
//suite:real It needs the kernel's mounts.
func inOwnMountNamespace(t *testing.T) bool {
	const inside = "MERIDIAN_TEST_OWN_MOUNTS"
	if os.Getenv(inside) != "" {
		return true
	}
	t.Parallel()
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
	cmd.Env = append(os.Environ(), inside+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		labtest.Need(t, fmt.Errorf("cannot make a mount namespace: %w", err))
	}
	if err != nil {
		t.Fatalf("%s", out)
	}
	return false
}

// startOnSmallDisk starts a node in rack r1 on a file system of this size.
func startOnSmallDisk(s *storage, size string) *cluster.Node {
	n := s.addMachine()
	n.SetFlag("--labels", "rack=r1")
	s.must(os.MkdirAll(n.DataDir(), 0o700))
	s.must(syscall.Mount("tmpfs", n.DataDir(), "tmpfs", 0, "size="+size))
	s.t.Cleanup(func() { _ = syscall.Unmount(n.DataDir(), syscall.MNT_DETACH) })
	s.must(n.Start())
	s.awaitLog(n, "storage node is up", 1)
	return n
}

// Pebble needs space to open, so the directory of unfinished copies must be emptied first.
func TestANodeStartsOnADiskThatItsOwnUnfinishedCopyHasFilled(t *testing.T) {
	labtest.Heavy(t)
	if !inOwnMountNamespace(t) {
		return
	}
	s := startStorage(t, cluster.Config{Members: 1})
	n := startOnSmallDisk(s, "64m")
	s.write("x", "", "1")
	n.Kill()
	// This is what is left if the node dies while a copy fills its disk.
	copied := filepath.Join(n.DataDir(), "current", "incoming", "7.sst")
	if os.WriteFile(copied, make([]byte, 64<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	s.must(n.Start())
	var err error
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		_, err = s.read("x")
		if err == nil {
			return
		}
	}
	t.Fatalf("the node does not start, though nothing but its own rubbish fills the disk: %s",
		n.LogTail(1))
}

// Three ranges of 176 MB are asked to move to a node that has 300 MiB.
func TestMovesDoNotFillADisk(t *testing.T) {
	labtest.Heavy(t)
	if !inOwnMountNamespace(t) {
		return
	}
	flags := []string{"--range-bytes", "1000", "--filler-bytes", "170000000"}
	config := cluster.Config{Members: 1, Stores: 3, Ranges: 3}
	config.Flags = map[cluster.Role][]string{cluster.Store: flags}
	s := &storage{Cluster: labtest.Start(t, config), t: t}
	s.findLeader()
	s.mustRun("pause")
	s.awaitRanges(3)
	s.mustRun("range", "split", "--key", "x")
	n := startOnSmallDisk(s, "300m")
	id := fmt.Sprint(s.nodeID(n))
	s.mustRun("range", "move", "--key", "y", "--from", "1", "--to", id)
	if out, _ := s.run("drain", "1", "--dry-run"); strings.Contains(out, "fits") {
		t.Errorf("the only other node in the rack has 300 MiB, and the dry run says: %s", out)
	}
	for _, r := range s.awaitRanges(3)[:3] {
		_, _ = s.run("range", "move", fmt.Sprint(r.Id), "--from", "1", "--to", id, "--no-wait")
	}
	// Meanwhile clients write to the small range that the node has.
	for end := time.Now().Add(40 * time.Second); time.Now().Before(end); {
		if route, err := s.route("y"); err == nil {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			value := make([]byte, 20_000)
			rand.Read(value)
			_ = s.keys().Put(ctx, s.replica(route), []byte("y"+rand.Text()), value)
			cancel()
		}
		if n.Crash() != nil {
			left, _ := filepath.Glob(filepath.Join(n.DataDir(), "current", "incoming", "*"))
			t.Fatalf("copies have crashed the node, and left %d files in incoming/: %s",
				len(left), n.LogTail(1))
		}
		var space syscall.Statfs_t
		if syscall.Statfs(n.DataDir(), &space) == nil && space.Bavail == 0 {
			t.Fatal("copies have filled the disk to its last block: a write may now be fatal")
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// docs/runbooks.md: MeridianDiskFilling means that a disk is more than 80% full.
func TestADiskThatIsNearlyFullIsNotCalledEmpty(t *testing.T) {
	labtest.Heavy(t)
	if !inOwnMountNamespace(t) {
		return
	}
	s := startStorage(t, cluster.Config{Members: 1})
	n := startOnSmallDisk(s, "2g")
	filler, err := os.Create(filepath.Join(n.DataDir(), "filler"))
	s.must(err, syscall.Fallocate(int(filler.Fd()), 0, 0, 1750<<20), filler.Close())
	time.Sleep(3 * time.Second)
	if out, err := s.run("node", "list"); err != nil || strings.Contains(out, "(0%)") {
		t.Errorf("the disk is 85%% full, and the alert goes by this figure:\n%s%v", out, err)
	}
}
