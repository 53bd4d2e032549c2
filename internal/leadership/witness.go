package leadership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/oracle"
)

// Fence orders leaderships, across restores as well as elections.
// A restore raises Generation, and an election Term.
type Fence struct {
	Generation uint64 `json:"generation"`
	Term       uint64 `json:"term"`
}

// Compare returns -1, 0 or 1.
func (f Fence) Compare(g Fence) int {
	return cmp.Or(cmp.Compare(f.Generation, g.Generation), cmp.Compare(f.Term, g.Term))
}

// Before says whether f belongs to an earlier leader than g.
func (f Fence) Before(g Fence) bool { return f.Compare(g) < 0 }

func (f Fence) String() string { return fmt.Sprintf("%d.%d", f.Generation, f.Term) }

// Voters is a list of IDs, ended by a zero.
type Voters [MaxMembers]ID

// Len is the number of voters.
func (v *Voters) Len() int {
	if i := slices.Index(v[:], 0); i >= 0 {
		return i
	}
	return len(v)
}

// NeedsOnly says whether the leader and one follower are a majority.
func (v *Voters) NeedsOnly(leader, follower ID) bool {
	voters := v[:v.Len()]
	return len(voters) == 1 || majorityOf(len(voters)) == 2 && follower != leader && slices.Contains(voters, follower)
}

// Vouch is a member's answer to a door: the highest term that it knows, and from a leader a grant as well.
type Vouch struct {
	// From is zero if the member may not witness.
	From    ID
	Cluster uint64
	Fence   Fence

	Granted bool
	// Last is the last timestamp of the grant.
	Last oracle.Timestamp
	// Voters are those of whom a majority must witness the grant. A leader on its lease alone names only itself.
	Voters Voters
}

// Stance is all that is needed to answer doors. It never changes, so any thread may use it without waiting for the Node.
type Stance struct {
	vouch    Vouch
	oracle   *oracle.Oracle
	clock    oracle.Clock
	leaseEnd time.Duration
}

// Fence is the highest that the member knows.
func (s *Stance) Fence() Fence { return s.vouch.Fence }

// Leads says that the member has opened its term, though its lease may have lapsed.
func (s *Stance) Leads() bool { return s.oracle != nil }

// Vouch answers a door that asks for count timestamps, or for none and only the proof of who leads.
// Both the stance and now must have been read after the question arrived.
func (s *Stance) Vouch(now time.Duration, count uint32) Vouch {
	v := s.vouch
	v.Granted = s.oracle != nil && now < s.leaseEnd && count <= oracle.MaxCount
	if v.Granted && count > 0 {
		v.Last, v.Granted = s.oracle.Take(count, s.clock.Millis(now))
	}
	return v
}

func (n *Node) takeStance() *Stance {
	var s Stance
	if n.standing == Current && n.ready.Err == nil {
		s.vouch = Vouch{From: n.id, Cluster: n.state.Cluster, Fence: Fence{n.state.Generation, n.ballot.Term}}
	}
	if n.serving() && n.ready.Err == nil {
		s.oracle, s.clock, s.leaseEnd = n.reign.oracle, n.clock, n.leaseEnd()
		s.vouch.Voters[0] = n.id
		if !n.config.LeaseOnly {
			for i, p := range n.otherVoters() {
				s.vouch.Voters[i+1] = p.ID()
			}
		}
	}
	if n.stance == nil || *n.stance != s {
		n.stance = new(s)
	}
	return n.stance
}

// Tally counts the answers to one question, all of them given after the requests in it arrived. Whoever answered
// a client before then was elected by a majority, so some witness of any other majority would report that term.
type Tally struct {
	grant Vouch
	count int
	heard [2 * MaxMembers]testimony
}

type testimony struct {
	from    ID
	cluster uint64
	fence   Fence
}

// Reset starts a new question.
func (t *Tally) Reset() { t.grant.Granted, t.count = false, 0 }

// Add returns the grant once a majority of its voters has reported no term above it.
func (t *Tally) Add(v *Vouch) (*Vouch, bool) {
	if v.From == 0 || t.count == len(t.heard) {
		return nil, false
	}
	t.heard[t.count] = testimony{v.From, v.Cluster, v.Fence}
	t.count++
	if v.Granted && (!t.grant.Granted || v.Fence.Compare(t.grant.Fence) > 0) {
		t.grant = *v
	}
	if !t.grant.Granted {
		return nil, false
	}
	voters, witnesses := t.grant.Voters.Len(), 0
	for _, id := range t.grant.Voters[:voters] {
		if slices.ContainsFunc(t.heard[:t.count], func(w testimony) bool { return w.from == id && w.supports(&t.grant) }) {
			witnesses++
		}
	}
	return &t.grant, witnesses >= majorityOf(voters)
}

func (w testimony) supports(grant *Vouch) bool {
	return w.cluster == grant.Cluster && w.fence.Generation == grant.Fence.Generation && w.fence.Term <= grant.Fence.Term
}
