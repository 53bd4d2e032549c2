package suspicion

import (
	"testing"
	"time"
)

const tick = 100 * time.Millisecond

func (d *Detector) pass(length time.Duration) (challenges int) {
	for range length / tick {
		challenges += len(d.Tick(tick, 0, func(uint64) bool { return true }))
	}
	return challenges
}

// patience is how long node 1 may now leave a challenge unanswered. It then returns from the dead.
func (d *Detector) patience() (waited time.Duration) {
	d.pass(quiet)
	for d.Doubt(1); !d.IsSuspect(1); waited += tick {
		d.pass(tick)
	}
	d.pass(DeadAfter)
	d.Hear(1, true)
	return waited - tick
}

func TestASlowPeerGetsMoreTimeForAWhile(t *testing.T) {
	var d Detector
	for range 2 {
		if got := d.patience(); got != minPatience {
			t.Errorf("a peer that was never slow gets %v", got)
		}
	}
	d.pass(quiet)
	d.Doubt(1)
	d.pass(400 * time.Millisecond)
	d.Hear(1, true)
	if got := d.patience(); got < time.Second {
		t.Errorf("a slow peer gets %v", got)
	}
	d.pass(time.Minute)
	if got := d.patience(); got != minPatience {
		t.Errorf("a minute later it gets %v", got)
	}
}

func TestOnlyAPeerThatWasDoubtedIsChallengedAndNotOften(t *testing.T) {
	var d Detector
	d.Hear(1, true)
	if d.Doubt(1) || d.pass(time.Minute) > 0 || d.IsSuspect(1) {
		t.Error("a peer was challenged without a reason")
	}
	if !d.Doubt(1) {
		t.Error("a quiet peer was not challenged")
	}
	if repeats := d.pass(time.Minute); d.Doubt(1) || repeats < 60 || repeats > 70 {
		t.Errorf("the challenge was repeated %d times in a minute", repeats)
	}
}

func TestAPeerWhoseLoopIsHeardIsOnlyASuspect(t *testing.T) {
	var d Detector
	d.Doubt(1)
	for range 10 {
		d.Hear(1, false)
		d.pass(time.Second)
	}
	if !d.IsSuspect(1) || d.IsHung(1) {
		t.Errorf("it is a suspect: %v, and hung: %v", d.IsSuspect(1), d.IsHung(1))
	}
	d.pass(DeadAfter)
	if !d.IsHung(1) {
		t.Error("a silent loop is not taken for hung")
	}
}
