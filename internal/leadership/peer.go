package leadership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Message goes from member to member. It may be lost, late or doubled.
type Message struct {
	Header
	To ID `json:"to"`
	// ToAddr is for the shell, and does not travel.
	ToAddr string `json:"-"`
	// ToIncarnation and Echo repeat the last Header heard from the recipient, EchoAge ago. Together they
	// prove that this message was made after that one.
	ToIncarnation uint64        `json:"to_incarnation,omitempty"`
	Echo          time.Duration `json:"echo,omitempty"`
	EchoAge       time.Duration `json:"echo_age,omitempty"`

	Raft *pb.Message `json:"raft,omitempty"`
	// WantsLog asks for Evidence, the sender's log. Admission is the leader's, and enough on its own.
	WantsLog  bool `json:"wants_log,omitempty"`
	Evidence  *Log `json:"evidence,omitempty"`
	Admission *Log `json:"admission,omitempty"`
	// Rebuff answers a stranger, and is itself never answered. Refusal is why the recipient must stop.
	Rebuff  bool   `json:"rebuff,omitempty"`
	Refusal string `json:"refusal,omitempty"`
}

// Header is what a member says about itself in every message.
type Header struct {
	From        Member        `json:"from"`
	Incarnation uint64        `json:"incarnation"`
	Sent        time.Duration `json:"sent"`
	Cluster     uint64        `json:"cluster,omitempty"`
	Generation  uint64        `json:"generation,omitempty"`
	Term        uint64        `json:"term,omitempty"`
	Standing    Standing      `json:"standing"`
	Fitness     Fitness       `json:"fitness,omitempty"`
	WallMillis  int64         `json:"wall_ms"`
	// ClockMillis is the group's clock, from a leader that is serving.
	ClockMillis int64 `json:"clock_ms,omitempty"`
	// List is --peers, from a member that has no group yet.
	List string `json:"list,omitempty"`
}

const (
	greetEvery = 50 * time.Millisecond
	// A peer that has been silent for upWithin is shown as down, and not waited for.
	upWithin = 300 * time.Millisecond
	// maxPeers bounds the table, which also has members that this one has yet to hear of from the log.
	maxPeers = 4 * MaxMembers
)

type peer struct {
	Member
	metAt time.Duration
	// last is zero until the peer is heard, at heardAt. excused is how long this process has paused since.
	last             Header
	heardAt, excused time.Duration
	greetedAt        time.Duration
	roundTrip        time.Duration
	// confirmed is a moment after which the peer was Current and had no term above confirmedTerm.
	confirmed     time.Duration
	confirmedTerm uint64
	// wallMillis was read after wallAfter. A late message may carry a clock that has since been put right.
	wallMillis int64
	wallAfter  time.Duration
	// closedUntil keeps a message that the closing of its connection overtook from reviving a dead leader.
	closedUntil time.Duration
	// quarrel is why whoever answers at this address is not our peer.
	quarrel error
}

func (n *Node) silence(p *peer) time.Duration {
	if p == nil || p.last.Incarnation == 0 {
		return 1 << 62
	}
	return n.Now - p.heardAt - p.excused
}

func (n *Node) up(p *peer) bool { return n.silence(p) < upWithin }

// members are the group as far as this member knows.
func (n *Node) members() Members {
	if n.state.Cluster == 0 {
		return n.config.Peers
	}
	return n.state.Members
}

func (n *Node) peer(id ID) *peer {
	for _, p := range n.peers {
		if p.ID() == id {
			return p
		}
	}
	return nil
}

func (n *Node) meet(m Member) *peer {
	p := n.peer(m.ID())
	if p == nil {
		p = new(peer)
		n.peers = append(n.peers[max(len(n.peers)+1-maxPeers, 0):], p)
	}
	if p.Addr != m.Addr {
		*p = peer{Member: m, metAt: n.Now, greetedAt: n.Now - greetEvery}
	}
	return p
}

// otherVoters have all been met.
func (n *Node) otherVoters() []*peer {
	var voters []*peer
	for _, m := range n.members() {
		if !m.Learner && m.Name != n.self.Name {
			voters = append(voters, n.meet(m))
		}
	}
	return voters
}

func (n *Node) greetPeers() {
	wanted := n.members()
	if n.rejoin != nil {
		wanted = slices.Concat(wanted, n.rejoin.needed)
	}
	for _, m := range wanted {
		if m.Name != n.self.Name {
			n.meet(m)
		}
	}
	for _, p := range n.peers {
		if _, listed := wanted.Find(p.ID()); (listed || n.up(p)) && n.Now-p.greetedAt >= greetEvery {
			n.greet(p)
		}
	}
}

func (n *Node) greet(p *peer) {
	p.greetedAt = n.Now
	n.send(p, Message{WantsLog: n.lacksEvidence(p), Admission: n.admit(p)})
}

