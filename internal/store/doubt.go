package store

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/store/link"
	"github.com/ledgerline/meridian/internal/trust"
)

// Raft assumes that no vote and no acknowledged entry is ever forgotten, and a disk that was put back has forgotten
// some. Such a disk is never used again. Two memories can expose it: the machine's mark, and the other nodes.

const (
	currentDir  = "current"
	setAsideDir = "set-aside"

	// warnTicks is how often the nodes that have yet to vouch for the disk are named.
	warnTicks = 10 * ticksPerSecond
	// foundingGrace is how long the nodes of a new cluster wait for one to register, before they elect other
	// leaders for its ranges. There is no hurry: until it does, those ranges have no routes.
	foundingGrace = 10 * time.Minute
)

var errOldDisk = errors.New("the data directory is older than what this node has told others")

// checkMark compares the disk with the machine's memory, which a reboot clears.
func (n *node) checkMark(isNew bool) error {
	marked, ok := n.mark.Read()
	if isNew {
		return n.mark.Move(n.disk.writes)
	}
	if ok && marked > n.disk.writes {
		return fmt.Errorf("%w: this machine saw write %d, but the disk ends at %d", errOldDisk, marked, n.disk.writes)
	}
	// A crash can come between a write and its mark. A disk that is further ahead has been in use elsewhere.
	n.doubted = !ok || marked+1 < n.disk.writes
	return nil
}

// spell carries on that of an earlier run which ended in doubt, or else begins one.
func (n *node) spell() link.Spell {
	s := link.Spell{ID: rand.Uint64(), Writes: n.disk.writes}
	if n.disk.getNumbers(key(keyDoubt), &s.ID, &s.Writes) {
		n.doubted = true
	} else if n.doubted {
		n.disk.setNumbers(key(keyDoubt), &s.ID, &s.Writes)
	}
	return s
}

// connect joins the mesh, with what this node remembers of the others.
func (n *node) connect(isNew bool, exposed func(evidence error)) {
	config := link.Config{
		Dialer: n.dialer(trust.Store), Cluster: n.Cluster, Node: n.id, Addr: n.Addr,
		Writes: n.disk.writes, Spell: n.spell(), Memories: map[uint64]link.Memory{},
		Receive: n.receive, Stream: n.receiveCopy, Exposed: exposed, HolderOf: n.coordinator.holderOf,
	}
	if isNew && n.LaidOut != "" {
		config.Grace = foundingGrace
	}
	n.disk.each(keyMemory, func(node uint64, value []byte) error {
		var m link.Memory
		_, err := readNumbers(value, &m.Spell, &m.Run, &m.Writes)
		config.Memories[node] = m
		return err
	})
	n.mesh = link.New(n.errandCtx, config)
	n.learnNodes(n.coordinator.nodes())
}

// held says that a replica must neither vote, acknowledge nor answer: the disk has no mark, and one of the
// nodes that it could have promised something to has yet to say what it remembers.
func (n *node) held(r *replica) bool {
	return n.doubted && !r.All(func(p *metapb.Peer) bool { return p == r.self || n.mesh.Vouched(p.StoreId) })
}

// weighDoubt has no time limit: the node that stays away may be the only one that remembers a write.
func (n *node) weighDoubt() {
	if !n.doubted {
		return
	}
	var unheard []uint64
	for node := range n.shared {
		if !n.mesh.Vouched(node) {
			unheard = append(unheard, node)
		}
	}
	if len(unheard) == 0 {
		n.doubted, n.disk.mustSync = false, true
		n.disk.delete(key(keyDoubt))
	} else if n.now%warnTicks == 0 {
		slog.Warn("the machine has rebooted, so ranges shared with these nodes wait for them to vouch for the disk: "+
			"start them, or if they are lost for good, run `meridian node remove` or start empty nodes at their addresses",
			"node", n.id, "unheard", unheard)
	}
}

// setAside keeps an old disk for the operator, in place of any earlier one, and leaves an empty one.
func (s *server) setAside(why error) error {
	fs := s.Machine.FS
	to := fs.PathJoin(s.Dir, setAsideDir)
	slog.Warn("joining again as a new, empty node", "why", why, "old_data", to)
	if err := fs.RemoveAll(to); err != nil {
		return err
	}
	return fs.Rename(fs.PathJoin(s.Dir, currentDir), to)
}
