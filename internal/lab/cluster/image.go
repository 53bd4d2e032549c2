package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/meridian/internal/lab/faults/fault"
)

// Image is a copy of a node's disk as it was at one moment, like a snapshot of a volume.
type Image struct{ dir string }

// Snapshot copies the node's disk. A running process is suspended for as long as the copy takes,
// so the image is what a crash at that moment would have left.
func (n *Node) Snapshot() (Image, error) {
	dir, err := os.MkdirTemp(n.dir, "image-")
	if err != nil {
		return Image{}, err
	}
	if !n.Frozen() {
		n.Freeze()
		defer n.Thaw()
	}
	for n.Frozen() && !suspended(n.Pid()) {
		time.Sleep(time.Millisecond)
	}
	return Image{dir}, replaceDir(dir, n.DataDir())
}

// suspended reports whether every thread of a process has stopped for SIGSTOP. Sending the signal
// is not enough, because a thread that is inside a system call may still finish a write.
func suspended(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range threads {
		stat, err := os.ReadFile(path)
		if err == nil && !bytes.Contains(stat, []byte(") T ")) {
			return false
		}
	}
	return true
}

// Discard deletes the image.
func (i Image) Discard() error { return os.RemoveAll(i.dir) }

// Mount kills the process and replaces the node's disk with a copy of an image, which may be of
// another node. Start brings the node back.
func (n *Node) Mount(image Image) error {
	n.Kill()
	return replaceDir(n.DataDir(), image.dir)
}

// FormerMachine is a machine that a node has moved away from. It has not been rebooted, so it still
// has the memory and the clocks of that boot.
type FormerMachine struct {
	// Disk is the copy of the node's disk that stayed behind.
	Disk Image

	bootDir string
	boot    fault.Boot
}

// MoveAway kills the process and gives the node another machine, with a copy of its disk. The node
// keeps its address, as with a DNS name or a floating IP. The cluster must be Faulty.
func (n *Node) MoveAway() (*FormerMachine, error) {
	n.Kill()
	disk, err := n.Snapshot()
	if err != nil {
		return nil, err
	}
	former := &FormerMachine{Disk: disk, bootDir: disk.dir + "-boot", boot: n.Host.Boot()}
	n.Host.Reboot()
	return former, moveDir(former.bootDir, n.bootDir())
}

// MoveBack kills the process and returns the node to a former machine, which can be done once.
// The node brings its present disk along, unless the caller then mounts the one that stayed behind.
func (n *Node) MoveBack(to *FormerMachine) error {
	n.Kill()
	n.Host.ResumeBoot(to.boot)
	return moveDir(n.bootDir(), to.bootDir)
}

// moveDir replaces to with from, which is missing if the node has not yet written anything.
func moveDir(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	err := os.Rename(from, to)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
