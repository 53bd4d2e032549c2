package leadership

import (
	"bytes"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/lease"
)

// This file connects package lease to Raft's log: the leader proposes the entries that begin eras,
// and every member tells its part in the lease how far those have got.

// leaseLevel is the format level from which the timestamp lease is apart from Raft's leadership.
const leaseLevel = 2

// eraEntries follows the eras in a member's log.
type eraEntries struct {
	// unapplied are in the order of the log.
	unapplied []placedEra
	// stored is the last one that is on the disk.
	stored lease.Entry
	// voters are those of the era that was last applied, which is votersOf.
	voters   []lease.VoterID
	votersOf lease.Entry
}

type placedEra struct {
	lease.Entry
	index uint64
}

// append takes entries that replace all from their first index on.
func (e *eraEntries) append(entries []*pb.Entry) {
	for _, entry := range entries {
		isReplaced := func(p placedEra) bool { return p.index >= entry.GetIndex() }
		e.unapplied = slices.DeleteFunc(e.unapplied, isReplaced)
		if !bytes.Contains(entry.GetData(), []byte(`"era":`)) {
			continue // Few entries begin an era, and some others are slow to decode.
		}
		if command, _ := decodeEntry(entry); command.Era != 0 {
			era := lease.Entry{Number: command.Era, Term: entry.GetTerm()}
			e.unapplied = append(e.unapplied, placedEra{era, entry.GetIndex()})
		}
	}
}

// lastEra is the last in this member's log, stored or not.
func (n *Node) lastEra() lease.Entry {
	if all := n.eras.unapplied; len(all) > 0 {
		return all[len(all)-1].Entry
	}
	return n.state.Era.Entry
}

// changingEra says that an era has been proposed, and not yet applied. Eras begin one at a time.
func (n *Node) changingEra() bool { return n.lastEra() != n.state.Era.Entry }

// usesLease says whether timestamps need the lease. Otherwise they come from Raft's leader.
func (n *Node) usesLease() bool {
	shown, _ := n.lease.Shown()
	return shown != 0 || n.state.ActiveFormatLevel() >= leaseLevel
}

// showLogToLease must follow each change of the log, before Raft's messages about it are sent.
func (n *Node) showLogToLease() {
	e := &n.eras
	if e.votersOf != n.state.Era.Entry {
		isApplied := func(p placedEra) bool { return p.index <= n.state.Index }
		e.unapplied = slices.DeleteFunc(e.unapplied, isApplied)
		e.votersOf = n.state.Era.Entry
		e.voters = n.state.Members.voterIDs()
	}
	n.lease.Observe(lease.Log{
		Era:     n.state.Era,
		Voters:  e.voters,
		Ceiling: n.horizon.usableCeiling(),
		Stored:  e.stored,
	})
}

func (ms Members) voterIDs() (ids []lease.VoterID) {
	for _, m := range ms.Voters() {
		ids = append(ids, lease.VoterID(m.Voter))
	}
	return ids
}

// nextEra is at least Raft's term. So where a term is a floor from the time, because the log may
// have lost entries, no ballot is used again either.
func (n *Node) nextEra() uint64 { return max(n.state.Era.Number+1, n.hardState.Term) }

// noteProposed follows each command that Raft has accepted, if it may have a ceiling or an era.
func (n *Node) noteProposed(c Command) {
	n.leading.proposedCeiling = max(n.leading.proposedCeiling, c.Ceiling)
	if c.Era != 0 {
		n.lease.Propose(lease.Entry{Number: c.Era, Term: n.hardState.Term}, c.Floor != 0)
		n.leaseMoves++
		n.drainRaft()
	}
}

// withEraIfDue makes a command for a ceiling begin an era too, if the present one is spent.
func (n *Node) withEraIfDue(c Command) Command {
	if !n.eraIsDue() {
		return c
	}
	c.Era = n.nextEra()
	if n.floorIsDue() {
		c.Floor = max(n.floor, n.state.Ceiling)
	}
	return c
}

func (n *Node) floorIsDue() bool { return !n.state.Era.IsOpen || n.floor > n.state.Era.Floor }

func (n *Node) eraIsDue() bool {
	if n.state.ActiveFormatLevel() < leaseLevel || n.changingEra() {
		return false
	}
	abstains := func(p *peer) bool {
		report := p.last.Lease
		return report.Abstains && report.Ballot.Era() == n.state.Era.Number && n.peers.admitted(p)
	}
	isStuck := n.lease.IsShortOfBallots() || n.takeover.insisted > maxInsisted
	// An election that has made up for doubts has shown nothing of the old era's promises.
	isInDoubt := n.leading.makesUpTo > n.knows.asOf
	return n.floorIsDue() || isStuck || isInDoubt || n.lease.Report(n.Now).Abstains ||
		slices.ContainsFunc(n.peers.otherVoters(), abstains)
}

// withEra returns the state once an entry has begun an era, but before it raises the ceiling.
func (s State) withEra(term uint64, c Command) State {
	s.Era = lease.Era{
		Entry:  lease.Entry{Number: c.Era, Term: term},
		Sealed: max(s.Ceiling, c.Floor),
		Floor:  max(s.Era.Floor, c.Floor),
		IsOpen: true,
	}
	return s
}
