package store

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// An entry's length says little about its cost: a heartbeat of 50 bytes rewrites a lock of
// megabytes. Thousands of those, committed together, would keep the loop from its other ranges and
// its pings for seconds. So a turn applies newly committed entries for one time slice, and defers
// the rest. The ranges that have deferred entries share a second slice of each turn, round-robin.
//
// A replica with deferred entries is like one that has yet to hear of their commit, and becomes one
// if it crashes. Raft allows for that, with two exceptions:
//
//   - A replica may be at most one change of membership behind its own log. If it were two behind,
//     it could be elected by a majority that shares no voter with the present one. The library
//     cannot see to that, since it takes deferred entries for applied. See mustApplyThrough.
//   - A leader is no longer the first to apply an entry. Its followers may have applied a split,
//     and the new range taken writes. So a read waits for all that was committed when it arrived.

const (
	// applySlice is many times what an ordinary turn needs, so that honest load is seldom deferred.
	applySlice = 50 * time.Millisecond
	// maxDeferredBytes is where a replica stops taking further writes into its log.
	maxDeferredBytes = maxLogBytes
)

// deferrals is a node's budget for applying entries.
type deferrals struct {
	// spent is how long this turn has applied newly committed entries.
	spent time.Duration
	// queue has the replicas that have deferred entries, in the order in which they will be served.
	queue []deferral
}

// deferral is void if the replica no longer has that group.
type deferral struct {
	replica *replica
	group   *group
}

// committed is the highest index that the replica knows to be committed.
func (r *replica) committed() uint64 {
	if r.group == nil {
		return r.Applied
	}
	return r.Applied + uint64(len(r.group.deferred))
}

func (g *group) isOverloaded() bool { return g.deferredBytes > maxDeferredBytes }

// takeCommitted applies newly committed entries, or defers them. storedChange is the index of a
// change of membership that has just been added to the log, or 0. r may lose its group.
func (n *node) takeCommitted(r *replica, entries []*raftpb.Entry, storedChange uint64) {
	g := r.group
	if len(entries) > 0 && r.leads() {
		n.disk.mustSync = true // Followers hear of the commit in this turn. See applyEntry.
	}
	g.deferred = append(g.deferred, entries...)
	g.deferredBytes += sizeOf(entries)
	if len(g.deferred) == 0 {
		return
	}
	allowed := applySlice - n.deferrals.spent
	if g.isQueued {
		allowed = 0
	}
	n.deferrals.spent += n.applyFor(r, allowed, g.mustApplyThrough(storedChange))
	n.queueDeferred(r, g)
}

// lastMembershipChange returns the index of the last such entry, or 0.
func lastMembershipChange(entries []*raftpb.Entry) uint64 {
	for _, entry := range slices.Backward(entries) {
		if entry.GetType() == raftpb.EntryConfChangeV2 {
			return entry.GetIndex()
		}
	}
	return 0
}

// mustApplyThrough returns the last deferred change of membership before the one that has just been
// stored, or 0. It must be applied in the same turn, however long that takes.
func (g *group) mustApplyThrough(storedChange uint64) uint64 {
	first := g.deferred[0].GetIndex()
	if storedChange <= first {
		return 0
	}
	return lastMembershipChange(g.deferred[:min(storedChange-first, uint64(len(g.deferred)))])
}

// applyFor applies r's deferred entries until the time is up and it has applied the given index.
// It returns how long that took.
func (n *node) applyFor(r *replica, allowed time.Duration, through uint64) (took time.Duration) {
	g := r.group
	began := time.Now()
	for r.group == g && len(g.deferred) > 0 && n.disk.err == nil &&
		(took < allowed || r.Applied < through) {
		entry := g.deferred[0]
		g.deferredBytes -= sizeOf(g.deferred[:1])
		g.deferred[0] = nil
		g.deferred = g.deferred[1:]
		n.apply(r, entry)
		if r.group == g { // Otherwise the entry removed or halted this replica.
			n.spill(r)
		}
		took = time.Since(began)
	}
	return took
}

func (n *node) queueDeferred(r *replica, g *group) {
	if len(g.deferred) > 0 && !g.isQueued {
		g.isQueued = true
		n.deferrals.queue = append(n.deferrals.queue, deferral{r, g})
	}
}

// applyDeferred divides one slice among the replicas that have deferred entries. Those that it does
// not reach come first in the next turn.
func (n *node) applyDeferred() {
	d := &n.deferrals
	for left := applySlice; left > 0 && len(d.queue) > 0 && n.disk.err == nil; {
		share := applySlice / time.Duration(len(d.queue))
		r := d.queue[0].replica
		g := d.queue[0].group
		d.queue[0] = deferral{}
		d.queue = d.queue[1:]
		g.isQueued = false
		if r.group != g {
			continue
		}
		left -= n.applyFor(r, min(share, left), r.Applied+1)
		if r.group == g {
			n.disk.saveProgress(r)
			n.groups.ready[r] = true
			n.queueDeferred(r, g)
		}
	}
}

// renewApplySlice ends a turn. If entries are left, the next one begins at once.
func (n *node) renewApplySlice() {
	n.deferrals.spent = 0
	if len(n.deferrals.queue) == 0 {
		return
	}
	select {
	case n.inbox <- func() {}:
	default: // The inbox is full, so there will be a turn in any case.
	}
}
