// The race detector makes sync.Pool drop what it is given.
//go:build !race

package clienttest

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestASteadyClientAllocatesNothing(t *testing.T) {
	c := dial(t, members)
	ctx := labtest.Context(t)
	if allocations := testing.AllocsPerRun(2000, func() { c.Timestamp(ctx) }); allocations != 0 {
		t.Errorf("%v allocations for a timestamp", allocations)
	}
	several := func() { c.Timestamps(ctx, 10) }
	if allocations := testing.AllocsPerRun(2000, several); allocations != 0 {
		t.Errorf("%v allocations for several timestamps", allocations)
	}
}
