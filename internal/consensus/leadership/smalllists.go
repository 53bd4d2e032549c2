package leadership

import (
	"fmt"
	"slices"
)

// A regrouping asks the voters of the best log, and is safe if one of them knows of all that has
// followed. A short list cannot count on that. A copy of an only voter's disk looks just like that
// voter after a reboot. And the group may have grown since, until it tolerates as many old disks as
// the list has voters. Nothing that the group writes can warn them, since the writes are what is
// undone. So there are two rules:
//
//   - Fewer than three voters regroup only if one of them has a verified disk. Every majority of
//     one or two voters is all of them, so that disk has every commit. Failing that, two voters may
//     regroup together with a third member, such as one that has lost its vote for the time being.
//     Otherwise they wait for a recovery, which fences off any rival.
//   - The fifth vote, from which on two disks may be old, is given only once the other four members
//     have stored the present list.
//
// So a regrouping on any earlier list has either a verified voter, or three members of which one
// knows better, unless that one has been removed (outgrownBy).
// journal/small-groups.md has what this costs, and spec/group.pml checks it.

// verifiedAs is the voter ID of which this process's log is the last state, or zero. It outlasts a
// resignation, which every regrouping begins with, but not the process.
func (n *Node) verifiedAs() ID {
	if n.rejoin != nil {
		return n.rejoin.verifiedAs
	}
	return n.hardState.Voter
}

// lacksVerifiedVoter says whether the best log has fewer than three voters, none of which has shown
// a verified disk. A group that has yet to get past its founding log has committed nothing.
func (n *Node) lacksVerifiedVoter(best *evidence) bool {
	committed := best.committed.Members.Voters()
	last := best.last.Members.Voters()
	if len(committed.union(last)) >= 3 || best.last.IndexTerm <= foundingTerm {
		return false
	}
	return !slices.ContainsFunc(committed, func(m Member) bool {
		return slices.Contains(last, m) && n.hasShownVerifiedDisk(m)
	})
}

func (n *Node) hasShownVerifiedDisk(voter Member) bool {
	e := n.rejoin.evidence[voter.ID()]
	switch {
	case voter.Name == n.self.Name:
		return voter.Voter != 0 && n.verifiedAs() == voter.Voter
	case e == nil || e.VerifiedAs == nil:
		return false
	}
	return voter.Voter != 0 && *e.VerifiedAs == voter.Voter
}

// hasThirdMember says whether a log has two voters, and a third member that is meant to vote.
func (e *evidence) hasThirdMember() bool {
	intended := e.committed.Members.Intended().union(e.last.Members.Intended())
	return e.fewestVoters() == 2 && len(intended) >= 3
}

// smallListSuffices applies the first rule, once every member that neededWith names has answered.
func (n *Node) smallListSuffices(best *evidence) bool {
	if !n.lacksVerifiedVoter(best) || best.hasThirdMember() {
		return true
	}
	had := "one voter"
	if best.fewestVoters() > 1 {
		had = "two voters"
	}
	n.rejoin.waitForRecovery(fmt.Sprintf("the group stopped while it had %s, and after a reboot "+
		"nobody can show that such a disk is neither old nor a copy: make sure that no other "+
		"machine runs this cluster's members, and run `meridian recover`", had))
	return false
}

// delayingFifthVote lists the members that a fifth vote must wait for, on a leader that has one to
// give.
func (n *Node) delayingFifthVote() (lagging Members) {
	intended := n.state.Members.Intended()
	if n.leading == nil || len(intended) != 4 || len(n.state.Members) == 4 {
		return nil
	}
	listedBy := max(n.leading.inherited, n.leading.changeAt)
	for _, m := range n.state.Members {
		if _, isIntended := intended.Find(m.ID()); isIntended && n.matched(m.Voter) < listedBy {
			lagging = append(lagging, m)
		}
	}
	return lagging
}
