package registry

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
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

	// refusalShownFor is how long the last refusal of a rival process stays in a node's
	// description. A process that is refused asks again about once a second.
	refusalShownFor = 5 * time.Second
)

// Probes has who answered, shortly before a registration, at the addresses that it concerns.
type Probes struct {
	// incumbent is the node's incarnation when the probes were sent.
	incumbent incarnation.Incarnation
	// AtRecorded answered at the address in the node's record, and AtClaimed at the address that
	// the new process asks for. Each is zero if it was not probed, or if nobody answered.
	AtRecorded, AtClaimed pdext.ProbeReply
}

// PlanProbes says where to probe before Admit: at recorded unless that is empty, and at j's own
// address if that is contested.
func (t *Table) PlanProbes(j Joiner) (found Probes, recorded string, contested bool) {
	for _, node := range t.Nodes {
		r := node.Record
		if r.ID != j.ID {
			contested = contested || r.holds(j.Addr)
			continue
		}
		found.incumbent = r.Incarnations.Incarnation
		if r.mayBeRunning(j) {
			recorded = r.Addr
		}
	}
	return found, recorded, contested
}

// mayBeRunning says whether j asks to replace an incumbent that has not recorded a clean shutdown.
func (r Record) mayBeRunning(j Joiner) bool {
	incumbent := r.Incarnations.Incarnation.Run
	rival := j.Claim.AsksForGrant() && incumbent != j.Claim.Incarnation.Run
	// A record that comes from the roll names no process, but one may run at its address.
	mayHaveIncumbent := incumbent != 0 || (r.Can(protocol.Incarnates) && r.Addr != j.Addr)
	return rival && mayHaveIncumbent && r.Incarnations.End == 0
}

// showsCrashSince says whether a new process has followed that of an earlier record, which did not
// shut down cleanly. Under maintenance, an operator may stop a node in any way.
func (r Record) showsCrashSince(earlier Record) bool {
	grant := r.Incarnations.Grant
	isNext := grant.PreviousRun != 0 && grant.PreviousRun == earlier.Incarnations.Incarnation.Run
	return isNext && grant.PreviousEnd == 0 && !r.Maintenance
}

// applyIncarnationClaim updates a node's record for j, which either asks for a new incarnation or
// presents one that it was granted earlier. It returns an error if j must not run as this node.
func (t *Table) applyIncarnationClaim(
	m *rangemap.Map, record *Record, j Joiner, found Probes,
) error {
	claimed := j.Claim.Incarnation
	recorded := record.Incarnations.Incarnation
	switch {
	case record.Keeper && record.Addr != j.Addr && record.Addr != "" && t.heardLately(m, j.ID):
		return t.refuseRival(j.ID, "keeper %d is still running at %s, so the process at %s waits: "+
			"if it was started on a copy of that keeper's directory, stop it",
			j.ID, record.Addr, j.Addr)
	case claimed.Run == 0 || record.Keeper:
		// TiKV has no incarnations. A keeper names its run only for the probe of its address.
	case !j.Claim.AsksForGrant() && recorded.Supersedes(claimed):
		return fmt.Errorf("%w: another process has since started as node %d", errRefused, j.ID)
	case !j.Claim.AsksForGrant():
		if recorded != claimed { // A restore has forgotten the grant.
			record.Incarnations = incarnation.Record{Grant: incarnation.Grant{Incarnation: claimed}}
		}
	case record.mayBeRunning(j) && t.incumbentAnswers(m, *record, j, found):
		return t.refuseRival(j.ID, "node %d is still running at %s, so the process at %s waits: "+
			"if it was started on a copy of that node's directory, stop it",
			j.ID, record.Addr, j.Addr)
	default:
		if t.Stamps.hasStamped(*record) {
			record.FormerAddr = ""
		}
		if record.Addr != j.Addr && record.FormerAddr == "" {
			record.FormerAddr = record.Addr
		}
		record.Incarnations = record.Incarnations.Granted(t.Generation,
			claimed.Run, j.Claim.Above)
	}
	return nil
}

// incumbentAnswers says whether the incumbent must be taken to be alive.
func (t *Table) incumbentAnswers(
	m *rangemap.Map, record Record, j Joiner, found Probes,
) bool {
	switch {
	case found.incumbent != record.Incarnations.Incarnation:
		return true // Another process was granted the node a moment ago.
	case found.AtRecorded.Run == j.Claim.Incarnation.Run:
		return false // The new process has the incumbent's port, as after any restart.
	}
	return found.AtRecorded.MayBe(t.Cluster, uint64(j.ID)) || t.heardLately(m, j.ID)
}

