package recovery

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPlanTellsOfALeadThatOtherBackupsMayLack(t *testing.T) {
	for lead, isTold := range map[int64]bool{0: false, hour / 2: true} {
		p, err := nodes().Restoration(backup.WithLead(lead), members, now)
		if err != nil || strings.Contains(fmt.Sprint(p.Caveats), "add that to --off-by") != isTold {
			t.Errorf("with a lead of %d ms, the plan says %q (%v)", lead, p.Caveats, err)
		}
	}
}

func TestATimeWithALeadIsTakenOnceItHasPassed(t *testing.T) {
	s := nodes()
	s.OffByMillis = now + hour/2
	_, err := s.Restoration(backup, members, now)
	if !strings.Contains(fmt.Sprint(err), "wait until it has passed") {
		t.Errorf("the refusal is %v", err)
	}
	p, err := s.Restoration(backup, members, s.OffByMillis)
	if err != nil || p.Timestamp.Millis() <= s.OffByMillis {
		t.Errorf("the floor is not above the time: %+v (%v)", p, err)
	}
}
