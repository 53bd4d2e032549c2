package placement_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

func TestTheFirstRangeDoesNotReturnAfterAPurgeAndAnElection(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	a := newGroup(t).members[0]
	a.tell(three()...)
	labtest.Must(t, a.leader().Purge(a.ctx, nil, nil))
	a.resign()
	a.lead()
	want(t, "routes", a.leader().RangeCount(), 0)
}
