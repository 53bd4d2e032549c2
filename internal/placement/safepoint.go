package placement

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
)

const (
	maxHolds = 256
	// The log is no general store: etcd's API is here for the few small keys that TiKV's clients keep.
	maxEtcdKeys  = 256
	maxEtcdBytes = 4 << 10
)

// safePoints says which old versions of data may be collected.
type safePoints struct {
	// Collected only rises. No snapshot below it can be read.
	Collected uint64 `json:"collected"`
	// Holds are by the name of a service, such as a backup, that still reads at a timestamp.
	Holds map[string]Hold `json:"holds,omitempty"`
}

// Hold keeps the safe point from passing a timestamp.
type Hold struct {
	Service   string `json:"service"`
	Timestamp uint64 `json:"timestamp"`
	// Expires is in Unix seconds.
	Expires int64 `json:"expires"`
}

func (l *Leader) safePoints() (safePoints, error) {
	var points safePoints
	err := decodeRecord(l.member.Records(safePointsKey), safePointsKey, &points)
	if points.Holds == nil {
		points.Holds = map[string]Hold{}
	}
	maps.DeleteFunc(points.Holds, func(_ string, h Hold) bool { return h.Expires < l.wall().Unix() })
	return points, err
}

// SafePoint returns the timestamp below which old versions may be collected.
func (l *Leader) SafePoint(ctx context.Context) (uint64, error) {
	points, err := l.safePoints()
	return points.Collected, l.Confirmed(ctx, err)
}

// RaiseSafePoint raises the safe point toward to, as far as the holds allow, and returns where it now is.
func (l *Leader) RaiseSafePoint(ctx context.Context, to uint64) (now uint64, err error) {
	err = l.change(ctx, func() error {
		points, err := l.safePoints()
		for _, hold := range points.Holds {
			to = min(to, hold.Timestamp)
		}
		if now = points.Collected; err != nil || to <= now {
			return err
		}
		now, points.Collected = to, to
		return l.commit(map[string]any{safePointsKey: points})
	})
	return now, err
}

// HoldSafePoint sets a service's hold for some seconds, or drops it if they are not positive. It returns the
// lowest hold, which is above timestamp if that was already past and so was not held.
func (l *Leader) HoldSafePoint(ctx context.Context, service string, timestamp uint64, seconds int64) (lowest Hold, err error) {
	err = l.change(ctx, func() error {
		points, err := l.safePoints()
		if err != nil {
			return err
		}
		lowest = Hold{Service: "gc_worker", Timestamp: points.Collected, Expires: math.MaxInt64}
		if seconds > 0 && timestamp < points.Collected {
			return nil
		}
		delete(points.Holds, service)
		if seconds > 0 {
			now := l.wall().Unix()
			points.Holds[service] = Hold{service, timestamp, now + min(seconds, math.MaxInt64-max(now, 0))}
		}
		if service == "" || len(service) > maxNameBytes || len(points.Holds) > maxHolds {
			return fmt.Errorf("%w: at most %d services may hold the safe point, each with a name of 1 to %d bytes", ErrInvalid, maxHolds, maxNameBytes)
		}
		if len(points.Holds) > 0 {
			lowest = slices.MinFunc(slices.Collect(maps.Values(points.Holds)), func(a, b Hold) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		}
		return l.commit(map[string]any{safePointsKey: points})
	})
	return lowest, err
}

// EtcdKeys returns all the keys that clients have put through etcd's API, with their values.
func (l *Leader) EtcdKeys(ctx context.Context) (map[string][]byte, error) {
	records, values := l.member.Records(etcdPrefix), map[string][]byte{}
	for key := range records {
		var value []byte
		if err := decodeRecord(records, key, &value); err != nil {
			return nil, err
		}
		values[key[len(etcdPrefix):]] = value
	}
	return values, l.Confirm(ctx)
}

// PutEtcdKey sets one such key.
func (l *Leader) PutEtcdKey(ctx context.Context, key string, value []byte) error {
	return l.change(ctx, func() error {
		records := l.member.Records(etcdPrefix)
		records[etcdPrefix+key] = value
		if key == "" || len(key)+len(value) > maxEtcdBytes || len(records) > maxEtcdKeys {
			return fmt.Errorf("%w: this is not etcd, and keeps only %d keys of 1 to %d bytes", ErrInvalid, maxEtcdKeys, maxEtcdBytes)
		}
		return l.commit(map[string]any{etcdPrefix + key: value})
	})
}
