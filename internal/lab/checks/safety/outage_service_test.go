package safety

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/knownbug"
)

// The same promise, where the one node that has no replica of the range is dead.
func TestARangeServesInAnOutageBesideADeadOutsider(t *testing.T) {
	knownbug.Expect(t, "refused-in-outage", "is not served in the outage")
	s := startWithOutsiders(t, 1)
	_, cached, _ := s.leaderOf("x")
	s.mustWriteAlong(cached, "before the outage")
	s.Stores[3].Kill()
	s.Members[0].Freeze()
	defer s.Members[0].Thaw()
	for end := time.Now().Add(10 * time.Second); !s.writesAlong(cached); time.Sleep(time.Second) {
		if time.Now().After(end) {
			t.Fatal("a range whose nodes are all alive is not served in the outage")
		}
	}
}

// The same promise, where the wall clock of one of the range's nodes steps forward in the outage.
func TestARangeServesInAnOutageAfterAWallClockHasStepped(t *testing.T) {
	knownbug.Expect(t, "refused-in-outage", "is not served in the outage")
	s := startWithOutsiders(t, 0)
	_, cached, _ := s.leaderOf("x")
	s.mustWriteAlong(cached, "before the outage")
	s.Members[0].Kill()
	s.Stores[2].Host.SetWall(time.Minute)
	for end := time.Now().Add(3 * time.Second); !s.writesAlong(cached); time.Sleep(time.Second) {
		if time.Now().After(end) {
			t.Fatal("a range whose nodes are all alive is not served in the outage")
		}
	}
}
