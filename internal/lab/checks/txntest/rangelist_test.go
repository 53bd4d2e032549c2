package txntest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

func TestAStoppedRangeIsListedWithoutALeaderOrALoad(t *testing.T) {
	c := labtest.Start(t, cluster.Config{Stores: 3, Ranges: 1})
	keepReading(t, labtest.DB(t, c), 1)
	awaitUnknown := func(cells int) {
		for _, list := range []string{"list", "hot"} {
			labtest.Await(t, func() error {
				out, err := operate(t, c, "range", list)
				if !strings.Contains(out, "LEADER") || strings.Count(out, "unknown") != cells {
					return fmt.Errorf("%d cells should be unknown: %s, %v", cells, out, err)
				}
				return nil
			})
		}
	}
	awaitUnknown(0)
	c.Stores[0].Kill()
	c.Stores[1].Kill()
	awaitUnknown(3)
}
