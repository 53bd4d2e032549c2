package placement

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// This file is the coordinator's part in the protocol that package incarnation describes. Every
// start of a storage node is an incarnation, which is granted here, through the consensus log. The
// process that has a node's present incarnation is the incumbent.
//
// Another process may ask for the same node's ID, or for its address. That may be an ordinary
// restart, or it may be a clone of the disk while the incumbent still runs. The request itself
// cannot tell the two apart, so the leader dials the addresses to see who answers, and never pushes
// a live node aside.

const (
	// keptAddrs is how many of its past addresses a node's record has.
	keptAddrs = 4

	// aliveWithin is four missed heartbeats. A node that was heard more recently counts as alive.
	aliveWithin = 2 * time.Second
	// refusalShownFor is how long the last refusal of a rival process stays in a node's
	// description. A process that is refused asks again about once a second.
	refusalShownFor = 5 * time.Second
)

// probes has who answered, shortly before a registration, at the addresses that it concerns.
type probes struct {
	// incumbent is the node's incarnation when the probes were sent.
	incumbent incarnation.Incarnation
	// atRecorded answered at the address in the node's record, and atClaimed at the address that
	// the new process asks for. Each is zero if it was not probed, or if nobody answered.
	atRecorded, atClaimed pdext.ProbeReply
}

// probe dials the addresses that a registration would take from another process. It holds no lock
// meanwhile, because it takes a second to give up on a process that hangs.
func (l *Leader) probe(ctx context.Context, j Joiner) (found probes) {
	if j.Claim.Incarnation.Run == 0 {
		return found
	}
	var recorded string
	var contested bool
	_ = l.withMap(func(*rangemap.Map) error {
		for _, node := range l.nodes {
			r := node.record
			if r.ID != j.ID {
				contested = contested || r.holds(j.Addr)
				continue
			}
			found.incumbent = r.Incarnations.Incarnation
			if r.mayBeRunning(j) {
				recorded = r.Addr
			}
		}
		return nil
	})
	if recorded != "" {
		found.atRecorded = pdext.Probe(ctx, l.storeDialer, recorded)
	}
	if contested {
		found.atClaimed = pdext.Probe(ctx, l.storeDialer, j.Addr)
	}
	return found
}

// mayBeRunning says whether j asks to replace an incumbent that has not recorded a clean shutdown.
func (r nodeRecord) mayBeRunning(j Joiner) bool {
	incumbent := r.Incarnations.Incarnation.Run
	rival := j.Claim.AsksForGrant() && incumbent != j.Claim.Incarnation.Run
	return rival && incumbent != 0 && r.Incarnations.End == 0
}

// applyIncarnationClaim updates a node's record for j, which either asks for a new incarnation or
// presents one that it was granted earlier. It returns an error if j must not run as this node. The
// caller holds the map lock.
func (l *Leader) applyIncarnationClaim(
	m *rangemap.Map, record *nodeRecord, j Joiner, found probes,
) error {
	claimed := j.Claim.Incarnation
	recorded := record.Incarnations.Incarnation
	switch {
	case claimed.Run == 0:
		// TiKV has no incarnations.
	case !j.Claim.AsksForGrant() && recorded.Supersedes(claimed):
		return fmt.Errorf("%w: another process has since started as node %d", ErrRefused, j.ID)
	case !j.Claim.AsksForGrant():
		if recorded != claimed { // A restore has forgotten the grant.
			record.Incarnations = incarnation.Record{Grant: incarnation.Grant{Incarnation: claimed}}
		}
	case record.mayBeRunning(j) && l.incumbentAnswers(m, *record, j, found):
		return l.refuseRival(j.ID, "node %d is still running at %s, so the process at %s waits: "+
			"if it was started on a copy of that node's directory, stop it",
			j.ID, record.Addr, j.Addr)
	default:
		if l.stamps.hasStamped(*record) {
			record.FormerAddr = ""
		}
		if record.Addr != j.Addr && record.FormerAddr == "" {
			record.FormerAddr = record.Addr
		}
		record.Incarnations = record.Incarnations.Granted(l.fence.Generation,
			claimed.Run, j.Claim.Above)
	}
	return nil
}

// incumbentAnswers says whether the incumbent must be taken to be alive.
func (l *Leader) incumbentAnswers(m *rangemap.Map, record nodeRecord, j Joiner, found probes) bool {
	switch {
	case found.incumbent != record.Incarnations.Incarnation:
		return true // Another process was granted the node a moment ago.
	case found.atRecorded.Run == j.Claim.Incarnation.Run:
		return false // The new process has the incumbent's port, as after any restart.
	}
	return found.atRecorded.Node == uint64(j.ID) || l.heardLately(m, j.ID)
}

// heardLately says whether a node has sent a heartbeat, or has registered, within aliveWithin.
func (l *Leader) heardLately(m *rangemap.Map, id rangemap.NodeID) bool {
	return l.now()-max(m.Node(id).HeardAt, l.nodes[id].grantedAt) < aliveWithin
}

