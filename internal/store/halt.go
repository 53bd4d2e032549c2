package store

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// Raft does not tolerate a replica that lies, so a stolen certificate can ruin the ranges that it
// holds. It must not reach further. But it can commit an entry that cannot be applied, or send a
// message at which Raft panics. If that stopped the process, it would stop thousands of other
// ranges, and a committed entry would do so again at every start.
//
// So under TLS only the replica is halted. It keeps its data and takes no part in its range, whose
// leader reports it as down. A restart tries it again. Without TLS no peer is taken for a liar, and
// such an event shows a bug or a bad disk, for which the whole node stops.

// maxLogPosition keeps terms and indexes that a peer names far from overflowing.
const maxLogPosition = 1 << 62

// failReplica is for an event that only a lie, a bug or a damaged log can explain.
func (n *node) failReplica(r *replica, why error) {
	if !n.peersMayLie {
		n.disk.Fail(why)
		return
	}
	n.halt(r, why)
}

func (n *node) halt(r *replica, why error) {
	slog.Error("halted a replica: if a peer's certificate may have been stolen, revoke it",
		"node", n.id, "range", r.id(), "why", why)
	r.halted = true
	if n.hasReplica(r) {
		n.dropGroup(r)
		n.depose(r)
	}
}

// haltIfForged is for a replica that has been read from the disk. Release 0.1.0 stored descriptors
// and terms that only a lying peer can cause.
func (n *node) haltIfForged(r *replica) {
	if err := r.CheckReachable(); err != nil {
		n.halt(r, err)
	} else if r.Term >= maxLogPosition {
		n.halt(r, fmt.Errorf("no honest range reaches term %d", r.Term))
	}
}

// guard runs work that calls r's Raft state machine, and halts r if that panics. A lie may do its
// harm long after its message was stepped, so every call into Raft must be under a guard.
func (n *node) guard(r *replica, work func()) (finished bool) {
	n.resting.stir(r)
	err := n.catchPanic(func() error {
		work()
		return nil
	})
	if err != nil {
		n.halt(r, err)
	}
	return err == nil
}

// catchPanic runs work on a replica. Under TLS it returns a panic as an error, since a lying peer
// can cause one. A panic in a commit leaves the disk in doubt, and so still ends the process.
func (n *node) catchPanic(work func() error) (err error) {
	if n.peersMayLie {
		defer func() {
			if n.isSpilling {
				return
			}
			if cause := recover(); cause != nil {
				err = fmt.Errorf("panic: %v", cause)
			}
		}()
	}
	return work()
}

var errIDInUse = errors.New("a split gives a new range the ID of another")

// checkPieces keeps a split from overwriting another range's replica.
func (n *node) checkPieces(pieces []rangedesc.Descriptor) error {
	var ids []uint64
	for _, piece := range pieces {
		if n.replicas[piece.Region.Id] != nil && !hasTombstone(piece, n.disk, n.id) {
			return fmt.Errorf("%w, %d", errIDInUse, piece.Region.Id)
		}
		ids = append(ids, piece.Region.Id)
	}
	slices.Sort(ids)
	if len(slices.Compact(ids)) < len(pieces) {
		return errIDInUse
	}
	return nil
}

// isWellFormed checks the order of a message's entries and terms. The Raft library takes that on
// trust, and would store a bad entry before it noticed.
func isWellFormed(m *raftpb.Message) bool {
	term := m.GetLogTerm()
	for i, entry := range m.GetEntries() {
		if entry.GetIndex() != m.GetIndex()+1+uint64(i) || entry.GetTerm() < term {
			return false
		}
		term = entry.GetTerm()
	}
	termsFit := len(m.GetEntries()) == 0 || term <= m.GetTerm()
	return termsFit && max(m.GetTerm(), m.GetIndex()) < maxLogPosition
}
