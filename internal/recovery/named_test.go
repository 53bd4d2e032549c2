package recovery

import (
	"testing"

	"github.com/ledgerline/meridian/internal/roll"
)

// besideNamedKeeper has two keepers whose roll agrees with the source. The third is switched off,
// and may have settled later rolls with one whose disk was then put back.
func besideNamedKeeper(t *testing.T, isRestore bool) (*keepers, func() (Plan, error)) {
	k := newKeepers(t)
	k.protect(t, backup.Records)
	if !isRestore {
		k.survive(members, "b", "c")
		k.MembersLost = []string{"a", LaterMembers}
	}
	k.Nodes["3"] = nil
	delete(k.Holders, "3")
	k.SwitchedOff = append([]string{"3"}, k.SwitchedOff...)
	return k, func() (Plan, error) {
		if isRestore {
			return k.Restoration(backup, members, k.Nodes["1"].WallMillis)
		}
		return k.Recovery()
	}
}

func TestANamedKeeperMayHideALaterRoll(t *testing.T) {
	const written = horizon + 15_000
	for _, isRestore := range []bool{true, false} {
		k, plan := besideNamedKeeper(t, isRestore)
		k.Nodes["2"].Timestamp = node(now, written).Timestamp
		p, err := plan()
		if err != nil {
			t.Fatal(err)
		}
		if !p.HoldsDeletions {
			t.Errorf("deletions go on after a plan from %s", p.Source)
		}
		if p.IsBounded || p.Timestamp.Millis() <= written {
			t.Errorf("the floor from %s may be below a write", p.Source)
		}
		if roll.MissedFrom(p.State.Records[roll.MissedKey]).Since != k.roll.Version {
			t.Errorf("after a plan from %s, nobody asks the keepers of a later roll", p.Source)
		}
		if ledger, _ := roll.LedgerIn(p.State.Records); ledger.Latest.FloorWasGuessed {
			t.Errorf("after a plan from %s, unattended recoveries need right clocks", p.Source)
		}
	}
}

func TestBesideANamedKeeperTheFloorNeedsTheTime(t *testing.T) {
	for _, wall := range []int64{now - hour/6, now + hour} {
		k, plan := besideNamedKeeper(t, true)
		k.Nodes["1"].WallMillis = wall
		k.Nodes["2"].WallMillis = wall
		k.OffByMillis = max(wall, now) + 60_000
		p, err := plan()
		if err != nil || p.Wait < guessWait || p.Timestamp.Millis() < k.OffByMillis+marginMillis {
			t.Errorf("the plan leaves the time no margin: %+v (%v)", p, err)
		}
		k.OffByMillis = 0
		if _, err := plan(); !missingIn(err).NeedsTime {
			t.Errorf("with clocks %d ms from the roll, the plan ends with: %v", wall-now, err)
		}
	}
}

func TestBesideANamedKeeperOnlyANamedThiefExplainsAWriteFarAhead(t *testing.T) {
	k, plan := besideNamedKeeper(t, true)
	k.Nodes["2"].Timestamp = node(now, now+24*hour).Timestamp
	if _, err := plan(); err == nil {
		t.Error("a write that may be true is left out")
	}
	k.Ignored = []string{"store3"}
	if p, err := plan(); err != nil || p.Timestamp.Millis() != horizon+1 {
		t.Errorf("the floor is %d ms from the horizon (%v)", p.Timestamp.Millis()-horizon, err)
	}
}

func TestBesideANamedKeeperNoReadingOfTheOracleExcusesSlowClocks(t *testing.T) {
	for _, isRestore := range []bool{true, false} {
		k, plan := besideNamedKeeper(t, isRestore)
		for _, m := range k.Members {
			if m != nil {
				m.WallMillis = now - hour/6
			}
		}
		k.Nodes["1"].WallMillis = now - hour/6
		cutOff := k.Nodes["2"]
		cutOff.WallMillis = now - hour/6
		cutOff.Timestamp = node(now, now).Timestamp
		cutOff.Issued = node(now, now+hour).Timestamp
		for _, k.OffByMillis = range []int64{0, now - hour/6} {
			if p, err := plan(); !missingIn(err).NeedsTime {
				t.Errorf("a plan from %s rests on clocks far behind the roll (%v)", p.Source, err)
			}
		}
	}
}

// The group's time is ahead of the clocks, and only the roll and the nodes know that.
func TestBesideANamedKeeperTheRollVouchesForWritesUpToItsHorizon(t *testing.T) {
	k, plan := besideNamedKeeper(t, true)
	for _, addr := range []string{"1", "2"} {
		k.Nodes[addr].WallMillis = now - hour/6
		k.Nodes[addr].Timestamp = node(now, horizon).Timestamp
	}
	if p, err := plan(); err != nil || p.Timestamp.Millis() <= horizon {
		t.Errorf("the floor is %d ms from the horizon (%v)", p.Timestamp.Millis()-horizon, err)
	}
}
