package recovery

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/roll"
)

// survive has some members answer, with rebooted disks whose log reaches the roll. Node 3 is
// silent.
func (k *keepers) survive(group leadership.Members, names ...string) {
	state := backup
	state.Members = group
	state.IndexTerm = k.roll.Position.Term
	state.Index = k.roll.Position.Index + 1
	state.Records = maps.Clone(k.records)
	state.Records = roll.Inherit(state, k.roll, nil)
	k.SwitchedOff = nil
	k.MembersLost = nil
	k.Members = map[string]*leadership.RecoveryInfo{}
	for _, m := range group {
		k.Members[m.Addr] = nil
		if slices.Contains(names, m.Name) {
			k.Members[m.Addr] = &leadership.RecoveryInfo{
				Status: leadership.Status{
					Name: m.Name, Addr: m.Addr, Cluster: 7, DiskState: leadership.Unverified,
				},
				Log: leadership.Log{Base: state}, WallMillis: now,
			}
		}
	}
	k.Nodes["3"] = nil
	delete(k.Holders, "3")
}

// Nodes 1 and 2 may have been given up, and node 3 have settled a change to other keepers.
func TestANamedKeeperDoesNotShowThatTheOldGroupStops(t *testing.T) {
	k := newKeepers(t)
	k.survive(members, "b", "c")
	k.SwitchedOff = []string{"3"}
	_, err := k.Recovery()
	doubt, ok := errors.AsType[*MissingFactsError](err)
	if !ok || fmt.Sprint(doubt.SwitchedOff) != "[3 a]" {
		t.Errorf("the members are not asked for: %v", err)
	}
}

// A member and a keeper may have been put back together, and only the silent ones know better.
func TestAMajorityOfTheMembersWaitsForASilentKeeper(t *testing.T) {
	k := newKeepers(t)
	k.survive(members, "b", "c")
	_, err := k.Recovery()
	doubt, ok := errors.AsType[*MissingFactsError](err)
	if !ok || !slices.Contains(doubt.SwitchedOff, "3") {
		t.Errorf("the keeper is not asked for: %v", err)
	}
}
