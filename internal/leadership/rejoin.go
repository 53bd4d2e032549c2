package leadership

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Standing is how far a member's disk can be trusted. Only a Current member votes, acknowledges or witnesses.
type Standing string

const (
	Current Standing = "current"
	// Unproven has no mark, as after a reboot. Its disk is probably intact, but nothing here can show that.
	Unproven Standing = "unproven"
	// Lost has an empty disk, or one that the mark has exposed as old.
	Lost Standing = "lost"
)

// Standing compares the disk with the mark, if there is one.
func (l Log) Standing(mark uint64, marked bool) Standing {
	switch {
	case l.Empty() || l.Lost:
		return Lost
	case marked && mark != l.Stamp && mark != l.PreviousStamp:
		return Lost
	case !marked || !l.founded():
		return Unproven
	}
	return Current
}

// A new group forms in two steps. Every member stores the same log in foundingTerm, which promises nothing, and
// moves on once it has seen that all have. So a group that works has no member that was merely never filled.
const foundingTerm = 1

func (l Log) founded() bool { return l.Term > foundingTerm }

// rejoin looks for a log that holds all that this member may have promised. There are two sources: the leader's
// admission, and the evidence of every voter.
type rejoin struct {
	// evidence includes our own log. The others' were all made after this process started.
	evidence map[ID]Log
	// needed are the voters of the best log so far.
	needed Members
	// adopted is on its way to the disk.
	adopted *Log
	waiting string
	// foundAfter gives a group that lists this member, though --peers does not say so, time to speak up.
	foundAfter time.Duration
	// claimed says which other cluster has ended this member's group of one, if any has.
	claimed string
}

func (n *Node) startRejoin(own Log) {
	if n.standing == Lost && !own.Empty() && !n.ballot.Lost {
		own.Lost, n.ballot.Lost = true, true
		n.disk.gather()
	}
	own.Entries = slices.Clone(own.Entries)
	n.rejoin = &rejoin{evidence: map[ID]Log{n.id: own}, foundAfter: n.Now + upWithin}
	if len(n.config.Peers) == 1 && n.config.Networked {
		n.rejoin.foundAfter = n.Now + loneFoundingWait
	}
}

// loneFoundingWait outlasts a network that comes up slowly after a reboot. No wait outlasts every partition.
const loneFoundingWait = 5 * time.Second

func (n *Node) lacksEvidence(p *peer) bool {
	if n.rejoin == nil || n.rejoin.adopted != nil {
		return false
	}
	return !n.rejoin.evidence[p.ID()].founded()
}

func (n *Node) stepRejoin(p *peer, m Message) {
	if m.WantsLog {
		n.send(p, Message{Evidence: new(n.ownLog())})
	}
	if n.rejoin == nil || n.rejoin.adopted != nil {
		return
	}
	if m.Admission != nil {
		n.adopt(*m.Admission, m.Admission.Term)
	} else if m.Evidence != nil {
		n.rejoin.evidence[p.ID()] = *m.Evidence
	}
}

// barrier is the first index that the leader proposed after it heard of a member's restart.
type barrier struct{ incarnation, index uint64 }

// admit returns the leader's state once a barrier has been committed, which the restarted member cannot have
// helped with. That shows the leader to be current, covers every acknowledgement that the member has forgotten, and
// defeats any candidate that holds a forgotten vote: a majority now has an entry that such a candidate lacks.
func (n *Node) admit(p *peer) *Log {
	_, listed := n.state.Members.Find(p.ID())
	if !n.serving() || !listed || !n.up(p) || p.last.Standing == Current {
		return nil
	}
	b := n.reign.barriers[p.ID()]
	if b.incarnation != p.last.Incarnation {
		n.drainRaft()
		if n.serving() {
			n.reign.barriers[p.ID()] = barrier{p.last.Incarnation, n.log.lastIndex() + 1}
		}
		return nil
	}
	if n.state.Index < b.index {
		return nil
	}
	return &Log{Base: n.state, Ballot: Ballot{Term: n.reign.term, Commit: n.state.Index}}
}

