package store

import (
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// Each replica takes up to 8 kB of memory, and a false leader can split its range into as many as
// it likes. A follower cannot tell whether the coordinator ordered a split, and must apply one that
// is committed. But it need not take the split into its log.
//
// So under TLS each certificate has an allowance, a token bucket, for the replicas that it has this
// node make by splits and copies. A split beyond it looks like a lost message to the leader, which
// sends it again. Other certificates are not affected.

const (
	// maxAllowance is twice the replicas of a node at the design's size, or three of the largest
	// splits.
	maxAllowance = 12_500
	// allowanceEvery is how often one more replica is allowed, while the node has fewer than
	// crowdedReplicas. So waiting does not let a thief go beyond that by more than one allowance.
	allowanceEvery  = 100 * time.Millisecond
	crowdedReplicas = 50_000
)

// allowance is how much of its bucket a certificate had used, at an uptime.
type allowance struct {
	used int
	at   time.Duration
}

// allowances is indexed by the name of a peer's certificate.
type allowances map[string]allowance

// charge takes count new replicas from an allowance, on a node that already holds so many.
func (all allowances) charge(name string, count, held int, uptime time.Duration) bool {
	a := all[name]
	earned := (uptime - a.at) / allowanceEvery
	a.at += earned * allowanceEvery
	if held < crowdedReplicas {
		a.used = max(a.used-int(earned), 0)
	}
	isAllowed := a.used+count <= maxAllowance
	if isAllowed {
		a.used += count
	}
	all[name] = a
	return isAllowed
}

// allowReplicas charges the certificate of a node for new replicas, if it can afford them.
func (n *node) allowReplicas(from uint64, count int) bool {
	if !n.peersMayLie {
		return true
	}
	name := n.coordinator.KnownHolder(from) // Nodes that are bound to none share one allowance.
	return n.allowances.charge(name, count, len(n.replicas), n.runningTime())
}

// chargeOwnSplit holds an honest leader to the allowance that its followers keep for it. A split
// that they turned away would hold up every later write of the range, so it is better not proposed.
func (n *node) chargeOwnSplit(r *replica, change rangedesc.Change) error {
	pieces := len(change.Pieces)
	if pieces == 0 || len(r.Region.Peers) == 1 || n.allowReplicas(n.id, pieces) {
		return nil
	}
	// This is the one region error that clients hand to their caller at once.
	return refusal(errorpb.Error{
		Message: fmt.Sprintf("node %d may make %d ranges at once, and then one every %v: "+
			"split later, or at fewer keys", n.id, maxAllowance, allowanceEvery),
		RaftEntryTooLarge: &errorpb.RaftEntryTooLarge{RegionId: r.id()},
	})
}

// limitSplits cuts a leader's message before the first split that it cannot afford. Entries that
// Raft will reject, or has already, cost nothing. r may lose its group.
func (n *node) limitSplits(r *replica, from uint64, m *raftpb.Message) {
	if !n.peersMayLie {
		return
	}
	g := r.group
	isInLog := func(index, term uint64) bool {
		found, err := g.log.Term(index)
		return err == nil && found == term
	}
	// Raft keeps the entries before the first that its log lacks, and replaces all the others.
	kept := 0
	for i, entry := range m.Entries {
		p, err := proposalIn(entry)
		if err != nil || p.Change == nil || len(p.Change.Pieces) == 0 {
			continue
		}
		n.advance(r) // The log must have the entries of this iteration's earlier messages.
		if r.group != g || !isInLog(m.GetIndex(), m.GetLogTerm()) {
			m.Entries = m.Entries[:i]
			return
		}
		for kept <= i && isInLog(m.Entries[kept].GetIndex(), m.Entries[kept].GetTerm()) {
			kept++
		}
		if kept <= i && !n.allowReplicas(from, len(p.Change.Pieces)) {
			m.Entries = m.Entries[:i]
			return
		}
	}
}
