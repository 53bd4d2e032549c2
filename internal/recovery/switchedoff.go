package recovery

// A machine that is cut off looks just like one that is lost. Where the difference matters and the
// roll does not settle it, only the operator knows. This file asks them.

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
)

// LaterMembers stands, in Orders.MembersLost, for any member that has joined since the latest list
// in reach. Nobody here knows their names, or whether there are any.
const LaterMembers = "later-members"

// namesNode says whether the operator has named a storage node.
func (o Orders) namesNode(id uint64) bool {
	return slices.Contains(o.SwitchedOff, strconv.FormatUint(id, 10)) || o.givesUpDisk(id)
}

func (o Orders) givesUpDisk(id uint64) bool {
	return slices.Contains(o.DiskLost, rangemap.NodeID(id))
}

// namesMember says whether the operator has named a member. A name that is a number is taken for a
// storage node's ID, so such a member goes by its address.
func (o Orders) namesMember(m leadership.Member) bool {
	return isAmong(o.SwitchedOff, m) || isAmong(o.MembersLost, m)
}

func isAmong(names []string, m leadership.Member) bool {
	return slices.Contains(names, nameOf(m)) || slices.Contains(names, m.Addr)
}

func nameOf(m leadership.Member) string {
	if _, err := strconv.ParseUint(m.Name, 10, 64); err == nil {
		return m.Addr
	}
	return m.Name
}

// oldMembers lists those that may be of the old group. A backup's list may be long out of date, so
// a later roll replaces it. A log's members could still be running on that log.
func (s Survey) oldMembers(listed leadership.Members, c rollCall) leadership.Members {
	if s.isRestore && c.hasRoll() {
		return c.newest.Members
	}
	all := slices.Clone(listed)
	for _, m := range c.newest.Members {
		if _, found := all.Find(m.ID()); !found {
			all = append(all, m)
		}
	}
	return all
}

// survivor returns nil unless a member has answered, and can store a promise.
func (s Survey) survivor(m leadership.Member, cluster uint64) *leadership.RecoveryInfo {
	info := s.answerOf(m, cluster)
	if info == nil || cannotWrite(info) {
		return nil
	}
	return info
}

// answerOf returns nil unless a member has answered a recovery as itself.
func (s Survey) answerOf(m leadership.Member, cluster uint64) *leadership.RecoveryInfo {
	info := s.Members[m.Addr]
	if s.isRestore || !survives(info, cluster) || info.Status.Name != m.Name {
		return nil
	}
	return info
}

// checkSwitchedOff asks about each member and keeper that has not answered, and could make the plan
// wrong. It says whether the old group may be running, until its horizon runs out.
func (s Survey) checkSwitchedOff(
	p *Plan, state leadership.State, c rollCall,
) (oldGroupMayRun bool, _ error) {
	members := s.oldMembers(state.Members, c)
	if err := s.checkNames(state, slices.Concat(members, state.Members)); err != nil {
		return false, err
	}
	var unnamed []string
	for _, m := range members {
		if s.survivor(m, state.Cluster) == nil && !s.namesMember(m) {
			unnamed = append(unnamed, nameOf(m))
		}
	}
	// An old group that lacks the keepers and most of its members has no reserve, and stops by
	// itself. A silent majority would stop only by its monotonic clocks, which stand still in a
	// suspended VM, and the few that answer could be copies of members that it still hears.
	stopsByItself := c.missesNoRoll() && s.silentAreFew(state, c)
	var names []string
	if len(unnamed) > 0 && !stopsByItself {
		p.missing.ask("The old members (%s) may be suspended, or serving where this machine "+
			"cannot see it: start them, or make sure that they are switched off",
			list(unnamed))
		names = unnamed
	}
	if len(c.Missing) > 0 {
		p.missing.ask("The storage nodes that have not shown the roll (%s) may know of later "+
			"timestamps, or of a `meridian range recover`: start them, or make sure that they are "+
			"switched off%s", list(describeNodes(state, c.Missing)), c.explain())
		p.missing.aboutKeepers = fmt.Sprintf("it needs more of these storage nodes to answer, and "+
			"to write: %s%s", list(describeNodes(state, c.Missing)), c.explain())
		names = append(names, texts(c.Missing)...)
	}
	if len(names) > 0 {
		p.missing.SwitchedOff = slices.Concat(s.SwitchedOff, names)
	}
	if !c.missesNoRoll() || c.isDisputed {
		s.askForMembersDisks(p, members, state.Cluster)
	}
	// A keeper that is off stores no promise, and may come back. Unless most have promised, the
	// others could then serve the old group, or pass their roll off as the last to the next run.
	if !c.IsConclusive && len(c.witnesses) > 0 {
		p.missing.ask("Too few keepers answer, so the storage nodes %s could bring the old group "+
			"back to life if they returned: start some of them, or make sure that none ever "+
			"starts on its present disk", list(texts(c.witnesses)))
		p.missing.DiskLost = c.witnesses
	}
	// The survivors may be copies of members that still run. Those are a majority in a group of one
	// or two, and in any that has few voters, as after a recovery. No log here need show that.
	// The wait also stops a majority that was named, but is only cut off.
	return !s.isRestore && (c.IsConclusive || len(members) < 3), nil
}

