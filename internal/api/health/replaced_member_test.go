package health

import (
	"testing"

	"github.com/ledgerline/meridian/internal/api/availability"
)

// A copy of a has taken its place, and leads in a later term. The old process still answers at the
// address that is asked, with a verified disk, and knows of no leader. In the control the others
// know of none either.
func TestAReplacedMemberDoesNotSayThatTimestampsAreRefused(t *testing.T) {
	othersFollow := func(leader string) availability.Availability {
		o := healthyOverview()
		o.gotTimestamp = false
		o.Census = nil
		o.Members[0].Status.Leader = ""
		for _, m := range o.Members[1:] {
			m.Status.Leader = leader
			m.Status.Term++
		}
		o.findLeader()
		o.evaluate(today)
		return o.Timestamps
	}
	if got := othersFollow(""); got != availability.Unavailable {
		t.Fatalf("control: nobody leads, and it says that timestamps are %s", got)
	}
	if got := othersFollow("a"); got == availability.Unavailable {
		t.Errorf("four members follow a in a later term, and it says that timestamps are %s", got)
	}
}
