package placement

import (
	"context"

	"github.com/ledgerline/meridian/client/timestamp"
)

// A rebuild may lose the lock of any transaction that began before it, so no such transaction may
// commit afterwards, in any range. Package rebuild tells the nodes that exist. This file keeps the
// time of the last rebuild for those that join later.

const rebuildTimeKey = recordPrefix + "rebuild-time"

// loggedRebuildTime is what the log holds under rebuildTimeKey.
type loggedRebuildTime struct {
	Generation uint64              `json:"generation"`
	Time       timestamp.Timestamp `json:"time"`
}

// LogRebuildTime takes a timestamp, and logs it as the time of a rebuild.
func (l *Leader) LogRebuildTime(ctx context.Context) (timestamp.Timestamp, error) {
	now, err := l.member.Timestamp(ctx)
	if err != nil {
		return 0, l.asNotLeader(ctx, err)
	}
	return now, l.change(ctx, func() error {
		_, err := l.raiseRebuildTime(now)
		return err
	})
}

// RebuildTime is what a new node must take for the time of the last rebuild. It is 0 if there
// cannot have been one.
//
// A restore or a recovery may have made the log forget a rebuild. So the first call in such a
// generation logs the present time, which is later.
func (l *Leader) RebuildTime() (timestamp.Timestamp, error) {
	logged, err := l.loggedRebuildTime()
	if err != nil || l.fence.Generation == 1 || logged.Generation == l.fence.Generation {
		return logged.Time, err
	}
	l.recordsMu.Lock()
	defer l.recordsMu.Unlock()
	clockMillis, _ := l.member.OracleTime()
	return l.raiseRebuildTime(timestamp.At(clockMillis))
}

// raiseRebuildTime returns the time that the log then holds. The caller holds recordsMu.
func (l *Leader) raiseRebuildTime(to timestamp.Timestamp) (timestamp.Timestamp, error) {
	logged, err := l.loggedRebuildTime()
	if err != nil {
		return 0, err
	}
	raised := loggedRebuildTime{Generation: l.fence.Generation, Time: max(logged.Time, to)}
	return raised.Time, l.commit(map[string]any{rebuildTimeKey: raised})
}

func (l *Leader) loggedRebuildTime() (logged loggedRebuildTime, err error) {
	err = decodeRecord(l.record(rebuildTimeKey), rebuildTimeKey, &logged)
	return logged, err
}
