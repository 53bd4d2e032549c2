package mvcc

// A node that is away may have the lock of a transaction that has long been committed. If `meridian
// range recover` makes that replica the only one, the lock needs its primary's record again. So
// while such a node may return, a collection leaves a small record for each version that it
// removes. Package gc has the argument.
//
// That record takes the place of the transaction's rollback record, and its value is the commit
// timestamp. An older release takes it for a rollback record below the horizon, and treats that
// just like none. So this needs no format level.

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// KeepFrom is the start timestamp from which a collection keeps the outcomes of transactions. If it
// is 0, none are kept.
type KeepFrom uint64

// Limit is the start timestamp below which a collection at safePoint forgets outcomes.
func (k KeepFrom) Limit(safePoint uint64) uint64 {
	if k == 0 {
		return safePoint
	}
	return min(uint64(k), safePoint)
}

const keptCommitBytes = 8

// keepCommit is called for each entry that a collection removes.
func (a *access) keepCommit(position []byte, at *pebble.Iterator, keep KeepFrom) {
	commitTS := timeOf(at.Key())
	if keep == 0 || commitTS <= uint64(keep) ||
		!bytes.HasPrefix(at.Key(), pebbleKey(position, kindVersion)) {
		return
	}
	var v version
	if v.Unmarshal(at.Value()) != nil || v.StartTs < uint64(keep) {
		return
	}
	record := binary.BigEndian.AppendUint64(nil, commitTS)
	plainBytes := a.changedBytes
	a.set(timedKey(position, kindRollback, v.StartTs), record)
	a.changedBytes = plainBytes // Replicas of all releases must end a step at the same key.
}

// keptCommit is the commit timestamp of a transaction whose version has been collected, or 0.
func (a *access) keptCommit(position []byte, startTS uint64) uint64 {
	if startTS >= a.Horizon {
		return 0
	}
	record, _ := a.stored(timedKey(position, kindRollback, startTS))
	if len(record) != keptCommitBytes {
		return 0
	}
	return binary.BigEndian.Uint64(record)
}
