package leadership

import (
	"fmt"
	"slices"
	"strings"
)

// The log says who the members are, so --peers is needed only to find the others at first. But a
// --peers that the group has never had means that the operator has mixed up two clusters or two
// directories, and a regrouping relies on it (neededWith). So such a member stops, and says why.

// checkList fails unless a --peers, given as text, is one that the group has had.
func checkList(list string, state State) error {
	if state.knowsList(list) {
		return nil
	}
	return errListsDisagree(list, state)
}

// knowsList accepts a --peers that the group has had, and also the one that it will have once the
// member that is being replaced has gone.
func (s State) knowsList(list string) bool {
	return slices.Contains(s.rememberedLists(), list) ||
		slices.Contains(s.listsAfterReplacement(), list)
}

func (s State) listsAfterReplacement() (lists []string) {
	for i := range s.Members {
		without := slices.Delete(slices.Clone(s.Members), i, i+1)
		if len(without) >= 3 {
			lists = append(lists, without.String())
		}
	}
	return lists
}

// checkAddrs refuses a --peers that no later change of members can explain, since a name keeps its
// address for good. Any other list may come from changes that this member has yet to hear of.
func checkAddrs(peers Members, state State) error {
	for _, m := range peers {
		addr, known := state.formerAddr(m.Name)
		if known && addr != m.Addr {
			return fmt.Errorf("%w; if most members have new addresses for good, "+
				"begin with `meridian backup --data`, as docs/recovery.md says",
				errListsDisagree(peers.String(), state))
		}
	}
	return nil
}

func errListsDisagree(list string, state State) error {
	return fmt.Errorf("peer lists disagree: --peers is %s, but cluster %d is %s: "+
		"correct --peers and --data, or use `meridian member add`",
		list, state.Cluster, state.Members)
}

// checkPeersFlag stops a member that has caught up with a leader, and still finds no trace of its
// --peers in the log. It waits for two mandates first, because that leader may have been deposed,
// and so not know of the latest changes of members. A list that has passed is not checked again.
func (n *Node) checkPeersFlag() {
	caughtUp := n.raft != nil && n.state.IndexTerm == n.hardState.Term &&
		(n.leads() || n.leaderPeer() != nil)
	n.isListAccepted = n.isListAccepted || (caughtUp && n.state.knowsList(n.list))
	if !caughtUp || n.isListAccepted {
		n.listUnknownSince = 0
		return
	}
	if n.listUnknownSince == 0 {
		n.listUnknownSince = n.Now
	}
	if n.Now-n.listUnknownSince > 2*mandateLength && n.state.Index >= n.peers.highestApplied() {
		n.ready.Err = errListsDisagree(n.list, n.state)
	}
}

// highestApplied is the highest index that a member within reach has applied.
func (t *peerTable) highestApplied() (index uint64) {
	for _, p := range t.all {
		if t.up(p) {
			index = max(index, p.last.Applied.Index)
		}
	}
	return index
}

// outgrownBy lists the members whose --peers is not known to be long enough for so many voters.
//
// Suppose that a majority of some earlier list is a minority of those voters, and that its disks
// are put back to that time. The list's other members normally know better (smalllists.go). But one
// that has been removed may never have heard of that, or of the growth, and may still run. They
// would regroup, and lead a second group beside the true one. Only a longer --peers makes them ask
// the others (neededWith).
func (t *peerTable) outgrownBy(voters int) (outgrown Members) {
	for _, m := range t.state.Members {
		isTooShortFor := func(list string) bool {
			doubled := 2 * majorityOf(strings.Count(list, "="))
			isShort := doubled < voters && doubled >= t.peerCount(m) && listNames(list, m)
			return isShort && (t.state.mayHaveOlderMembers() || t.state.lacksOneOf(list))
		}
		if slices.ContainsFunc(t.state.rememberedLists(), isTooShortFor) {
			outgrown = append(outgrown, m)
		}
	}
	return outgrown
}

// lacksOneOf says whether a list has three members or more, of which one has been removed.
func (s State) lacksOneOf(list string) bool {
	members, _ := ParseMembers(list)
	return len(members) >= 3 && len(s.Members.union(members)) > len(s.Members)
}

// listsWithVoters is what to keep of the lists when the present members change.
//
// An even group may regroup while it lacks a vote (enoughVoters), and a smaller majority will then
// do than its list suggests. That happens beside a new member, while a voter ID is replaced, and
// after a recovery. Disks from such a time may come back, so its voters count as an earlier list.
func (s State) listsWithVoters() []string {
	voters := s.Members.Voters()
	if 2*majorityOf(len(voters)) != len(s.Members) || slices.Contains(s.Lists, voters.String()) {
		return s.Lists
	}
	return withList(s.Lists, voters.String())
}

// peerCount is the length of a member's --peers when it was last heard, or zero if that is unknown.
func (t *peerTable) peerCount(m Member) int {
	if m.Name == t.self.Name {
		return len(t.config.Peers)
	}
	if p := t.find(m.ID()); p != nil {
		return p.last.PeerCount
	}
	return 0
}

// listNames says whether a --peers, given as text, has this member.
func listNames(list string, m Member) bool {
	return strings.Contains(","+list+",", ","+Members{m}.String()+",")
}