func (n *Node) send(p *peer, m Message) {
	m.Header = Header{
		From: n.self, Incarnation: n.incarnation, Sent: n.Now, WallMillis: n.WallMillis,
		Cluster: n.state.Cluster, Generation: n.state.Generation, Term: n.ballot.Term,
		Standing: n.standing, Fitness: n.fitness(),
	}
	if n.state.Cluster == 0 {
		m.List = n.config.Peers.String()
	}
	if n.serving() {
		m.ClockMillis = n.clock.Millis(n.Now)
	}
	m.To, m.ToAddr = p.ID(), p.Addr
	m.ToIncarnation, m.Echo, m.EchoAge = p.last.Incarnation, p.last.Sent, n.Now-p.heardAt
	n.ready.Messages = append(n.ready.Messages, m)
}

// Step takes a message from another member.
func (n *Node) Step(t Time, m Message) {
	n.advance(t)
	answersUs := m.ToIncarnation == n.incarnation
	if answersUs && m.Refusal != "" {
		n.hearRefusal(m.Refusal)
	}
	if !n.acquainted(m) || m.Rebuff {
		return
	}
	p := n.meet(m.From)
	if n.Now < p.closedUntil {
		return
	}
	n.hear(p, m.Header)
	if answersUs {
		p.roundTrip += (max(n.Now-m.Echo-m.EchoAge, 0) - p.roundTrip) / 8
		p.wallMillis, p.wallAfter = m.WallMillis, m.Echo
		if m.Standing == Current {
			p.confirmed, p.confirmedTerm = m.Echo, m.Term
		}
		if m.ClockMillis != 0 && m.Term >= n.ballot.Term && n.reign == nil {
			n.clock.Follow(n.Now, m.ClockMillis)
		}
		n.stepRejoin(p, m)
		if m.Raft != nil && n.raft != nil {
			n.stepElection(p, m.Raft)
		}
	}
	n.settle()
}

// hearRefusal gives up only when refusals outlast a lease: a deposed leader may not know that we have been added.
func (n *Node) hearRefusal(why string) {
	if n.Now-n.lastRefused > upWithin {
		n.firstRefused = n.Now
	}
	if n.lastRefused = n.Now; n.Now-n.firstRefused > 2*witnessedLease {
		n.ready.Err = errors.New(why)
	}
}

func (n *Node) hear(p *peer, h Header) {
	before := p.last
	p.last, p.heardAt, p.excused, p.quarrel = h, n.Now, 0, nil
	if before.Incarnation == h.Incarnation && before.Standing == h.Standing {
		return
	}
	if n.rejoin != nil {
		delete(n.rejoin.evidence, p.ID())
	}
	if before.Incarnation == h.Incarnation {
		return
	}
	for _, w := range []*pendingWrite{n.disk.flying, n.disk.next} {
		if w != nil { // These answer what the peer's predecessor asked.
			w.held = slices.DeleteFunc(w.held, func(m *pb.Message) bool { return ID(m.GetTo()) == p.ID() })
		}
	}
	n.greet(p)
}

// knowsMembers is false on a leader whose slow disk has kept it from applying a change that others have.
func (n *Node) knowsMembers() bool { return n.leased() && n.reign.changeAt <= n.state.Index }

// acquainted turns away a sender that is not of this group, and finds out if we are the stranger.
func (n *Node) acquainted(m Message) bool {
	known, listed := n.members().Find(m.From.ID())
	var quarrel, refusal error
	switch both := m.Cluster != 0 && n.state.Cluster != 0; {
	case both && m.Cluster != n.state.Cluster:
		quarrel = fmt.Errorf("data directory belongs to cluster %d, but %s is of cluster %d: check --peers, or start with an empty directory",
			n.state.Cluster, m.From.Addr, m.Cluster)
		n.yieldIfClaimed(m)
	case both && m.Generation > n.state.Generation:
		n.leaveGeneration(m.Cluster, m.Generation)
		return false
	case both && m.Generation < n.state.Generation:
	case m.List != "" && n.state.Cluster == 0 && m.List != n.config.Peers.String():
		quarrel = fmt.Errorf("peer lists disagree: this member has %s, but %s has %s: give every member the same --peers",
			n.config.Peers, m.From.Name, m.List)
	case m.List != "" && n.knowsMembers() && checkList(m.List, n.state) != nil:
		refusal = checkList(m.List, n.state)
	case !listed && n.knowsMembers() && m.Term <= n.ballot.Term:
		refusal = fmt.Errorf("%s is not a member of %s: if it was removed, stop it; to add it, use `meridian member add`", m.From.Name, n.state.Members)
	case m.To != n.id || m.From.Name == n.self.Name || listed && known.Addr != m.From.Addr:
	default:
		return true
	}
	if !m.Rebuff {
		reply := Message{Rebuff: true}
		if refusal != nil {
			reply.Refusal = refusal.Error()
		}
		n.send(&peer{Member: m.From, last: m.Header}, reply)
	}
	quarrels := 0
	for _, p := range n.otherVoters() {
		if p.Addr == m.From.Addr && quarrel != nil {
			p.quarrel = quarrel
		}
		if p.quarrel != nil {
			if quarrels++; quarrels >= majorityOf(len(n.members().Voters())) {
				n.ready.Err = p.quarrel
			}
		}
	}
	return false
}
