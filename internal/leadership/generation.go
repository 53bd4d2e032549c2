package leadership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// A generation ends when an operator restores or recovers the group. Nothing that was promised in it binds the
// next, which starts from floors that package recovery works out.

// Memory is all that a member knows that a recovery can use.
type Memory struct {
	Status Status `json:"status"`
	Log    Log    `json:"log"`
	// ClockMillis is the group's clock as this process has kept it, which needs no wall clock. It is tiny if it never knew it.
	ClockMillis int64 `json:"clock_ms"`
	WallMillis  int64 `json:"wall_ms"`
}

// Recall is answered in any standing.
func (n *Node) Recall(t Time) Memory {
	n.advance(t)
	return Memory{Status: n.Status(), Log: n.ownLog(), ClockMillis: n.clock.Millis(n.Now), WallMillis: n.WallMillis}
}

func (n *Node) ownLog() Log {
	if n.rejoin != nil {
		return n.rejoin.evidence[n.id]
	}
	return Log{Base: n.state, Entries: n.log.unapplied(), Ballot: n.ballot}
}

// Founding is the log that starts a group from a state, once every member has stored it.
func Founding(s State) Log {
	s.Index, s.IndexTerm = 1, foundingTerm
	return Log{Base: s, Ballot: Ballot{Term: foundingTerm}}
}

// compareFoundings tells apart rival foundings: of two new groups, or of one backup restored on several members.
func compareFoundings(a, b State) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Ceiling, b.Ceiling),
		cmp.Compare(a.IDs, b.IDs), cmp.Compare(a.Cluster, b.Cluster))
}

// Recover makes this member the only voter of a new generation. The others are learners, so each is fenced as soon
// as it can be reached, and then catches up and gets its vote back like any new member.
func (n *Node) Recover(t Time, s State, aboveTerm uint64) error {
	n.advance(t)
	if n.Status().Leader != "" || s.Generation <= n.state.Generation {
		return errors.New("the group has come back meanwhile: see `meridian status`")
	}
	if self, _ := s.Members.Find(n.id); self.Addr != n.self.Addr {
		return errors.New(n.self.Name + " has been removed from the group: ask one of " + s.Members.String())
	}
	s.Members = slices.Clone(s.Members)
	for i := range s.Members {
		s.Members[i].Learner = s.Members[i].ID() != n.id
	}
	s.Lists = withList(s.Lists, n.config.Peers.String())
	n.leaveGeneration(s.Cluster, s.Generation)
	n.clock.Follow(n.Now, s.ClockMillis) // Or a majority of one would believe its own wall clock.
	n.adopt(Founding(s), max(aboveTerm, foundingTerm)+1)
	return nil
}

// yieldIfClaimed ends a group of one whose member another cluster calls as its own: it was most likely founded on a
// wiped disk while the others were out of reach. The log is kept, and marked as lost, so that a restart serves nothing.
func (n *Node) yieldIfClaimed(m Message) {
	if len(n.state.Members) > 1 || m.To != n.id || m.Rebuff {
		return
	}
	if n.standing != Lost {
		n.leaveGeneration(n.state.Cluster, n.state.Generation)
	}
	n.rejoin.claimed = fmt.Sprintf("its directory is of cluster %d, but %s of cluster %d calls it as one of its members: "+
		"to join that, start with an empty directory; to keep this one, stop that and run `meridian recover`", n.state.Cluster, m.From.Addr, m.Cluster)
}

// leaveGeneration is a restart with a disk that is known to be old. From now on this member names the later
// generation in its messages, and so ends the earlier one in every member that it reaches.
func (n *Node) leaveGeneration(cluster, later uint64) {
	own := n.ownLog()
	for _, w := range []*pendingWrite{n.disk.flying, n.disk.next} {
		if w != nil {
			w.held, w.adopts = nil, false
		}
	}
	n.state = State{Cluster: cluster, Generation: later, Members: n.members()}
	n.raft, n.reign, n.election, n.peers = nil, nil, election{}, nil
	n.standing, n.incarnation = Lost, n.random.Uint64()|1
	n.startRejoin(own)
}
