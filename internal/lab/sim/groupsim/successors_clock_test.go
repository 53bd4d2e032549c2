package groupsim

import (
	"strings"
	"testing"
	"time"
)

// The voter has restarted since the snapshot. It is put back, and takes the time from the leader's
// successor, which dies before its next heartbeat.
func TestAVoterThatIsPutBackDoesNotLendTheSuccessorsTimeToTheDeposedLeader(t *testing.T) {
	for seed, level := range seedsAtEachLevel(10) {
		w, snapshot := replayedTwice(seed, level, func(w *World) { w.Run(time.Second) })
		a, b, c := scene{w, t}.three()
		_, _, earlier := scene{snapshot, t}.three()
		c.Kill()
		c.Start()
		w.Run(3 * time.Second)
		scene{w, t}.letOnlyStand(b)
		w.Isolate(a)
		w.Run(200 * time.Millisecond)
		w.hideWhatWasApplied()
		c.putBackTo(earlier, 0)
		clock := func() int64 { return c.serving.ReplyToPoll(c.monotonic(), 0).ClockMillis }
		before := clock()
		w.RunUntil(50*time.Millisecond, func() bool { return clock() > before+1000 })
		b.Kill()
		w.Run(time.Second)
		if v := w.Violations(); v != nil {
			t.Errorf("level %d, seed %d: %s", level, seed, strings.Join(v, "\n"))
		}
	}
}
