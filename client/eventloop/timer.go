package eventloop

import "time"

// timer calls a function. Its Loop's lock guards it.
//
// Nearly every retry's timer is stopped before it fires. In a process that sleeps between its
// calls, a Go timer is then a quarter of a call's cost, and it ends a linger up to 1 ms late. An
// alarm has neither fault. In a process that makes many calls at once, a Go timer is the cheaper
// and the more punctual. See journal/cheaper-client.md.
type timer struct {
	fire    func()
	goTimer *time.Timer
	// alarm is made at its first use, and stays nil where there are none.
	alarm *alarm
	// at is zero unless one of them is set. usesAlarm says which was last.
	at        time.Duration
	usesAlarm bool
}

func newTimer(fire func()) *timer {
	t := &timer{fire: fire, goTimer: time.AfterFunc(time.Hour, fire)}
	t.goTimer.Stop()
	return t
}

// setBy has the timer fire no later than at, which counts from began. maySleep says that the
// process may have nothing else to do until then, and so should not be woken early either.
func (t *timer) setBy(began time.Time, at time.Duration, maySleep bool) {
	if maySleep && t.alarm == nil {
		t.alarm = newAlarm(t.fire)
	}
	usesAlarm := maySleep && t.alarm != nil
	if usesAlarm != t.usesAlarm {
		t.stop()
		t.usesAlarm = usesAlarm
	}
	isSoonEnough := t.at != 0 && t.at <= at
	if at == t.at || (isSoonEnough && !usesAlarm) {
		return
	}
	t.at = at
	if wait := at - time.Since(began); usesAlarm {
		t.alarm.set(max(wait, 1))
	} else {
		t.goTimer.Reset(wait)
	}
}

// noteFired may be called for an earlier setting than the present one.
func (t *timer) noteFired(now time.Duration) {
	if t.at <= now {
		t.at = 0
	}
}

func (t *timer) stop() {
	switch {
	case t.at == 0: // Neither is set.
	case t.usesAlarm:
		t.alarm.set(0)
	default:
		t.goTimer.Stop()
	}
	t.at = 0
}

func (t *timer) close() {
	t.stop()
	if t.alarm != nil {
		t.alarm.close()
	}
}
