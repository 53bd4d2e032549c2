package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ledgerline/meridian/internal/lab/faults/fault"
)

// Reboot kills the process as a power cut would. It erases the boot memory and, if the cluster is
// Faulty, drops writes that were not synced. Start brings the node back.
func (n *Node) Reboot() error {
	n.Kill()
	if n.Host != nil {
		n.Host.Reboot()
	}
	return errors.Join(fault.CutPower(n.DataDir()), os.RemoveAll(n.bootDir()))
}

// Wipe kills the process and empties its disk. Start brings the node back.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.DataDir())
}

// SaveDisk kills the process and copies its disk, in place of any earlier copy. Start brings the
// node back.
func (n *Node) SaveDisk() error {
	n.Kill()
	return replaceDir(n.savedDir(), n.DataDir())
}

// PutBackDisk kills the process and takes its disk back to the last SaveDisk. Start brings the node
// back.
func (n *Node) PutBackDisk() error {
	n.Kill()
	return replaceDir(n.DataDir(), n.savedDir())
}

func (n *Node) savedDir() string { return filepath.Join(n.dir, "saved") }

// replaceDir makes to a copy of from, which is missing if the node has not yet written anything.
func replaceDir(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.CopyFS(to, os.DirFS(from))
}

// Cut blocks all traffic from one set of nodes to another, in that direction only. The cluster must
// be Faulty.
func Cut(from, to []*Node) { setCut(from, to, true) }

// Partition cuts two sides off from each other, both ways. Clients still reach every node.
func Partition(side, other []*Node) {
	Cut(side, other)
	Cut(other, side)
}

// OnMachine returns the arguments that run a command on a node's machine, where it is cut off from
// whatever the node is. The cluster must be Faulty.
func (n *Node) OnMachine(args ...string) []string {
	return append([]string{"faulty", n.pagePath()}, args...)
}

// Rejoin ends one Cut.
func Rejoin(from, to []*Node) { setCut(from, to, false) }

// Heal ends every cut.
func (c *Cluster) Heal() { setCut(c.Nodes(), c.Nodes(), false) }

func setCut(from, to []*Node, cut bool) {
	for _, sender := range from {
		for _, receiver := range to {
			if sender != receiver {
				sender.Host.SetMute(receiver.Addr, cut)
				receiver.Host.SetDeaf(sender.Addr, cut)
			}
		}
	}
}
