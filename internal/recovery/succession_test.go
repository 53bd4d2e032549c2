package recovery

import (
	"testing"
	"time"
)

// Each group runs for a second. The storage nodes have read its first timestamp, which is the
// floor, and add that second.
func TestRestoresInQuickSuccessionDoNotAddUpToARefusal(t *testing.T) {
	wallMillis := int64(now)
	reachedMillis := wallMillis
	for i := range 20 {
		s := nodes(node(wallMillis, reachedMillis), node(wallMillis, reachedMillis))
		s.Holders = map[string]string{"1": "x", "2": "y"}
		s.OffByMillis = wallMillis
		p, err := s.Restoration(backup, members, wallMillis)
		if err != nil {
			t.Fatalf("restore %d is refused, though the clocks are right: %v", i+1, err)
		}
		if p.Timestamp.Millis() != reachedMillis+aboveMillis || (i == 0 && p.Wait != guessWait) {
			t.Fatalf("restore %d has the floor %d, and waits %v", i+1, p.Timestamp.Millis(), p.Wait)
		}
		if lead := p.Timestamp.Millis() - wallMillis - p.Wait.Milliseconds(); lead > 3000 {
			t.Fatalf("after restore %d, timestamps begin %d ms ahead", i+1, lead)
		}
		wallMillis += (p.Wait + time.Second).Milliseconds()
		reachedMillis = p.Timestamp.Millis() + 1000
	}
}

func TestNoWaitIsSpentOnALeadThatItCannotEnd(t *testing.T) {
	if wait := waitForClocks(now, 0, now-hour); wait != 0 {
		t.Errorf("clocks that are an hour behind cost %v", wait)
	}
	if wait := waitForClocks(now, now, now-40_000); wait != 0 {
		t.Errorf("a lead that the members have kept, and no node adds to, costs %v", wait)
	}
}

// An election held up the node's reading of the last floor, and the node counts from its request.
func TestALateReadingOfTheOracleAddsNoLead(t *testing.T) {
	s := nodes(node(now, now+marginMillis+2000), node(now, now))
	p, err := s.Restoration(backup, members, now)
	lead := p.Timestamp.Millis() - now - p.Wait.Milliseconds()
	if err != nil || lead > 3000 {
		t.Errorf("timestamps begin %d ms ahead, with the error %v", lead, err)
	}
}
