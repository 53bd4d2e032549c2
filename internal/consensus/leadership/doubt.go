package leadership

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/meridian/internal/consensus/lease"
)

// Two majorities are of use because they share a voter, which remembers the first when it joins the
// second. A voter that is put back with its memory does not. One rule keeps it out of the second:
//
//	A member counts a peer's word only if it has itself learnt all that the group had decided when
//	their contact began (contact.go). Until then, the peer is in doubt.
//
// The words are votes, acknowledgements of entries, promises and final bounds. Whatever the peer
// has forgotten is older than the contact, so the member knows it in the peer's place. A member
// that was put back itself finds all its contacts broken, and so counts nobody.
//
// A frontend has no contacts, and counts the poll replies that tell the right time
// (quorum/putback.go). So a member takes the time only from a leader that counts it, or that it
// counts itself.
//
// A member learns what has been decided in one of three ways:
//
//  1. As the leader, once the others show that they know of nothing later (learnFromVoters).
//  2. As a follower, once it has caught up with a leader that has learnt it (learnFromLeader).
//  3. By an election that makes up for anything forgotten: every voter votes in it, or its term is
//     a floor from the time (canvass.go). That is the last resort, since commits may be lost.
//
// spec/putback.pml checks the rule, and journal/doubt.md has the designs that failed.

// knowledge is how far a member has learnt what the group has decided.
type knowledge struct {
	// The member has every term, entry, ballot and bound from before asOf, or a floor above them.
	asOf time.Duration
	// flooredAt is when it last entered a term that is a floor, from the time floorMillis.
	flooredAt   time.Duration
	floorMillis int64
}

// lesson is the knowledge of a leader, and the last index of its log when it had that.
type lesson struct {
	asOf  time.Duration
	index uint64
}

// hasContactSince says whether the present contact with a peer had begun by a moment.
func (cs *contacts) hasContactSince(p *peer, moment time.Duration) bool {
	return cs.isInContact(p) && p.contact.since <= moment
}

func (cs *contacts) isInDoubt(p *peer) bool { return !cs.hasContactSince(p, cs.knows.asOf) }

// countsFollower is for a leader, whose election may have made up for a doubt.
func (n *Node) countsFollower(p *peer) bool {
	return n.contacts.hasContactSince(p, max(n.knows.asOf, n.leading.makesUpTo))
}

// stepWord passes a peer's Raft message on, as far as it counts.
func (n *Node) stepWord(p *peer, m *pb.Message, isOfContact bool) {
	isAck := n.leading != nil && m.GetType() == pb.MsgAppResp && !m.GetReject()
	if isAck && !(isOfContact && n.countsFollower(p) && n.log.hasEntryOf(m)) {
		// It must commit nothing. Raft needs it to send more, and asks again at each heartbeat.
		m = proto.CloneOf(m)
		m.Index = new(min(m.GetIndex(), n.hardState.Commit))
	}
	if isOfContact || !grantsVote(m) {
		n.stepElection(p, m)
	}
}

// withEntrysTerm makes an acknowledgement name its entry. Raft acknowledges all that a member has
// committed without comparing it, but a leader that has taken floors may have other entries there.
func (l memoryLog) withEntrysTerm(ack *pb.Message) *pb.Message {
	if term, err := l.Term(ack.GetIndex()); err == nil && !ack.GetReject() {
		ack.LogTerm = &term
	}
	return ack
}

// hasEntryOf believes an acknowledgement that names no term, like those of release 0.1.1.
func (l memoryLog) hasEntryOf(ack *pb.Message) bool {
	term, _ := l.Term(ack.GetIndex())
	return ack.GetLogTerm() == 0 || ack.GetLogTerm() == term
}

// dropDoubtedWords makes the lease forget what was counted earlier, and may have been lost since.
func (n *Node) dropDoubtedWords() {
	for _, p := range n.peers.all {
		if n.contacts.isInDoubt(p) {
			n.lease.Forget(lease.VoterID(p.last.Voter))
		}
	}
}

// noteAgreement records a message whose sender knows of nothing that this leader does not.
func (n *Node) noteAgreement(p *peer, m Message) {
	if !n.serving() || !n.peers.admitted(p) || p.dispute.aheadMillis != 0 {
		return
	}
	if m.Term == n.leading.term && m.LastIndex <= n.log.lastIndex() && n.lease.Covers(m.Lease) {
		p.agreedAt = max(p.agreedAt, m.Echo)
	}
}