// heardLately says whether a node has sent a heartbeat, or has registered, within
// rangemap.AliveWithin.
func (t *Table) heardLately(m *rangemap.Map, id rangemap.NodeID) bool {
	return t.Now()-max(m.Node(id).HeardAt, t.Nodes[id].grantedAt) < rangemap.AliveWithin
}

// checkShares lets j have an address that only an earlier generation knew as the occupant's. The
// occupant may have been removed or have moved since, so j is no sign that its disk is lost. Its
// record stays as it is, and any range that needs its word goes on waiting for that.
func (t *Table) checkShares(m *rangemap.Map, occupant *Node, j Joiner, found Probes) error {
	generation := t.Generation
	if generation == 1 || occupant.Record.HeardIn == generation || occupant.AcceptedAt != 0 {
		return fmt.Errorf("%w: duplicate address: %s belongs to node %d: "+
			"listen elsewhere. If two nodes are to swap addresses, start one of them at a free "+
			"address first. Remove node %[3]d only if its disk is gone for good",
			errRefused, j.Addr, occupant.Record.ID)
	}
	return t.checkVacated(m, occupant.Record, j, found)
}

// checkVacated says whether the occupant has left the address that j asks for. Anyone can claim an
// address, so j must have answered the probe there, and the occupant must have fallen silent.
func (t *Table) checkVacated(
	m *rangemap.Map, occupant Record, j Joiner, found Probes,
) error {
	run := j.Claim.Incarnation.Run
	if run == 0 || found.AtClaimed.Run != run {
		return t.refuseRival(occupant.ID,
			"duplicate address: %s belongs to node %d, "+
				"and the process that claims it does not answer there: correct its --advertise, "+
				"or if node %[2]d is gone for good, run `meridian node remove %[2]d`",
			j.Addr, occupant.ID)
	}
	if t.heardLately(m, occupant.ID) {
		return fmt.Errorf("%w: duplicate address: %s belongs to node %d, "+
			"which was heard a moment ago", errRefused, j.Addr, occupant.ID)
	}
	return nil
}

// displace returns the changed record of the node whose address j takes.
func (t *Table) displace(
	m *rangemap.Map, occupant Record, j Joiner, found Probes,
) (Record, error) {
	if err := t.checkVacated(m, occupant, j, found); err != nil {
		return occupant, err
	}
	if occupant.FormerAddr != "" && !t.Stamps.hasStamped(occupant) &&
		!t.Nodes.addrIsTaken(occupant.FormerAddr) {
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

// NoteMove notes the record's address as a past one, if the node is moving to another.
func (r *Record) NoteMove(to string) {
	if r.Addr != "" && r.Addr != to {
		kept := r.PastAddrs[:min(len(r.PastAddrs), keptAddrs-1)]
		r.PastAddrs = append([]string{r.Addr}, kept...)
	}
}

func (t Nodes) addrIsTaken(addr string) bool {
	for _, node := range t {
		if node.Record.Addr == addr && !node.Record.Gone() {
			return true
		}
	}
	return false
}

// refuseRival refuses a process that asked for a node's ID or address, and keeps the reason to show
// to operators.
func (t *Table) refuseRival(id rangemap.NodeID, format string, args ...any) error {
	node := t.Nodes[id]
	node.refusal = fmt.Sprintf(format, args...)
	node.refusedAt = t.Now()
	slog.Debug("refused to register a storage process", "why", node.refusal)
	return fmt.Errorf("%w: %s", errRefused, node.refusal)
}

// RecentRefusal says why another process was lately denied the node's ID or address, or is empty.
func (e *Node) RecentRefusal(now time.Duration) string {
	if now-e.refusedAt > refusalShownFor {
		return ""
	}
	return e.refusal
}

// ShutDown returns the record of a node that has shut down cleanly. news is what to tell the node
// once that is committed.
func (t *Table) ShutDown(j Joiner) (changed []Record, news, _ error) {
	node := t.Nodes[j.ID]
	if node == nil {
		return nil, nil, nil // There is nothing to continue from, and so nothing to record.
	}
	claimed := j.Claim.Incarnation
	if claimed.Generation > t.Generation || claimed.Number >= incarnation.MaxNumber {
		return nil, nil, nil // Neither this generation nor an earlier one can have granted that.
	}
	record := node.Record
	if err := record.CheckHolder(j.Caller); err != nil {
		return nil, nil, err
	}
	t.Stamps.note(record, j.Claim.Stamp)
	record.Incarnations = record.Incarnations.Released(claimed, j.Claim.End)
	record.Retired = record.Retired || (j.Retired && record.GoneForGood())
	if record.State == rangemap.Removed && !j.Retired {
		news = WasRemoved(j.ID)
	}
	return []Record{record}, news, nil
}
