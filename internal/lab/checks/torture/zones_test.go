package torture

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/labtest"
)

const zoneFlags = "--seed 1 --relays 0 --stores 3 --once --duration 20m --longest 0s " +
	"--faults zone-blackout,zone-frozen,zone-cut-off --zones "

//suite:alone
func TestPaymentsGoOnThroughTheLossOfAZone(t *testing.T) {
	t.Parallel()
	labtest.NeedNamespaces(t)
	for _, layout := range []string{"three", "2+2+1"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			flags := zoneFlags + layout
			report := runCommand(t, labtest.Binary(t), flags)
			if report.Violations > 0 || report.ByWorkload["payments under a fault"] != 6 {
				t.Fatalf("rerun with: meridian-lab torture %s", flags)
			}
		})
	}
}
