package placement_test

import (
	"errors"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/version"
)

func TestARestoredGroupFinalizesAgainIfItsNodesHave(t *testing.T) { expectFinalizingAgain(t) }

func TestARestoredGroupFinalizesAgainBesideARetiredNode(t *testing.T) {
	expectFinalizingAgain(t, 8)
}

func expectFinalizingAgain(t *testing.T, silentNodes ...uint64) {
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
	beat.DiskFormatLevel = version.MaxFormatLevel
	labtest.Await(t, func() error {
		_, err := a.pd.StoreHeartbeat(a.ctx, beat.Encode(header()))
		if err == nil && g.unfinalized.Load() {
			err = errors.New("the members are at a lower level than their node")
		}
		return err
	})
}
