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
	k.survive(members, "c")
	k.Members["c:1"].Status.DiskState = leadership.Verified
	k.SwitchedOff = []string{"3"}
	_, err := k.Recovery()
	doubt, ok := errors.AsType[*MayStillRunError](err)
	if !ok || fmt.Sprint(doubt.Names) != "[3 a b]" {
		t.Errorf("the members are not asked for: %v", err)
	}
}

func TestWhichSurvivorsRecoverBesideASilentKeeper(t *testing.T) {
	twoVoters := slices.Clone(members)
	twoVoters[2].Learner = true
	oneVoter := slices.Clone(members)
	oneVoter[1].Learner = true
	oneVoter[2].Learner = true
	for name, c := range map[string]struct {
		group    leadership.Members
		prepare  func(*keepers)
		recovers bool
	}{
		"two voters":            {members, func(*keepers) {}, true},
		"a voter and a learner": {twoVoters, func(*keepers) {}, true},
		"two learners":          {oneVoter, func(*keepers) {}, false},
		"a voter and an empty disk": {members, func(k *keepers) {
			k.Members["b:1"].Log = leadership.Log{}
		}, false},
		"a voter and a disk that is known to be old": {members, func(k *keepers) {
			k.Members["b:1"].Status.DiskState = leadership.Stale
		}, false},
		"a promise to a recovery that was interrupted": {members, func(k *keepers) {
			k.Members["b:1"].Status.DiskState = leadership.Stale
			k.Members["b:1"].Log.Promised = backup.Generation + 1
		}, true},
		"logs that are behind the roll": {members, func(k *keepers) {
			k.Members["b:1"].Log.Base.Index -= 2
			k.Members["c:1"].Log.Base.Index -= 2
		}, false},
		"one keeper": {members, func(k *keepers) {
			k.Nodes["2"] = nil
			delete(k.Holders, "2")
		}, false},
	} {
		k := newKeepers(t)
		k.survive(c.group, "b", "c")
		c.prepare(k)
		if _, err := k.Recovery(); (err == nil) != c.recovers {
			t.Errorf("with %s, the outcome is %v", name, err)
		}
	}
}
