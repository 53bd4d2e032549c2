package placement_test

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/pdext"
)

func (m *member) rebuildTimeToldTo(node uint64) uint64 {
	request := registrationOf(store(node), asking(node))
	answer, err := m.pd.PutStore(m.ctx, request)
	m.accepted(answer, err)
	return pdext.DecodeRegistrationReply(answer).RebuildTime
}

func TestANewNodeIsToldTheTimeOfTheLastRebuild(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	b := g.members[1]
	g.oracleTime.Store(&[2]time.Duration{time.Hour, time.Hour})
	if told := a.rebuildTimeToldTo(7); told != 0 {
		t.Errorf("there has been no rebuild, and a node is told %d", told)
	}
	logged, err := a.leader().LogRebuildTime(g.ctx)
	labtest.Must(t, err)
	g.oracleTime.Store(&[2]time.Duration{2 * time.Hour, 2 * time.Hour})
	b.lead()
	if told := b.rebuildTimeToldTo(8); told != uint64(logged) {
		t.Errorf("a node is told %d, and the rebuild was at %d", told, logged)
	}

	// The restored log may lack a later rebuild.
	g.recoveries.Add(1)
	a.lead()
	afterRestore := a.rebuildTimeToldTo(9)
	if afterRestore <= uint64(logged) {
		t.Errorf("after a restore a node is told %d, which a forgotten rebuild is above",
			afterRestore)
	}
	g.oracleTime.Store(&[2]time.Duration{3 * time.Hour, 3 * time.Hour})
	if told := a.rebuildTimeToldTo(10); told != afterRestore {
		t.Errorf("the time goes on rising, from %d to %d", afterRestore, told)
	}
}
