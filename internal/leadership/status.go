package leadership

import (
	"cmp"
	"slices"

	"github.com/ledgerline/meridian/internal/oracle"
)

// Status is one member's view of its group.
type Status struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	// Leader is empty if there is none, if it is suspected, or if it is this member and has no lease.
	Leader     string   `json:"leader"`
	LeaderAddr string   `json:"leader_addr"`
	Cluster    uint64   `json:"cluster,string"`
	Generation uint64   `json:"generation"`
	Term       uint64   `json:"term"`
	Standing   Standing `json:"standing"`
	// Waiting says why a member that is not Current takes no part, and what would help.
	Waiting string `json:"waiting,omitempty"`
	// Sick says that the member will not lead. Unless it is Stopping, its disk is the reason.
	Sick      bool             `json:"sick"`
	Stopping  bool             `json:"stopping,omitempty"`
	LeaseOnly bool             `json:"lease_only"`
	Applied   uint64           `json:"applied"`
	Ceiling   oracle.Timestamp `json:"ceiling,string"`
	Members   []MemberStatus   `json:"members"`
}

// MemberStatus is what was last heard from a member.
type MemberStatus struct {
	ID       ID       `json:"id"`
	Name     string   `json:"name"`
	Addr     string   `json:"addr"`
	Learner  bool     `json:"learner"`
	Up       bool     `json:"up"`
	Standing Standing `json:"standing"`
	Sick     bool     `json:"sick"`
	// Familiar says that it has been a member for long enough for every client to have heard of it.
	Familiar bool `json:"familiar"`
	// SkewMillis is how far its wall clock is ahead of this member's.
	SkewMillis      int64   `json:"skew_ms"`
	RoundTripMillis float64 `json:"round_trip_ms"`
}

// Peers is the list of members.
func (s Status) Peers() (peers Members) {
	for _, m := range s.Members {
		peers = append(peers, Member{Name: m.Name, Addr: m.Addr, Learner: m.Learner})
	}
	return peers
}

// Member looks a member up by name.
func (s Status) Member(name string) (MemberStatus, bool) {
	if i := slices.IndexFunc(s.Members, func(m MemberStatus) bool { return m.Name == name }); i >= 0 {
		return s.Members[i], true
	}
	return MemberStatus{}, false
}

// Status describes the group.
func (n *Node) Status() Status {
	s := Status{
		Name: n.self.Name, Addr: n.self.Addr, Cluster: n.state.Cluster, Generation: n.state.Generation, Term: n.ballot.Term,
		Standing: n.standing, Sick: n.fitness() == Sick, Stopping: n.retiring,
		LeaseOnly: n.state.LeaseOnly, Applied: n.state.Index, Ceiling: n.state.Ceiling,
	}
	if n.rejoin != nil {
		s.Waiting = cmp.Or(n.rejoin.claimed, n.rejoin.waiting)
	}
	if n.leased() && n.fitToLead() {
		s.Leader, s.LeaderAddr = n.self.Name, n.self.Addr
	} else if p := n.peer(n.election.leader); p != nil && !n.election.suspecting && p.last.ClockMillis != 0 {
		s.Leader, s.LeaderAddr = p.Name, p.Addr
	}
	for _, m := range n.members() {
		ms := MemberStatus{ID: m.ID(), Name: m.Name, Addr: m.Addr, Learner: m.Learner, Familiar: n.familiar(m)}
		if p := n.peer(m.ID()); m.Name == n.self.Name {
			ms.Up, ms.Standing, ms.Sick = true, n.standing, s.Sick
		} else if n.up(p) {
			ms.Up, ms.Standing, ms.Sick = true, p.last.Standing, p.last.Fitness == Sick
			ms.SkewMillis = p.last.WallMillis + (n.Now - p.heardAt).Milliseconds() - n.WallMillis
			ms.RoundTripMillis = p.roundTrip.Seconds() * 1000
		} else if p != nil && p.quarrel != nil && n.rejoin != nil {
			s.Waiting = p.quarrel.Error()
		}
		s.Members = append(s.Members, ms)
	}
	return s
}
