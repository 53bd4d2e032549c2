package safety

import (
	"testing"
	"time"
)

// Storage nodes serve through the first 40 s of an outage of the coordinator. Here the one node
// that has no replica of the range is dead.
func TestARangeServesInAnOutageBesideADeadOutsider(t *testing.T) {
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
