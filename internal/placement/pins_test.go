package placement_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/pins"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// The oracle's time stands still in these tests, until they move it.

// newPinnedFleet has node 3 pin range 200. Only node 2 answers questions.
func newPinnedFleet(t *testing.T) (*fleet, pdext.Pins) {
	f := newFleet(t, true)
	f.answers(2, protocol.Holds)
	granted := f.pin(1)
	want(t, "the route is pinned", granted.IsPinned[0], true)
	return f, granted
}

func (f *fleet) pin(confVer uint64) pdext.Pins {
	route := pdext.RouteVersion{ID: 200, Epoch: rangemap.Epoch{Version: 3, ConfVer: confVer}}
	ctx := trust.WithCaller(f.ctx, f.joiner(3, true).Caller)
	granted, err := f.leader.PinRoutes(ctx, 3, []pdext.RouteVersion{route})
	labtest.Must(f.t, err)
	return granted
}

func (f *fleet) setOracle(millis int64) {
	f.oracleTime.Store(&[2]time.Duration{time.Duration(millis) * time.Millisecond})
}

func TestAPinnedRouteChangesWithoutItsHolderOnlyAfterTheDelegation(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, change := range map[string]func(*fleet) rangemap.Range{
		"a move": func(f *fleet) rangemap.Range {
			return f.report(report(200, "g", "p", 3, 2), 1, 4, 3)
		},
		"a split": func(f *fleet) rangemap.Range { return f.report(report(200, "g", "k", 4, 1)) },
	} {
		t.Run(name, func(t *testing.T) {
			f, granted := newPinnedFleet(t)
			changed := change(f)
			f.holdsBack(changed)
			f.setOracle(granted.EndsMillis)
			renewed := f.pin(1)
			want(t, "the recalled delegation goes on",
				renewed.Delegation == granted.Delegation, false)
			want(t, "the recalled route is pinned", renewed.IsPinned[0], false)
			f.holdsBack(changed)
			f.setOracle(granted.EndsMillis + 1)
			f.takes(changed)
		})
	}
}

func TestAPinHoldsUpNoChangeThatItsHolderKnowsOf(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	f, _ := newPinnedFleet(t)
	f.takes(f.report(report(200, "g", "p", 3, 2)))
	f.answers(3, protocol.Holds)
	f.takes(f.report(report(200, "g", "p", 3, 3), 1, 4, 3))
	want(t, "an old route is pinned", f.pin(1).IsPinned[0], false)
}

func TestAHolderCannotPutOffItsOwnRemovalButTheNextWaits(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	f, granted := newPinnedFleet(t)
	f.takes(f.report(report(200, "g", "p", 3, 2), 1, 2, 4))
	want(t, "the departed holder's delegation goes on",
		f.pin(2).Delegation == granted.Delegation, false)
	next := f.report(report(200, "g", "p", 3, 3), 1, 5, 4)
	f.holdsBack(next)
	f.setOracle(granted.EndsMillis + 1)
	f.takes(next)
}

func TestPinsOutlastALeaderAndAPurge(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for name, forget := range map[string]func(*fleet){
		"a new term": (*fleet).beginTerm,
		"a purge":    func(f *fleet) { labtest.Must(f.t, f.leader.Purge(f.ctx, nil, nil)) },
	} {
		t.Run(name, func(t *testing.T) {
			f, granted := newPinnedFleet(t)
			forget(f)
			f.reconnect()
			moved := f.report(report(200, "g", "p", 3, 2), 1, 2, 4)
			f.holdsBack(moved)
			f.setOracle(granted.EndsMillis + 1)
			f.takes(moved)
		})
	}
}

func (f *fleet) beginTerm() {
	old := f.leader
	f.members[0].lead()
	for f.leader == old {
		f.leader = f.members[0].leader()
	}
}

func (f *fleet) reconnect() {
	for id := range f.sessions {
		f.sessions[id] = f.leader.OpenSession(f.joiner(id, true).Caller)
	}
	f.answers(2, protocol.Holds)
}

// splitAmidFailovers begins a term every 400 ms, in which node 3 renews its delegation. It returns
// whether a split got in within 5 s, and fails if a delegation was running then.
func splitAmidFailovers(f *fleet, granted pdext.Pins) bool {
	const termMillis = 400
	began := granted.EndsMillis - pins.DelegationMillis
	for now := began; now < began+5000; now += termMillis {
		f.setOracle(now)
		f.beginTerm()
		f.reconnect()
		if renewed := f.pin(1); renewed.IsPinned[0] {
			granted = renewed
		}
		if limit, err := strconv.ParseInt(string(f.Record("placement/pins")), 10, 64); err == nil {
			want(f.t, "a delegation ends beyond the limit", granted.EndsMillis > limit, false)
		}
		split := f.report(report(200, "g", "k", 4, 1))
		f.clock.Sleep(termMillis * time.Millisecond)
		if f.has(split) {
			want(f.t, "a pin outlasts its route", granted.EndsMillis >= now, false)
			return true
		}
	}
	return false
}

