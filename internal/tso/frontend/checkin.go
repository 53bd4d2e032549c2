package frontend

import (
	"fmt"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// takeCheckIn notes what a gateway says in a CheckIn, and leaves the answer to its caller. It keeps
// no part of the frame.
func (fe *Frontend) takeCheckIn(
	s *session, now time.Duration, f fastlane.Frame,
) (rosterPlace uint16, _ error) {
	checkIn, ok := f.CheckIn()
	if !ok {
		return 0, fmt.Errorf("a CheckIn cannot have %d bytes", len(f.Body))
	}
	fe.holds.note(s, false, uint64(checkIn.Hold))
	// One that only asks for a further page of the roster does not take back the last report.
	if checkIn.RosterPlace == 0 || len(checkIn.Report) > 0 {
		fe.fleetReports.take(s, now, checkIn.Report)
	}
	return checkIn.RosterPlace, nil
}
