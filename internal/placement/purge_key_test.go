package placement_test

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// Member c misses a merge. The merged range is then purged by a key of its left half.
func TestAPurgeByKeyLeavesNoOlderPieceOfItsRoute(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	g := newGroup(t)
	a := g.members[0]
	c := g.members[2]
	c.leadThenFallBehind()
	a.lead()
	a.tell(report(200, "g", "", 4, 1))
	labtest.Must(t, a.leader().Purge(g.ctx, []byte("h"), []byte("h\x00")))
	g.clock.Sleep(time.Second) // Member b applies the purge too.
	a.stop()
	c.deaf.Store(false)
	c.lead()
	want(t, "the route", c.route("x"), nil)
}
