package gc

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

func TestAHoldLastsForItsTimeAndThenLapses(t *testing.T) {
	for _, within := range []time.Duration{MinLifetime, maxLapse} {
		var reports Reports
		reports.Note(Hold{5, "dead"})
		for age := time.Duration(0); age < 2*maxLapse; age += TickEvery {
			want := Hold{9, "alive"}
			reports.Note(want)
			reports.Note(Hold{})
			if age <= within {
				want = Hold{5, "dead"}
			}
			if got := reports.Oldest(within); got != want {
				t.Fatalf("after %v of %v, the oldest hold is %v", age, within, got)
			}
			reports.Tick()
		}
	}
}

func at(uptime time.Duration) timestamp.Timestamp { return timestamp.At(uptime.Milliseconds()) }

// A gateway begins a transaction after one day, and never ends it.
func TestTheSafePointIsNeverEarlyAndNeverMuchTooLate(t *testing.T) {
	const day = 24 * time.Hour
	for _, policy := range []Policy{DefaultPolicy, {Lifetime: time.Hour}, {7 * day, 3 * day}} {
		s := Schedule{Policy: policy}
		var safePoint timestamp.Timestamp
		slack := 2*s.Interval() + (s.Lifetime+s.MaxHold)/30
		for now := s.Interval(); now < 30*day; now += s.Interval() {
			var hold Hold
			if now > day {
				hold.Timestamp = at(day)
			}
			safePoint = max(safePoint, s.Advance(Sample{at(now), now}, hold))
			s.NoteCleared(safePoint)
			want := min(now-s.Lifetime, max(day, now-s.Lifetime-s.MaxHold))
			if safePoint > at(want) || safePoint < at(want-slack) {
				t.Fatalf("%+v: at %v the safe point is at %v, and not at %v", policy, now,
					time.Duration(safePoint.Millis())*time.Millisecond, want)
			}
			if overdue := s.Overdue(now); (overdue - (now - s.Lifetime - want)).Abs() > slack {
				t.Fatalf("%+v: at %v it is called %v overdue", policy, now, overdue)
			}
			if len(s.Samples) > maxSamples {
				t.Fatalf("the record has %d samples", len(s.Samples))
			}
		}
	}
}
