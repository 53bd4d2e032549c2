package recovery

// A majority of the members that waits for a missing one recovers by itself, if the roll shows that
// this loses nothing (unattended.go). This file decides only when to try, and bears on no promise.
//
// A recovery is the last resort. It ends whatever the members have agreed on so far, and it needs
// more of the network than they do. But once the old generation has been ended, nothing else helps.

import (
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

const (
	// leastStuck leaves time for an election, and for members that start one after another.
	leastStuck = 10 * time.Second
	// afterReturn is the least wait once a majority is heard again. The rest, or a leader, may be
	// just behind, and a survey makes every storage node call every member.
	afterReturn = 2 * time.Second
	// mostStuck ends the patience with members that seem to get on, and yet find no leader.
	mostStuck = 40 * time.Second
	// afterPromise outlasts a recovery that another member has begun, and says that it carries on.
	afterPromise = time.Minute
	// A sign of life or of progress counts for signMemory, since congestion leaves gaps in them.
	signMemory = 5 * time.Second
	// The missing member may yet return, which is cheaper than a new generation. So the promise is
	// put off until the horizon has under shortWait to run, which costs no time. Slow wall clocks
	// can keep that from ever being so, and that patience too ends at mostStuck.
	shortWait = 2 * time.Second
	// stagger keeps the members from all trying at once. That would be safe, but could take longer.
	stagger      = 3 * time.Second
	retryRefused = 5 * time.Second
)

// Timer tells one member when to try a recovery without an operator. It reads no clock.
type Timer struct {
	now    time.Duration
	status leadership.Status
	// stuckSince is when the member last knew a leader, or heard of a new generation.
	stuckSince, notBefore time.Duration
	// heardUntil has, by name, the time until which a member counts as heard.
	heardUntil map[string]time.Duration
	// These bound the latest period in which the members have seemed on their way to a leader.
	progressSince, progressUntil time.Duration
	// Another member counts as carrying out a recovery until rivalUntil.
	rivalUntil time.Duration
}

// NewTimer takes the time on a monotonic clock.
func NewTimer(now time.Duration) *Timer {
	return &Timer{now: now, stuckSince: now, heardUntil: map[string]time.Duration{}}
}

// Observe takes the member's status, several times a second.
func (t *Timer) Observe(now time.Duration, status leadership.Status) {
	if status.Leader != "" || status.Generation != t.status.Generation {
		t.stuckSince = now
		t.progressUntil = 0
		clear(t.heardUntil)
	}
	t.now = now
	t.status = status
	_, hadMajority := t.placeAmongHeard()
	for _, m := range status.Members {
		if m.DiskHangs {
			t.giveUpOn(m)
		}
		if !m.Up || m.DiskHangs {
			continue
		}
		t.heardUntil[m.Name] = now + signMemory
		if m.Recovering && m.Name != status.Name {
			t.rivalUntil = now + signMemory
		}
	}
	_, isMajority := t.placeAmongHeard()
	if isMajority && !hadMajority && !t.hasEndedGeneration() {
		t.notBefore = max(t.notBefore, now+afterReturn)
	}
	if status.Progressing || t.hasAllThatItNeeds() {
		if now > t.progressUntil {
			t.progressSince = now
		}
		t.progressUntil = now + signMemory
	}
}

// giveUpOn takes a member that cannot write for a silent one. It may have found that out only by
// beginning a recovery, which the next member then takes over.
func (t *Timer) giveUpOn(m leadership.MemberStatus) {
	delete(t.heardUntil, m.Name)
	if m.Recovering {
		t.rivalUntil = 0
		t.stuckSince = min(t.stuckSince, t.now-leastStuck)
	}
}

// hasAllThatItNeeds says that every member is up, and that nothing bars a regrouping.
func (t *Timer) hasAllThatItNeeds() bool {
	stale := 0
	for _, m := range t.status.Members {
		if !m.Up || m.DiskHangs {
			return false
		}
		if m.DiskState == leadership.Stale {
			stale++
		}
	}
	isBarred := t.status.NeedsRecovery || t.status.VotersAreTooSlow
	return !isBarred && stale <= len(t.status.Members)/2
}

// IsDue says whether to try now. It must still say so when the survey has been made.
func (t *Timer) IsDue() bool {
	_, isMajority := t.placeAmongHeard()
	isProgressing := t.now < t.progressUntil && t.now-t.progressSince < mostStuck+t.ownStagger()
	switch {
	case !isMajority || t.now < t.notBefore || t.status.Leader != "":
		return false
	case t.hasEndedGeneration():
		return true
	case isProgressing:
		return false
	case t.now < t.rivalUntil:
		return t.stuckFor() >= afterPromise
	}
	return t.stuckFor() >= leastStuck
}

// PutsOff says whether a plan should be made again later, and not be carried out now.
func (t *Timer) PutsOff(plan Plan, surveyTook time.Duration) bool {
	// Machines that have lost their power make a survey take seconds, and two more are to come.
	spare := min(plan.Wait-shortWait-2*surveyTook, mostStuck-t.stuckFor())
	if spare <= 0 || t.hasEndedGeneration() {
		return false
	}
	t.notBefore = t.now + spare + t.ownStagger()
	return true
}

// NoteRefusal takes an attempt that has failed before it changed anything.
func (t *Timer) NoteRefusal() { t.notBefore = t.now + retryRefused }

// hasEndedGeneration says that this member has begun the latest recovery, and not finished it.
func (t *Timer) hasEndedGeneration() bool {
	self, _ := t.status.Member(t.status.Name)
	return self.Recovering
}

func (t *Timer) stuckFor() time.Duration { return t.now - t.stuckSince - t.ownStagger() }

func (t *Timer) ownStagger() time.Duration {
	place, _ := t.placeAmongHeard()
	return time.Duration(place) * stagger
}

// placeAmongHeard counts the members that this one hears and that come before it by name. A
// member that cannot write does not even count itself, and is in no majority.
func (t *Timer) placeAmongHeard() (place int, isMajority bool) {
	isHeard := func(m leadership.Member) bool { return t.now < t.heardUntil[m.Name] }
	members := t.status.Peers()
	for _, m := range members {
		if m.Name < t.status.Name && isHeard(m) {
			place++
		}
	}
	return place, t.now < t.heardUntil[t.status.Name] && members.CanRecoverWith(isHeard)
}
