package placement

import (
	"math"
	"sync"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// A service safe point and a node's maintenance each last for a time, across changes of leader. If
// their deadlines were on the wall clock, one member with a wrong clock could end them at once. So
// deadlines are set on the cluster's uptime: a count that each leader takes from the consensus log,
// and advances while it leads. Time without a leader is not counted, so a deadline can come late,
// but never early.

const (
	// maxUptimeStep is the most that one tick of nodeRecordLoop, which takes a second, may add.
	// Even the monotonic clock can jump, as when a virtual machine is resumed.
	maxUptimeStep = 1500 * time.Millisecond
	// While any deadline is set, the uptime is logged each time that it has advanced by
	// loggedUptimeStep.
	loggedUptimeStep = 2 * time.Second
	// The lifetime of old versions is a deadline too, but one that is always set. So for its sake
	// the uptime is logged ever more seldom, once an unloggedShare-th of the term is missing.
	unloggedShare = 8
)

// uptime is the cluster's uptime as one leader counts it. It is safe for concurrent use.
type uptime struct {
	steady func() time.Duration

	mu sync.Mutex
	// counted was the uptime when the monotonic clock, steady, read tickedAt.
	counted, tickedAt time.Duration
}

func (u *uptime) now() time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.counted + min(u.steady()-u.tickedAt, maxUptimeStep)
}

func (u *uptime) tick() {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := u.steady()
	u.counted += min(now-u.tickedAt, maxUptimeStep)
	u.tickedAt = now
}

// after returns the deadline that is lasting from now.
func (u *uptime) after(lasting time.Duration) time.Duration {
	return deadlineAfter(u.now(), lasting)
}

// deadlineAfter saturates at about 292 years.
func deadlineAfter(now, lasting time.Duration) time.Duration {
	return now + min(lasting, math.MaxInt64-now)
}

func (l *Leader) loadUptime(records map[string][]byte) error {
	err := decodeRecord(records, uptimeKey, &l.loggedUptime)
	l.uptime = &uptime{steady: l.now, counted: l.loggedUptime, tickedAt: l.now()}
	l.beganAt = l.loggedUptime
	return err
}

// logUptime writes the uptime to the log, so that the next leader goes on from here. The caller
// holds recordsMu.
func (l *Leader) logUptime() error {
	now := l.uptime.now()
	if now-l.loggedUptime < loggedUptimeStep || !(l.hasDeadlines() || l.lifetimeWouldSlip(now)) {
		return nil
	}
	if err := l.commit(map[string]any{uptimeKey: now}); err != nil {
		return err
	}
	l.loggedUptime = now
	return nil
}

// lifetimeWouldSlip says that too much of this term would not count towards the lifetime of old
// versions, if it ended now.
func (l *Leader) lifetimeWouldSlip(now time.Duration) bool {
	record, _ := l.gcRecord() // It was readable when the term began.
	return record.IsOn() && now-l.loggedUptime >= (now-l.beganAt)/unloggedShare
}

func (l *Leader) hasDeadlines() (found bool) {
	points, _ := l.safePoints()
	for _, point := range points.Services {
		found = found || point.Deadline < math.MaxInt64
	}
	l.ranges.with(func(*rangemap.Map) {
		for _, node := range l.nodes {
			found = found || node.Record.Maintenance
		}
	})
	return found || l.awaitsLeases()
}