// weighEvidence adopts the best log and highest term once every voter has shown its own. Each majority that this
// member was part of then has a member that remembers, provided that those that lost state are not a majority.
func (n *Node) weighEvidence() {
	r := n.rejoin
	if r.adopted != nil {
		return
	}
	best, term := r.evidence[n.id], r.evidence[n.id].Term
	for _, p := range n.peers {
		l := r.evidence[p.ID()]
		if term = max(term, l.Term); CompareLogs(l, best) > 0 {
			best = l
		}
	}
	groups := []Members{n.config.Peers}
	if !best.Empty() {
		groups = []Members{best.StateAt(best.Commit).Members.Voters(), best.Last().Members.Voters()}
	}
	r.needed = slices.Concat(groups...)
	for _, voters := range groups {
		if r.waiting = r.lacking(voters, best.Base, term); r.waiting != "" {
			return
		}
	}
	if !best.founded() {
		n.found(best)
	} else if _, listed := best.StateAt(best.Commit).Members.Find(n.id); listed {
		n.adopt(best, term) // One that is not listed is left to the leader, which knows if it has been added since.
	}
}

func (n *Node) found(best Log) {
	r := n.rejoin
	r.waiting = "a new group is forming"
	differs := func(m Member) bool { return compareFoundings(r.evidence[m.ID()].Base, best.Base) != 0 }
	switch {
	case n.Now < r.foundAfter || slices.ContainsFunc(n.peers, func(p *peer) bool { return n.up(p) && p.last.Cluster != 0 }):
	case best.Empty() && len(n.config.Peers) == 1 && n.config.SharedCluster != 0:
		r.waiting = fmt.Sprintf("its directory is empty, but it was in cluster %d with other members: list them in --peers, "+
			"or choose another --data to found a new cluster", n.config.SharedCluster)
	case best.Empty() && n.config.Peers[0] == n.self:
		n.adopt(Founding(State{
			Cluster: n.random.Uint64()>>1 | 1, Generation: 1, Members: n.config.Peers, Lists: []string{n.config.Peers.String()},
		}), foundingTerm)
	case best.Empty():
	case differs(n.self) || r.evidence[n.id].Lost:
		n.adopt(best, foundingTerm)
	case !slices.ContainsFunc(best.Base.Members, differs):
		n.adopt(best, foundingTerm+1)
	}
}

// lacking says what is missing from these voters' evidence, if anything.
func (r *rejoin) lacking(voters Members, best State, term uint64) string {
	var silent, lost []string
	for _, m := range voters {
		if l, ok := r.evidence[m.ID()]; !ok {
			silent = append(silent, m.Name)
		} else if l.Lost || l.Base.Cluster != best.Cluster || l.Base.Generation != best.Generation {
			lost = append(lost, m.Name)
		}
	}
	switch {
	case len(silent) > 0 && term <= foundingTerm:
		return fmt.Sprintf("its directory is empty or just restored, and it needs a leader or else every member: start %s", strings.Join(silent, ", "))
	case len(silent) > 0:
		return fmt.Sprintf("it cannot show that its disk is current without a leader or else every member: start %s, or if lost for good, run `meridian recover`",
			strings.Join(silent, ", "))
	case len(lost) >= majorityOf(len(voters)) && term > foundingTerm:
		return fmt.Sprintf("%s have empty or old disks, and are a majority: put the newest disks back, or run `meridian recover`", strings.Join(lost, ", "))
	}
	return ""
}

// adopt votes for this member itself, which is to abstain: it may have voted in that term already.
func (n *Node) adopt(l Log, term uint64) {
	if err := checkList(n.config.Peers.String(), l.Last()); err != nil {
		n.ready.Err = err
		return
	}
	n.ballot = Ballot{Term: term, Vote: n.id, Commit: l.Commit}
	n.rejoin.adopted, n.rejoin.waiting = &l, "it is saving the group's log"
	w := n.disk.gather()
	w.Base, w.Entries, w.adopts = &l.Base, l.Entries, true
}

func (n *Node) finishRejoin() {
	l := *n.rejoin.adopted
	l.Ballot = n.ballot
	if l.founded() {
		n.rejoin, n.standing = nil, Current
		n.startRaft(l)
	} else {
		n.rejoin.evidence[n.id], n.rejoin.adopted, n.standing = l, nil, Unproven
	}
	for _, p := range n.otherVoters() {
		n.greet(p)
	}
}
