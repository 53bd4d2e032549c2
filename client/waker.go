package client

import "time"

// waker calls fire when a retry or a delayed batch is due. The Client's lock guards it.
//
// Nearly every retry's timer is stopped before it fires. In a process that sleeps between its
// calls, a Go timer is then a quarter of a call's cost, which an alarm saves. In a process that
// makes many calls at once, a Go timer is the cheaper. See journal/cheaper-client.md.
type waker struct {
	// fire is nil in a polled client, whose waker only keeps the time.
	fire func()
	// moved, if set, tells a polled client's EventLoop of each change of at.
	moved func(at time.Duration)
	timer *time.Timer
	// alarm is made at its first use, and stays nil where there are none.
	alarm *alarm
	// at is zero unless one of them is set. usesAlarm says which.
	at        time.Duration
	usesAlarm bool
}

func newWaker(fire func()) waker {
	w := waker{fire: fire, timer: time.AfterFunc(time.Hour, fire)}
	w.timer.Stop()
	return w
}

// set replaces the time at which to fire. maySleep says that the process may have nothing else to
// do until then.
func (w *waker) set(now, at time.Duration, maySleep bool) {
	if at != w.at && w.moved != nil {
		w.moved(at)
	}
	if at == w.at || w.fire == nil {
		w.at = at
		return
	}
	if maySleep && w.alarm == nil {
		w.alarm = newAlarm(w.fire)
	}
	usesAlarm := maySleep && w.alarm != nil
	if usesAlarm != w.usesAlarm {
		w.stop()
	}
	w.at = at
	w.usesAlarm = usesAlarm
	if usesAlarm {
		w.alarm.set(max(at-now, 1))
	} else {
		w.timer.Reset(at - now)
	}
}

func (w *waker) stop() {
	if w.at != 0 && w.moved != nil {
		w.moved(0)
	}
	switch {
	case w.at == 0 || w.fire == nil: // Neither is set.
	case w.usesAlarm:
		w.alarm.set(0)
	default:
		w.timer.Stop()
	}
	w.at = 0
}

func (w *waker) close() {
	w.stop()
	if w.alarm != nil {
		w.alarm.close()
		w.alarm = nil
	}
}
