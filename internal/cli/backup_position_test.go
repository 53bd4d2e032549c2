package cli

import (
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// Only a new ceiling moves a log's time, so two logs of one time may differ by a confirmed change.
func TestBackupsOfOneTimeAreToldApartByTheirPositions(t *testing.T) {
	state := leadership.State{Generation: 1, RegroupTerm: 2, IndexTerm: 3, ClockMillis: 1000}
	for index, want := range map[uint64]string{57: "1.2.3.57", 58: "1.2.3.58"} {
		state.Index = index
		if got := positionOf(state); got != want {
			t.Errorf("the position is %s, and not %s", got, want)
		}
	}
}
