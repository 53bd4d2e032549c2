package placement_test

import (
	"fmt"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/version"
)

func TestARestoredGroupFinalizesAgainIfItsNodesHave(t *testing.T) {
	expectFinalizingAgain(t, version.MaxFormatLevel)
}

func TestARestoredGroupFinalizesOnlyAsFarAsItsNodesHave(t *testing.T) {
	expectFinalizingAgain(t, 2)
}

func TestARestoredGroupFinalizesAgainBesideARetiredNode(t *testing.T) {
	expectFinalizingAgain(t, version.MaxFormatLevel, 8)
}

func expectFinalizingAgain(t *testing.T, level int, silentNodes ...uint64) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	g.unfinalized.Store(true)
	a := g.members[0]
	g.recoveries.Add(1)
	a.lead()
	for _, id := range silentNodes {
		a.startProcess(store(id))
	}
	grant, _ := a.startProcess(store(7))
	beat := heartbeatOf(7, grant.Incarnation)
	beat.DiskFormatLevel = uint64(level)
	labtest.Await(t, func() error {
		_, err := a.pd.StoreHeartbeat(a.ctx, beat.Encode(header()))
		if err == nil && g.FormatLevel() != level {
			err = fmt.Errorf("the members are at level %d, unlike their node", g.FormatLevel())
		}
		return err
	})
}

func TestOneFinalizedNodeShowsThatAnAbsentOneMayHaveNotaries(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	g.unfinalized.Store(true)
	a := g.members[0]
	g.recoveries.Add(1)
	a.lead()
	a.startProcess(store(8))
	grant, _ := a.startProcess(store(7))
	beat := heartbeatOf(7, grant.Incarnation)
	for _, level := range []uint64{1, 2} {
		beat.DiskFormatLevel = level
		_, err := a.pd.StoreHeartbeat(a.ctx, beat.Encode(header()))
		labtest.Must(t, err)
		if mayHave := a.leader().MayHaveUnknownSeats(8); mayHave != (level == 2) {
			t.Errorf("beside a node at level %d, the answer is %v", level, mayHave)
		}
	}
}

func TestARestoreThatEndsTheRollbackIsCaught(t *testing.T) {
	mutant.Caught(t, "./internal/placement", "TestARestoredGroupFinalizesOnlyAsFar",
		"unlike their node", mutant.Edit{
			File: "internal/placement/format.go",
			Old:  "RaiseFormatLevel(l.ctx, limit)", New: "RaiseFormatLevel(l.ctx, 1+limit)",
		})
}