// silentAreFew says that the silent members are a minority, and have at most half of the votes. A
// minority can have more, as while a group grows. A generation begins with one voter, which no
// older log shows. And a list of voters that is not known to be committed may have been dropped.
func (s Survey) silentAreFew(state leadership.State, c rollCall) bool {
	haveMostOf := func(voters leadership.Members) bool {
		silent := slices.DeleteFunc(slices.Clone(voters), func(m leadership.Member) bool {
			return s.answerOf(m, state.Cluster) != nil
		})
		return 2*len(silent) > len(voters)
	}
	mayHaveMostVotes := haveMostOf(state.Members.Voters()) || haveMostOf(s.committedVoters) ||
		state.Generation < c.newest.Version.Fence.Generation
	return s.checkMostSurvive(state, c) == nil && !mayHaveMostVotes
}

// askForMembersDisks is for a recovery whose keepers' promises may not bind the old group. That may
// have no roll, or a later one with other keepers and other members. So it would serve again if its
// members started, and that they are off now is not enough.
func (s Survey) askForMembersDisks(p *Plan, members leadership.Members, cluster uint64) {
	var names []string
	for _, m := range members {
		if s.survivor(m, cluster) == nil && !isAmong(s.MembersLost, m) {
			names = append(names, nameOf(m))
		}
	}
	if !slices.Contains(s.MembersLost, LaterMembers) {
		names = append(names, LaterMembers)
	}
	if len(names) > 0 {
		p.missing.ask("No roll in reach would keep the old group from giving timestamps beside "+
			"the new one: make sure that no member that is silent now ever starts on its present "+
			"disk, as by emptying its directory (%s stands for any that have joined unknown to "+
			"the machines that answer)", LaterMembers)
		p.missing.MembersLost = names
	}
}

// explain is empty if the missing keepers are all silent.
func (c rollCall) explain() string {
	for _, id := range c.Missing {
		if why := c.unbelieved[id]; why != "" {
			return fmt.Sprintf(". Storage node %d answers, but %s", id, why)
		}
	}
	return ""
}

func describeNodes(state leadership.State, ids []uint64) (nodes []string) {
	for _, id := range ids {
		addr, _ := placement.RolledNode(state.Records, id)
		nodes = append(nodes, fmt.Sprintf("%d at %s", id, addr))
	}
	return nodes
}

// checkNames fails if the operator has named something that does not exist, or that has answered.
// They have then mistaken one machine for another.
func (s Survey) checkNames(state leadership.State, members leadership.Members) error {
	if s.promised != 0 {
		return nil // The first survey has been checked, and the old group has been ended since.
	}
	names := slices.Concat(s.SwitchedOff, s.MembersLost)
	names = slices.DeleteFunc(names, func(name string) bool { return name == LaterMembers })
	for _, id := range s.DiskLost {
		names = append(names, fmt.Sprint(id))
	}
	for _, name := range names {
		i := slices.IndexFunc(members, Orders{SwitchedOff: []string{name}}.namesMember)
		isMember := i >= 0
		id, err := strconv.ParseUint(name, 10, 64)
		isNode := err == nil && s.namesNode(id) &&
			registry.HasNode(state.Records, rangemap.NodeID(id))
		switch {
		case !isMember && !isNode:
			return fmt.Errorf("%.80q, in --switched-off or --disk-lost, is neither an old "+
				"member's name nor the ID of a storage node that is known here: run the command "+
				"without it to see whom to name", name)
		case isMember && s.answerOf(members[i], state.Cluster) != nil:
			return fmt.Errorf("member %s answers at %s, so it is not switched off: check which "+
				"machines you have stopped", name, members[i].Addr)
		}
		for addr, n := range s.Nodes {
			if isNode && n != nil && n.Cluster == state.Cluster && n.Node == id {
				return fmt.Errorf("storage node %d answers at %s, so it is not switched off: "+
					"check which machines you have stopped%s", id, addr, s.ifItLies(addr))
			}
		}
	}
	return nil
}
