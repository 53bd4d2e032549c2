package frontend

import (
	"fmt"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// takeCheckIn notes what a gateway says in a CheckIn, and leaves the answer to its caller. It keeps
// no part of the frame.
func (fe *Frontend) takeCheckIn(s *session, now time.Duration, f fastlane.Frame) error {
	checkIn, ok := f.CheckIn()
	if !ok {
		return fmt.Errorf("a CheckIn cannot have %d bytes", len(f.Body))
	}
	fe.holds.note(s, false, uint64(checkIn.Hold))
	fe.fleetReports.take(s, now, checkIn.Report)
	return nil
}
