package leadership

import "time"

// peerTable is what this member has heard of the others, and how they stand in the list of members.
// It has at most maxPeers entries, one for each name. It reads the time and the applied state, and
// knows nothing of Raft, the lease or the disk.
type peerTable struct {
	*Time
	state *State
	// These are this member's own, as in Node, and never change.
	config Config
	self   Member
	id     ID
	list   string

	all []*peer
	// founding is this member's own.
	founding foundingMemo
}

// silence is how long this process has been listening without hearing the peer.
func (t *peerTable) silence(p *peer) time.Duration {
	if p == nil || p.last.Incarnation == 0 {
		return 1 << 62
	}
	return t.Now - p.heardAt - p.excused
}

func (t *peerTable) up(p *peer) bool { return t.silence(p) < upWithin }

// members are the group as far as this member knows.
func (t *peerTable) members() Members {
	if t.state.Cluster == 0 {
		return t.config.Peers
	}
	return t.state.Members
}

func (t *peerTable) find(id ID) *peer {
	for _, p := range t.all {
		if p.ID() == id {
			return p
		}
	}
	return nil
}

// withVoterID finds the verified process that holds a Raft ID, or returns nil.
func (t *peerTable) withVoterID(voter ID) *peer {
	for _, p := range t.all {
		if p.last.DiskState == Verified && p.last.Voter == voter {
			return p
		}
	}
	return nil
}

// admitted says whether the process at a member's address holds the voter ID that the log lists.
func (t *peerTable) admitted(p *peer) bool {
	m, _ := t.state.Members.Find(p.ID())
	return p.last.DiskState == Verified && p.last.Voter == m.Voter
}

// meet returns a member's entry in the table of peers, which it adds if there is none.
func (t *peerTable) meet(m Member) *peer {
	p := t.find(m.ID())
	if p == nil {
		p = new(peer)
		t.all = append(t.all[max(len(t.all)+1-maxPeers, 0):], p)
	}
	if p.Addr != m.Addr {
		*p = peer{Member: m, metAt: t.Now, pingedAt: t.Now - pingEvery}
	}
	return p
}

// otherVoters returns the peers of all voters but this member, whether they have been heard or not.
func (t *peerTable) otherVoters() []*peer {
	var voters []*peer
	for _, m := range t.members() {
		if !m.Learner && m.Name != t.self.Name {
			voters = append(voters, t.meet(m))
		}
	}
	return voters
}

func (t *peerTable) majority() int {
	voters := 0
	for i := range t.state.Members {
		if !t.state.Members[i].Learner {
			voters++
		}
	}
	return majorityOf(voters)
}

// isMajorityWith says whether this member and the voters that pass a test are a majority.
func (t *peerTable) isMajorityWith(voters []*peer, passes func(*peer) bool) bool {
	count := 1
	for _, p := range voters {
		if passes(p) {
			count++
		}
	}
	return count >= t.majority()
}
