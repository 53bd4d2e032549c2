package quorum

import "time"

// Tally counts the replies to one poll. The poll must have left after all the requests in its
// batch arrived. Any leader that answered a client before then had been elected by a majority, so
// at least one member of every other majority would report that leader's term.
type Tally struct {
	grant PollReply
	count int
	heard [2 * MaxMembers]reportedFence
}

// reportedFence is what one reply says about the latest term.
type reportedFence struct {
	from    ID
	cluster uint64
	fence   Fence
	// leaderReached is a reading that the clock of that fence's leader had reached when the check
	// began, or zero.
	leaderReached time.Duration
	clockMillis   int64
}

// Reset forgets the replies, to count those to another poll.
func (t *Tally) Reset() {
	t.grant.Granted = false
	t.count = 0
}

// Add counts a reply, which has come when the check is so old. It returns the grant and true once a
// majority of the grant's voters has reported no term above the grant's, and nothing from its
// leader's future. Of two grants, the one with the later fence is kept.
func (t *Tally) Add(v *PollReply, age time.Duration) (*PollReply, bool) {
	if v.From == 0 || t.count == len(t.heard) {
		return nil, false
	}
	t.heard[t.count] = reportedFence{
		v.From, v.Cluster, v.Fence, leaderReached(v, age), v.ClockMillis,
	}
	t.count++
	if v.Granted && (!t.grant.Granted || v.Fence.Compare(t.grant.Fence) > 0) {
		t.grant = *v
	}
	if !t.grant.Granted {
		return nil, false
	}
	voters := t.grant.Voters.Len()
	supporters := 0
	for _, id := range t.grant.Voters[:voters] {
		for i := range t.count {
			w := &t.heard[i]
			if w.from == id && w.supports(&t.grant) && !w.showsRollback(&t.grant, age) {
				supporters++
				break
			}
		}
	}
	return &t.grant, supporters >= majorityOf(voters)
}

// supports accepts an earlier term too: a member that has yet to hear of the leader has not voted
// for a successor either.
func (w *reportedFence) supports(grant *PollReply) bool {
	return w.cluster == grant.Cluster && w.fence.Generation == grant.Fence.Generation &&
		w.fence.Term <= grant.Fence.Term
}
