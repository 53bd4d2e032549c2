package leadership

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Members change one at a time. Majorities before and after a change then always meet, so witnesses
// need only the one list that the leader has applied.

// familiarAfter outlasts the 30 s after which the etcd client inside client-go asks who the members are.
const familiarAfter = 35 * time.Second

// familiar holds for a founder, and for any other member once this process has known it for long enough.
func (n *Node) familiar(m Member) bool {
	since := n.startedAt
	if p := n.peer(m.ID()); p != nil {
		since = p.metAt
	}
	lists := n.state.Lists
	return n.Now-since >= familiarAfter ||
		len(lists) > 0 && len(lists) <= keptLists && strings.Contains(","+lists[0]+",", ","+Members{m}.String()+",")
}

// AddMember adds a learner, which becomes a voter by itself once it has started and caught up.
func (n *Node) AddMember(t Time, ticket uint64, name, addr string) error {
	n.advance(t)
	defer n.settle()
	members, err := n.state.Members.with(Member{Name: name, Addr: addr, Learner: true})
	if err != nil {
		return err
	}
	if old, used := n.state.formerAddr(name); used && old != addr {
		return fmt.Errorf("there has been a member %s at %s, which may still run and pass for this one: choose another name", name, old)
	}
	return n.changeMembers(pb.ConfChangeAddLearnerNode, IDOf(name), Command{Ticket: ticket, Members: members})
}

func (s State) formerAddr(name string) (string, bool) {
	for _, list := range s.Lists {
		members, _ := ParseMembers(list)
		if m, listed := members.Find(IDOf(name)); listed {
			return m.Addr, true
		}
	}
	return "", false
}

// RemoveMember refuses to leave a group whose majority is not up.
func (n *Node) RemoveMember(t Time, ticket uint64, name string) error {
	n.advance(t)
	defer n.settle()
	if !n.serving() {
		return ErrNotLeader
	}
	if _, listed := n.state.Members.Find(IDOf(name)); !listed {
		return fmt.Errorf("%s is not a member: the group is %s", name, n.state.Members)
	}
	if name == n.self.Name {
		return fmt.Errorf("%s leads: hand leadership over first", name)
	}
	members := slices.DeleteFunc(slices.Clone(n.state.Members), func(m Member) bool { return m.Name == name })
	staying := slices.DeleteFunc(n.heirs(), func(p *peer) bool { return p.Name == name })
	if voters := len(members.Voters()); 1+len(staying) < majorityOf(voters) {
		return fmt.Errorf("without %s, only %d of %d voters would be up: revive or remove the others first", name, 1+len(staying), voters)
	}
	return n.changeMembers(pb.ConfChangeRemoveNode, IDOf(name), Command{Ticket: ticket, Members: members})
}

func (n *Node) promoteLearner() {
	for i, m := range n.state.Members {
		if p := n.peer(m.ID()); m.Learner && n.up(p) && p.last.Standing == Current && n.matched(m.ID()) >= n.state.Index {
			members := slices.Clone(n.state.Members)
			members[i].Learner = false
			_ = n.changeMembers(pb.ConfChangeAddNode, m.ID(), Command{Members: members}) // Or at the next beat.
		}
	}
}

func (n *Node) changeMembers(kind pb.ConfChangeType, id ID, c Command) error {
	if !n.serving() {
		return ErrNotLeader
	}
	if n.reign.changeAt > n.state.Index ||
		n.raft.ProposeConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(id)), Context: encode(c)}) != nil {
		return ErrBusy
	}
	reign := n.reign
	n.drainRaft()
	reign.changeAt = n.log.lastIndex()
	return nil
}