// learnFromVoters takes the latest moment since which enough voters have agreed with the leader.
// Any majority that had decided something by then includes one of them that remembers it.
func (n *Node) learnFromVoters() {
	members := n.confirmingMembers().Voters()
	all := n.Now
	counted := []time.Duration{n.Now}
	for _, m := range members {
		if m.Name == n.self.Name {
			continue
		}
		p := n.peers.meet(m)
		all = min(all, p.agreedAt)
		if !n.contacts.isInDoubt(p) {
			counted = append(counted, p.agreedAt)
		}
	}
	slices.Sort(counted)
	agreedBy := func(voters int) time.Duration {
		if voters > len(counted) {
			return 0
		}
		return counted[len(counted)-voters]
	}
	// If two voters are left out, one may hold a word that the other has forgotten, and may yet
	// complete a majority with it. It drops that word once their contact has ended.
	majority := majorityOf(len(members))
	asOf := max(agreedBy(max(len(members)-1, majority)), agreedBy(majority)-youngestSnapshot)
	if !n.changingMembers() {
		asOf = max(asOf, all)
	}
	n.knows.asOf = max(n.knows.asOf, asOf, n.leading.makesUpTo)
}

// tendDoubts ends a leader's doubts, or its term if it cannot do without the voters in doubt.
func (n *Node) tendDoubts() {
	r := n.leading
	if r == nil {
		return
	}
	if r.serves {
		n.learnFromVoters()
	}
	// A forgotten acknowledgement may still commit any entry that the leader had. So it passes its
	// knowledge on only once those entries are applied, which is what followers catch up with.
	if r.serves && n.state.Index >= r.nextLesson.index {
		r.teaches = r.nextLesson.asOf
		r.nextLesson = lesson{n.knows.asOf, n.log.lastIndex()}
	}
	following := slices.DeleteFunc(n.peers.otherVoters(), func(p *peer) bool {
		if p.last.IsCut && n.Now-p.confirmed > maxGap {
			return true // It is heard, but does not hear.
		}
		if n.changingMembers() && p.diskHasFailed() {
			return true // It can neither commit the change, nor end a doubt while that is pending.
		}
		return !n.peers.up(p) || !n.contacts.isInContact(p) || !n.peers.admitted(p) ||
			p.confirmedTerm != r.term
	})
	if n.peers.isMajorityWith(following, n.countsFollower) {
		n.election.needsDoubtedSince = 0
	} else {
		n.floorAsLastResort(following)
	}
}

// teach fills in the parts of a leader's message that belong to this file.
func (n *Node) teach(p *peer, m *Message) {
	if !n.serving() || n.contacts.isInDoubt(p) || p.contact.incarnation != p.last.Incarnation {
		return
	}
	if m.Raft.GetType() == pb.MsgApp || m.Piece != nil {
		return // These may be what fills a slow link, and a heartbeat soon follows.
	}
	m.Counts = true
	if n.leading.teaches != 0 {
		m.KnowledgeAge = max(n.Now-n.leading.teaches, 1)
	}
}

// learnFromLeader takes a message of the present contact, from a leader whose clock is not behind.
// It returns whether this member may take that leader's time.
func (n *Node) learnFromLeader(p *peer, m Message) bool {
	if m.LeaderMillis == 0 {
		n.knows.asOf = n.Now // Release 0.1.1 teaches nothing, and nothing is promised beside it.
		return true
	}
	// A holder that was put back has forgotten its own grants, so it must first lose the lease.
	hasCaughtUp := n.raft != nil && n.hardState.Term == m.Term &&
		n.lease.Covers(m.Lease) && n.lease.Tenure() == nil
	if !m.Counts || m.Echo < p.contact.since || !hasCaughtUp {
		return !n.contacts.isInDoubt(p)
	}
	term, _ := n.log.Term(m.Applied.Index)
	hasEntries := term == m.Applied.Term || n.state.Index > m.Applied.Index
	if m.KnowledgeAge != 0 && hasEntries {
		// The age is doubled, since it was measured by a clock that may be slower than ours.
		n.knows.asOf = max(n.knows.asOf, m.Echo-2*max(m.KnowledgeAge-m.EchoAge, 0))
	}
	return true
}
