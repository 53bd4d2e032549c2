// The race detector makes sync.Pool drop what it is given.
//go:build !race

package client_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestASteadyClientAllocatesNothing(t *testing.T) {
	c, ctx := dial(t, members), labtest.Context(t)
	if allocations := testing.AllocsPerRun(2000, func() { c.Timestamp(ctx) }); allocations != 0 {
		t.Errorf("%v allocations for a timestamp", allocations)
	}
}
