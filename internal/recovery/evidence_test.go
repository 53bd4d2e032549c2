package recovery

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

// A generation that knew of no roll has served past the horizon, and the clocks are slow.
func TestARollThatALaterGenerationHasAbandonedBoundsNothing(t *testing.T) {
	const written = horizon + 15_000
	for witnesses, isBelieved := range map[int]bool{1: false, 2: true} {
		k := newKeepers(t)
		for addr, n := range k.Nodes {
			n.Timestamp = node(now, written).Timestamp
			if addr <= fmt.Sprint(witnesses) {
				n.Fence.Generation = k.roll.Version.Fence.Generation + 1
			}
		}
		p, err := k.Restoration(backup, members, now)
		if err != nil || (p.Timestamp.Millis() > written) != isBelieved {
			t.Errorf("on the word of %d certificates, the floor is %d ms from a write (%v)",
				witnesses, p.Timestamp.Millis()-written, err)
		}
	}
}

// A group that began from a backup without a roll has reached only one keeper.
func TestOneWitnessOfALaterGenerationHasTheOperatorAskedForTheDisks(t *testing.T) {
	k := newKeepers(t)
	k.MembersLost = nil
	k.Nodes["2"].Fence.Generation = k.roll.Version.Fence.Generation + 1
	_, err := k.Restoration(backup, members, now)
	missing, _ := errors.AsType[*MissingFactsError](err)
	if missing == nil || len(missing.MembersLost) != 4 {
		t.Fatalf("the operator is not asked for the members' disks: %v", err)
	}
	k.MembersLost = missing.MembersLost
	if p, err := k.Restoration(backup, members, now); err != nil || !p.IsBounded {
		t.Errorf("one certificate's word has set the horizon aside: %v", err)
	}
}

func TestARollThatAGroupMayHaveBypassedNeedsTheOperatorsWord(t *testing.T) {
	withoutRoll := backup
	withoutRoll.Records = nil
	for name, c := range map[string]struct {
		backup    leadership.State
		isRemoved bool
		isAsked   bool
	}{
		"nothing amiss":           {backup, false, false},
		"a backup without a roll": {withoutRoll, false, true},
		"a removed keeper":        {backup, true, true},
	} {
		k := newKeepers(t)
		k.OffByMillis = 0
		k.MembersLost = nil
		k.Nodes["2"].IsRemoved = c.isRemoved
		_, err := k.Restoration(c.backup, members, now)
		missing, _ := errors.AsType[*MissingFactsError](err)
		if (missing != nil && missing.NeedsTime && len(missing.MembersLost) == 4) != c.isAsked {
			t.Errorf("with %s, the restore ends with: %v", name, err)
		}
	}
}

func TestKeepersWhoseDisksAreKnownToBeOldCannotHideARoll(t *testing.T) {
	k := newKeepers(t)
	k.Nodes["1"].Kept.HasOldDisk = true
	if p, err := k.Restoration(backup, members, now); err != nil || !p.IsBounded {
		t.Errorf("one old disk of three is not outlasted: %v", err)
	}
	k.Nodes["2"].Kept.HasOldDisk = true
	_, err := k.Restoration(backup, members, now)
	if _, isAsked := errors.AsType[*MissingFactsError](err); !isAsked {
		t.Errorf("two old disks of three vouch for the roll: %v", err)
	}
}

func TestAPlanSaysWhetherItsBackupIsKnownToLackAChange(t *testing.T) {
	contents, err := new(placement.RollReader).Read(backup)
	if err != nil {
		t.Fatal(err)
	}
	for decisions, lacks := range map[string]bool{contents.Decisions: false, "later": true} {
		k := newKeepers(t)
		k.roll.Decisions = decisions
		for addr := range k.Nodes {
			k.give(t, addr, k.authority.Identity(trust.Member, "a"), k.roll)
		}
		p, err := k.Restoration(backup, members, now)
		if err != nil || strings.Contains(fmt.Sprint(p.Caveats), "the backup lacks") != lacks {
			t.Errorf("with a lost change (%v), the plan has %q (%v)", lacks, p.Caveats, err)
		}
	}
}

func TestARefusalSaysWhyAKeeperThatAnswersDoesNotCount(t *testing.T) {
	k := newKeepers(t)
	k.identity = trusttest.New(t).Identity(trust.Admin, "operator")
	withRoll := backup
	withRoll.Records = roll.Inherit(backup, k.roll, nil)
	_, err := k.Restoration(withRoll, members, now)
	if !strings.Contains(fmt.Sprint(err), "put the old one back into ca.crt") {
		t.Errorf("under a new authority, the restore ends with: %v", err)
	}
}
