package store

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// lastPacks returns, for each range that is led on a host, the pack with its last report.
func lastPacks(h *host) map[uint64]uint64 {
	packs := map[uint64]uint64{}
	h.count(func(r *replica) bool {
		if r.leads() {
			packs[r.id()] = r.marks.InPack
		}
		return false
	})
	return packs
}

func TestARestingRangeDoesNotReportThatAFollowersNodeDiedOrReturned(t *testing.T) {
	if seeded.Replayed(t) {
		return
	}
	c := newCluster(t, 3, 30)
	c.awaitQuiescence()
	time.Sleep(5 * time.Second)
	before := lastPacks(c.hostOf(2))
	everyRouteHas := func(isDown bool) func() bool {
		return func() bool {
			return !slices.ContainsFunc(c.routes(), func(r route) bool {
				return slices.Contains(r.down, 1) != isDown
			})
		}
	}
	c.hostOf(1).stop()
	c.await("every range has a replica down", everyRouteHas(true))
	c.hostOf(1).start()
	c.await("no range has", everyRouteHas(false))
	c.awaitQuiescence()
	after := lastPacks(c.hostOf(2))
	reported := 0
	for id, pack := range before {
		if after[id] != pack {
			reported++
		}
	}
	// Each range also reports once in 30 minutes, so a few may have had their turn.
	if len(before) == 0 || 2*reported > len(before) {
		t.Errorf("%d of %d ranges have reported", reported, len(before))
	}
}
