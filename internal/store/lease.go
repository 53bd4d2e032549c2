package store

import (
	"log/slog"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/ledgerline/meridian/internal/api/pdext"
)

// The word of a range's other nodes (bancheck.go) proves nothing if all of them were given up
// together, as `meridian range recover --accept-total-loss` may do to nodes that are only cut off.
// So that word counts only while the node holds a serving lease, and such a rebuild first waits
// until every lease that a lost node may hold has ended. A node gets a lease in three ways:
//
//   - The coordinator confirms that the node is not given up.
//   - In a roll call, every node that was up when the coordinator was last heard answers a probe.
//     This carries a cluster through an outage of the coordinator. A rebuild leaves some of those
//     nodes, and they never answer a lost one again. Only the node with the lowest ID calls the
//     roll, so that a large cluster need not connect every pair.
//   - A peer's answer to a probe says how much is left of its own lease, and the node takes that
//     over. No lease is made longer in this way.
//
// Each lease counts from before its question was sent, so a late answer cannot lengthen it.

const (
	// The coordinator is asked once less than renewBelow is left, which is every 5 s. Peers are
	// asked only if that has not helped for 2 s, which is longer than a failover takes.
	renewBelow  = pdext.ServingLease - 5*time.Second
	borrowBelow = renewBelow - 2*time.Second
	// roundLength is how long answers are collected before a new round of probes begins.
	roundLength = 3 * time.Second
	// absentAfter is the silence after which a node is left out of the roll. A node that has long
	// been dead would otherwise stop all ranges in every outage of the coordinator.
	absentAfter = time.Minute
	// relistTicksPerNode spaces a node's fetches of the roll, so that a cluster of any size asks
	// for about five lists a second.
	relistTicksPerNode = ticksPerSecond / 5
)

// servingLease is the part of a banCheck that involves a clock, and is guarded by its mutex. All
// times are readings of this node's steady clock.
type servingLease struct {
	endsAt time.Duration
	// roll is the nodes that are up, in order of ID. It has this one, unless it is not yet known.
	roll []uint64
	// The present round began at roundAt, and its probes have serial numbers above roundAbove.
	// That is 0 before the first round.
	roundAt    time.Duration
	roundAbove uint64
	// warned is set once the end of this lease has been logged.
	warned bool
}

func (l *servingLease) extendTo(end time.Duration) { l.endsAt = max(l.endsAt, end) }

// leaseLeft is 0 if the node holds no lease.
func (b *banCheck) leaseLeft() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(b.lease.endsAt-b.now(), 0)
}

// borrow takes over a peer's lease from its answer to a probe. It needs b.mu to be held.
func (b *banCheck) borrow(serial, leftNanos uint64) {
	if l := &b.lease; l.roundAbove != 0 && serial > l.roundAbove {
		l.extendTo(l.roundAt + time.Duration(min(leftNanos, uint64(pdext.ServingLease))))
	}
}

// learnRoll takes the coordinator's list of nodes. It compares only the coordinator's own times.
func (n *node) learnRoll(nodes []*metapb.Store) {
	var latest int64
	for _, node := range nodes {
		latest = max(latest, node.LastHeartbeat)
	}
	var roll []uint64
	for _, node := range nodes {
		isUp := node.Id == n.id || time.Duration(latest-node.LastHeartbeat) <= absentAfter
		if isUp && !isGone(node) {
			roll = append(roll, node.Id)
		}
	}
	if !slices.Contains(roll, n.id) {
		// The list is from after this node was given up, or from a backup that lacks it. Neither
		// may make its roll call easier.
		return
	}
	slices.Sort(roll)
	n.bans.mu.Lock()
	changed := len(roll) != len(n.bans.lease.roll)
	n.bans.lease.roll = roll
	n.bans.mu.Unlock()
	if changed {
		slog.Info("counted the storage nodes that are up", "node", n.id, "up", len(roll))
	}
}

// tickLease renews the lease in good time.
func (n *node) tickLease() {
	if n.now%ticksPerSecond != 0 || n.underPD() {
		return
	}
	left := n.bans.leaseLeft()
	if left < renewBelow {
		n.bans.wantCoordinator(n.bans.serial.Load())
	}
	if left >= borrowBelow {
		return
	}
	for _, node := range n.bans.continueRound(n.id) {
		n.bans.due[node] = true
	}
	for node := range n.peers.shared {
		n.bans.due[node] = true
	}
}

// continueRound ends a roll call that all have answered, or begins a round if it is time for one.
// It returns the nodes to be probed besides those that share a range with this one.
func (b *banCheck) continueRound(self uint64) (toProbe []uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := &b.lease
	now := b.now()
	callsRoll := len(l.roll) > 0 && l.roll[0] == self
	if callsRoll {
		toProbe = l.roll[1:]
	} else if len(l.roll) > 0 {
		toProbe = l.roll[:1]
	}
	if l.roundAbove != 0 {
		hasAnswered := func(node uint64) bool { return b.peer(node).covers(l.roundAbove) }
		missing := slices.DeleteFunc(slices.Clone(toProbe), hasAnswered)
		if callsRoll && len(missing) == 0 {
			l.extendTo(l.roundAt + pdext.ServingLease)
		}
		l.warnIfEnded(now, self, missing)
	}
	if l.roundAbove == 0 || now-l.roundAt >= roundLength {
		l.roundAt = now
		l.roundAbove = b.serial.Load()
	}
	return toProbe
}

func (l *servingLease) warnIfEnded(now time.Duration, self uint64, missing []uint64) {
	hasEnded := l.endsAt != 0 && now >= l.endsAt
	if hasEnded && !l.warned {
		slog.Warn("this node serves nothing until it reaches the coordinator, or until all "+
			"storage nodes answer the one with the lowest ID", "node", self, "unanswered", missing)
	}
	l.warned = hasEnded
}
