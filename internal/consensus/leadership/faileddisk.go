package leadership

import (
	"slices"
	"time"
)

// A member whose disk is full or hangs still answers heartbeats and polls, and so still helps with
// timestamps. But it stores no entry, vote or promise, and whatever waits for one from it would
// wait for ever, where it would not have waited for a dead member. So each member tells how long
// its write has been stuck, and in these places it then counts as absent:
//
//   - It loses its vote, like a silent voter (demotion.go).
//   - A leader that cannot commit without it gives way, if the other members could go on.
//   - A regrouping that needs a write from it no longer passes for progress.
//   - A recovery does not wait for its promise (package recovery).
//
// None of that bears on safety, since any member may be taken for absent at any time.

// failedWrite is how long a write is stuck before the disk counts as failed, and not as slow.
const failedWrite = demoteAfter

// ifSlow leaves the usual times of writes out of messages, which must fit into a datagram.
func ifSlow(write time.Duration) time.Duration {
	if write <= slowWrite {
		return 0
	}
	return write
}

func (p *peer) diskHangs() bool { return p.last.StuckFor > hungWrite }

func (p *peer) diskHasFailed() bool { return p.last.StuckFor > failedWrite }

// cannotRegroup says that a peer would first have to store its resignation, or the log that it has
// adopted. One that has merely rebooted needs no write.
func (p *peer) cannotRegroup() bool {
	return p.diskHasFailed() && (p.last.DiskState == Verified || p.last.Rebasing)
}

// blocksRecovery says that this leader can commit nothing, although most members run and can write.
// Some of those have no vote, and it cannot give them one. Only a recovery can, and none begins
// while there is a leader.
func (h *health) blocksRecovery() bool {
	if !slices.ContainsFunc(h.peers.all, (*peer).diskHasFailed) {
		return false // This runs for every message, so the usual case is kept cheap.
	}
	writes := func(p *peer) bool { return h.peers.up(p) && !p.diskHasFailed() }
	commits := func(p *peer) bool { return writes(p) && h.peers.admitted(p) }
	survives := func(m Member) bool {
		return m.Name == h.peers.self.Name || writes(h.peers.find(m.ID()))
	}
	return !h.peers.isMajorityWith(h.peers.otherVoters(), commits) &&
		h.state.Members.CanRecoverWith(survives)
}