// checkShares lets j have an address that only an earlier generation knew as the occupant's. The
// occupant may have been removed or have moved since, so j is no sign that its disk is lost. Its
// record stays as it is, and any range that needs its word goes on waiting for that.
func (l *Leader) checkShares(m *rangemap.Map, occupant *nodeState, j Joiner, found probes) error {
	generation := l.fence.Generation
	if generation == 1 || occupant.record.HeardIn == generation || occupant.acceptedAt != 0 {
		return fmt.Errorf("%w: duplicate address: %s belongs to node %d: "+
			"listen elsewhere. If two nodes are to swap addresses, start one of them at a free "+
			"address first. Remove node %[3]d only if its disk is gone for good",
			ErrRefused, j.Addr, occupant.record.ID)
	}
	return l.checkVacated(m, occupant.record, j, found)
}

// checkVacated says whether the occupant has left the address that j asks for. Anyone can claim an
// address, so j must have answered the probe there, and the occupant must have fallen silent.
func (l *Leader) checkVacated(m *rangemap.Map, occupant nodeRecord, j Joiner, found probes) error {
	run := j.Claim.Incarnation.Run
	if run == 0 || found.atClaimed.Run != run {
		return l.refuseRival(occupant.ID,
			"duplicate address: %s belongs to node %d, "+
				"and the process that claims it does not answer there: correct its --advertise, "+
				"or if node %[2]d is gone for good, run `meridian node remove %[2]d`",
			j.Addr, occupant.ID)
	}
	if l.heardLately(m, occupant.ID) {
		return fmt.Errorf("%w: duplicate address: %s belongs to node %d, "+
			"which was heard a moment ago", ErrRefused, j.Addr, occupant.ID)
	}
	return nil
}

// displace returns the changed record of the node whose address j takes.
func (l *Leader) displace(
	m *rangemap.Map, occupant nodeRecord, j Joiner, found probes,
) (nodeRecord, error) {
	if err := l.checkVacated(m, occupant, j, found); err != nil {
		return occupant, err
	}
	if occupant.FormerAddr != "" && !l.stamps.hasStamped(occupant) &&
		!l.nodes.addrIsTaken(occupant.FormerAddr) {
		// The occupant moved here, but never took part in a range, so what moved was probably an
		// old copy of its disk. The right disk may still be at the former address.
		occupant.Addr = occupant.FormerAddr
		occupant.FormerAddr = ""
		return occupant, nil
	}
	occupant.Lost = true
	occupant.Displaced = true
	return occupant, nil
}

// noteMove notes the record's address as a past one, if the node is moving to another.
func (r *nodeRecord) noteMove(to string) {
	if r.Addr != "" && r.Addr != to {
		kept := r.PastAddrs[:min(len(r.PastAddrs), keptAddrs-1)]
		r.PastAddrs = append([]string{r.Addr}, kept...)
	}
}

func (t nodeTable) addrIsTaken(addr string) bool {
	for _, node := range t {
		if node.record.Addr == addr && !node.record.gone() {
			return true
		}
	}
	return false
}

// refuseRival refuses a process that asked for a node's ID or address, and keeps the reason to show
// to operators.
func (l *Leader) refuseRival(id rangemap.NodeID, format string, args ...any) error {
	node := l.nodes[id]
	node.refusal = fmt.Sprintf(format, args...)
	node.refusedAt = l.now()
	slog.Debug("refused to register a storage process", "why", node.refusal)
	return fmt.Errorf("%w: %s", ErrRefused, node.refusal)
}

func (e *nodeState) recentRefusal(now time.Duration) string {
	if now-e.refusedAt > refusalShownFor {
		return ""
	}
	return e.refusal
}

// recordShutdown records a node's clean shutdown. A node that is stopped right after its drain has
// yet to hear of its removal, and is told here. The caller holds recordsMu.
func (l *Leader) recordShutdown(j Joiner) error {
	var news error
	err := l.commitNodes(nil, func(*rangemap.Map) ([]nodeRecord, error) {
		node := l.nodes[j.ID]
		if node == nil {
			return nil, nil // There is nothing to continue from, and so nothing to record.
		}
		claimed := j.Claim.Incarnation
		if claimed.Generation > l.fence.Generation || claimed.Number >= incarnation.MaxNumber {
			return nil, nil // Neither this generation nor an earlier one can have granted that.
		}
		record := node.record
		if err := record.checkHolder(j.Caller); err != nil {
			return nil, err
		}
		l.stamps.note(record, j.Claim.Stamp)
		record.Incarnations = record.Incarnations.Released(claimed, j.Claim.End)
		record.Retired = record.Retired || (j.Retired && record.goneForGood())
		if record.State == rangemap.Removed && !j.Retired {
			news = removed(j.ID)
		}
		return []nodeRecord{record}, nil
	})
	return cmp.Or(err, news)
}