func TestASplitGetsInAlthoughEveryTermIsShorterThanADelegation(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	want(t, "the split has a route", splitAmidFailovers(newPinnedFleet(t)), true)
}

func TestALimitOnDelegationsLeavesTheLogWhenItIsLiftedAndWaitsForItsLevel(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	for level, isLimited := range map[int64]bool{2: false, 3: true} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			f, granted := newPinnedFleet(t)
			f.unfinalized.Store(true)
			f.raisedTo.Store(level)
			f.beginTerm()
			f.reconnect()
			f.holdsBack(f.report(report(200, "g", "k", 4, 1)))
			want(t, "the log has a limit",
				string(f.Record("placement/pins")) != "true", isLimited)
			f.setOracle(granted.EndsMillis + 1)
			want(t, "the delegation's end",
				f.pin(1).EndsMillis, granted.EndsMillis+1+pins.DelegationMillis)
			want(t, "the log after the limit", string(f.Record("placement/pins")), "true")
		})
	}
}

func TestOnlyANodeItselfPinsAndOnlyAfterFinalizing(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	f := newFleet(t, true)
	ctx := trust.WithCaller(f.ctx, f.joiner(4, true).Caller)
	_, err := f.leader.PinRoutes(ctx, 3, nil)
	want(t, "another's delegation is granted", err == nil, false)
	f.unfinalized.Store(true)
	_, err = f.leader.PinRoutes(ctx, 4, nil)
	want(t, "a delegation is granted at level 1", err == nil, false)
}

func TestEachRuleOfPinsIsMissedWhenRemoved(t *testing.T) {
	const (
		table   = "placement/pins/pins.go"
		wiring  = "placement/pins.go"
		changes = "TestAPinnedRouteChanges"
	)
	for name, m := range map[string]struct{ by, says, file, old, new string }{
		"no wait": {changes, "got in", table, "return until < t.now", "return until > 0"},
		"splits pass": {changes, "got in", table,
			"keepsKeys && len(leaving) == 0", "leaving == nil"},
		"pinned anew": {changes, "route is pinned", table, "&& !isRecalled", "|| isRecalled"},
		"old routes": {"TestAPinHoldsUp", "an old route", wiring,
			" && r.Epoch == asked.Epoch", ""},
		"no departures": {"TestAHolderCannot", "got in", table,
			"earlier.from != c.From.Epoch", "false"},
		"no inheritance": {"TestPinsOutlast", "got in", wiring,
			"l.corroboration.pins.Inherit(limit)", ""},
		"no limit": {"TestASplitGetsIn", "has a route: got false", wiring,
			"co.pins.SetLimit()", ""},
		"delegations pass the limit": {"TestASplitGetsIn", "beyond the limit", table,
			"cmp.Or(t.limit, unknown))", "unknown)"},
		"a lifted limit stays logged": {"TestALimitOnDelegations", "after the limit", wiring,
			"value != l.pinsRecord.logged", "value != l.pinsRecord.logged && (value != true || " +
				"l.pinsRecord.logged == nil)"},
		"a limit at level 2": {"TestALimitOnDelegations", "has a limit", wiring,
			"limitLevel = 3", "limitLevel = 2"},
		"gaps are filled": {"TestPinsOutlast", "got in", "placement/corroborate.go",
			"co.pins.IsClosed()", "false"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			edit := mutant.Edit{File: "internal/" + m.file, Old: m.old, New: m.new}
			mutant.Caught(t, "./internal/placement", m.by, m.says, edit)
		})
	}
}

func TestEachRuleOfAHolderOfPinsIsMissedWhenRemoved(t *testing.T) {
	for _, m := range []mutant.Mutant{
		{Old: " && millis <= r.endsMillis", Says: "beyond its delegation"},
		{Old: "granted.Delegation != r.delegation || ", Says: "under another delegation"},
	} {
		t.Run(m.Says, func(t *testing.T) {
			m.File = "internal/store/pinned/pinned.go"
			m.CaughtBy(t, "./internal/store/pinned", "^TestAPinLasts")
		})
	}
}
