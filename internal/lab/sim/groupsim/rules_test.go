package groupsim

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// rules holds what each process sends against what is on its disk, and against what it sent before.
// The argument for safety in package leadership rests on these steps. Breaking one repeats a
// timestamp only after several more faults, which a storm would rarely draw in the right order.
type rules struct {
	// accepted is the proposal that each fresh voter ID has accepted.
	accepted map[leadership.ID]leadership.ID
}

func newRules() rules {
	return rules{
		accepted: map[leadership.ID]leadership.ID{},
	}
}

func (r rules) check(m *Member, ready leadership.Ready) {
	for _, message := range ready.Messages {
		if message.Raft.GetType() == pb.MsgVote && m.disk.Term < message.Raft.GetTerm() {
			m.world.violatef("rule: %s asks for votes in a term that its disk does not have",
				m.name)
		}
		if message.Raft.GetType() == pb.MsgApp {
			checkFirstProposal(m, message.Raft)
			checkGrantsVoters(m, message.Raft)
		}
		if message.Accepted != 0 {
			r.checkAcceptance(m, message)
		}
		if message.Admission != nil {
			r.checkAdmission(m, message)
		}
	}
}

func (r rules) checkAcceptance(m *Member, message leadership.Message) {
	earlier := r.accepted[message.Voter]
	if earlier != 0 && earlier != message.Accepted {
		m.world.violatef("rule: %s has accepted two proposals under one voter ID", m.name)
	}
	r.accepted[message.Voter] = message.Accepted
	if m.disk.Voter != message.Voter &&
		m.disk.DiskState(m.marker, m.hasMarker) == leadership.Verified {
		m.world.violatef("rule: %s accepts while a restart would bring its old ID back", m.name)
	}
}

func (r rules) checkAdmission(m *Member, message leadership.Message) {
	state := message.Admission
	listed, _ := state.Members.Find(message.To)
	if listed.Returning {
		m.world.violatef("rule: %s admits a voter before it has its vote back", m.name)
	}
	if state.IndexTerm != state.RegroupTerm {
		return
	}
	acceptedNone := func(p leadership.Member) bool { return r.accepted[p.Voter] == 0 }
	if len(state.Participants) > 1 && slices.ContainsFunc(state.Participants, acceptedNone) {
		m.world.violatef("rule: %s admits to a regrouping that not all have accepted", m.name)
	}
}

// checkFirstProposal requires a leader to apply its term's empty entry before it proposes. Until
// then an inherited change of members may be unapplied, and the old list would commit the proposal.
func checkFirstProposal(m *Member, sent *pb.Message) {
	for _, entry := range sent.GetEntries() {
		proposed := entry.GetTerm() == sent.GetTerm() && len(entry.GetData()) > 0
		if proposed && m.node.State().IndexTerm < sent.GetTerm() {
			m.world.violatef("rule: %s proposes before it has applied what it inherited", m.name)
		}
	}
}

// checkGrantsVoters requires that a leader which sends a change of members, its own or an inherited
// one, names voters of whom every majority is one both before and after that change.
func checkGrantsVoters(m *Member, sent *pb.Message) {
	isChange := func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange }
	if !m.serving.Leads() || !slices.ContainsFunc(sent.GetEntries(), isChange) {
		return
	}
	voters := m.termReply().Voters
	named := voters[:voters.Len()]
	log := m.node.RecoveryInfo(m.node.Time).Log
	for _, list := range []leadership.Members{log.Base.Members, log.Last().Members} {
		fewest := len(named)/2 + 1
		for _, id := range named {
			isIt := func(voter leadership.Member) bool { return voter.Voter == id }
			if !slices.ContainsFunc(list.Voters(), isIt) {
				fewest--
			}
		}
		if fewest <= len(list.Voters())/2 {
			m.world.violatef("rule: %s grants on the word of a minority of %s", m.name, list)
		}
	}
}
