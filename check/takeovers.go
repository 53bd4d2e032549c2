package main

import (
	"fmt"
	"time"
)

// The scenario in this file moves the timestamp lease, and measures how far time jumps.

// longestJump is the 200 ms of docs/architecture.md, with some slack.
const longestJump = 250 * time.Millisecond

// takeOver fails the leader until another member has given a timestamp, and then for stayAway.
// Time must stay near the clock meanwhile, and while the leader returns.
func takeOver(fail, revive func(*machine), stayAway time.Duration) func(*lab) {
	return func(l *lab) {
		l.await("the clock's catching up with the timestamps", func() string {
			r := l.snapshot()
			if lead := r.lead(r.last(kindTimestamp)); lead > 0 {
				return fmt.Sprintf("they are %v ahead", lead)
			}
			return ""
		})
		leader := l.leaderFirst()[0]
		from := l.now()
		fail(leader)
		l.awaitTakeover()
		time.Sleep(stayAway)
		revive(leader)
		l.hold(2*second, "the leader may take the lease back")
		why := "a takeover from " + leader.name
		l.addWindow(window{Fact: takenOver, Why: why, From: from, To: l.now()})
		l.settle()
	}
}

// awaitTakeover looks more often than await does, so that the leader can return before an election.
func (l *lab) awaitTakeover() {
	failed := l.now()
	for r := l.snapshot(); r.last(kindTimestamp).Sent < failed; r = l.snapshot() {
		if l.now() > failed+longestStall {
			panic(abandoned{"live/stuck", fmt.Sprint("no takeover in ", longestStall)})
		}
		time.Sleep(2 * time.Millisecond)
	}
}

func (m *machine) unplug() { m.lab.isolate(m) }

func (m *machine) plugIn() { m.lab.heal() }

// lead returns how far a timestamp was ahead of the clock when it arrived.
func (r *record) lead(o op) time.Duration {
	return time.UnixMilli(int64(o.Value>>18)).Sub(r.Began) - o.Got
}

func judgeJumps(r *record, fail failFunc) {
	timestamps := r.answered(kindTimestamp)
	for _, w := range r.Windows {
		if w.Fact != takenOver {
			continue
		}
		for _, o := range timestamps {
			if o.within(w.From, w.To) && r.lead(o) > longestJump {
				fail(o.Got, "%v into %q, %+v is %v ahead", o.Got-w.From, w.Why, o, r.lead(o))
				break
			}
		}
	}
}
