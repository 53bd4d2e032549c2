package recovery

import (
	"strings"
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
		k.SwitchedOff = []string{"a"}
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

func TestBesideANamedKeeperTheFloorNeedsTheClocks(t *testing.T) {
	for wall, isRefused := range map[int64]bool{now - hour/6: true, now + hour: false} {
		k, plan := besideNamedKeeper(t, true)
		k.Nodes["1"].WallMillis = wall
		k.Nodes["2"].WallMillis = wall
		p, err := plan()
		if err != nil || p.Wait < guessWait || p.Timestamp.Millis() < wall+marginMillis {
			t.Errorf("the plan leaves the clocks no margin: %+v (%v)", p, err)
		}
		if err := k.CheckClocks(p); (err != nil) != isRefused {
			t.Errorf("with clocks %d ms from the roll, their check says %v", wall-now, err)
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
		p, err := plan()
		if err != nil {
			t.Fatal(err)
		}
		if k.CheckClocks(p) == nil {
			t.Errorf("a plan from %s rests on clocks that are far behind the roll", p.Source)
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

func TestAPlanWarnsIfTheNextCouldHearOnlyTheKeepersThatItNames(t *testing.T) {
	for _, named := range [][]string{{"3"}, {"2", "3"}, {"1", "2", "3"}} {
		k := newKeepers(t)
		saved := backup
		saved.Records = k.records
		saved.Records = roll.Inherit(saved, k.roll, nil)
		for _, addr := range named {
			k.Nodes[addr] = nil
			delete(k.Holders, addr)
		}
		k.SwitchedOff = append(k.SwitchedOff, named...)
		p, err := k.Restoration(saved, members, now)
		warns := strings.Contains(strings.Join(p.Caveats, " "), "no sign of this one")
		if err != nil || warns != (len(named) == 3) {
			t.Errorf("with the keepers %s named, the plan says %q (%v)", named, p.Caveats, err)
		}
	}
}
