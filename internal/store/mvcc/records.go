package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// latest is a timestamp at which every version is visible.
const latest = math.MaxUint64

// lock is a transaction's claim on a key, with the value that it will have if the transaction
// commits.
type lock struct {
	*kvrpcpb.LockInfo
	value []byte
}

// version is a committed write: Type, StartTs and ShortValue. One of type Lock only excludes other
// writers. It also says where the last put or deletion before it is (see writeAt).
type version = kvrpcpb.MvccWrite

func decodeLock(record []byte) (*lock, error) {
	size, n := binary.Uvarint(record)
	if n <= 0 || size > uint64(len(record)-n) {
		return nil, errors.New("it is cut short")
	}
	l := &lock{LockInfo: new(kvrpcpb.LockInfo), value: record[n+int(size):]}
	return l, decodeSafely(record[n:n+int(size)], l.LockInfo)
}

// lockAt is nil for a key that is not locked.
func (a *access) lockAt(position []byte) *lock {
	record, found := a.stored(pebbleKey(position, kindLock))
	if !found {
		return nil
	}
	l, err := decodeLock(record)
	if err != nil {
		a.fail(fmt.Errorf("the lock at %x is corrupt: %w", position, err))
		return nil
	}
	return l
}

// lockOf is nil unless this transaction holds the lock.
func (a *access) lockOf(startTS uint64, position []byte) *lock {
	if l := a.lockAt(position); l != nil && l.LockVersion == startTS {
		return l
	}
	return nil
}

func (a *access) putLock(position []byte, l *lock) {
	info, err := l.Marshal()
	a.fail(err)
	record := binary.AppendUvarint(nil, uint64(len(info)))
	a.set(pebbleKey(position, kindLock), append(append(record, info...), l.value...))
}

// commitLock turns a lock into a version.
func (a *access) commitLock(position []byte, l *lock, commitTS uint64) {
	v := &version{Type: l.LockType, StartTs: l.LockVersion, ShortValue: l.value}
	plainBytes := v.Size()
	if v.Type == kvrpcpb.Op_Lock {
		v.LastChangeTs = a.lastChange(position, commitTS)
		v.VersionsToLastChange = hasLastChange
	}
	record, err := v.Marshal()
	a.fail(err)
	a.set(timedKey(position, kindVersion, commitTS), record)
	// Replicas of release 0.1.0 store no LastChangeTs, and all must end a step at the same key.
	a.changedBytes -= len(record) - plainBytes
	a.remove(pebbleKey(position, kindLock))
	a.Newest = max(a.Newest, commitTS)
	if a.IsReplay && bytes.Equal(l.Key, l.PrimaryLock) {
		a.set(timedKey(position, kindRollback, l.LockVersion), nil)
	}
}

// mayBeReplayed says that a commit may be one that a rebuild has made, after a later leader had
// rolled the transaction back. A rollback record beside the version marks that, until it is
// collected.
func (a *access) mayBeReplayed(position []byte, startTS uint64) bool {
	return startTS < a.Rebuilt && (startTS < a.Horizon || a.rolledBack(position, startTS))
}

// ofSecondary is the value of a rollback record that has replaced a secondary lock. Such a record
// is no verdict, since it may follow from a rebuild that has lost the primary's commit. Every other
// rollback record is empty, as are all that older releases wrote.
const ofSecondary = "s"

// rollBack frees the key from a transaction that has not committed there, and records that, so that
// a late prewrite is refused.
func (a *access) rollBack(position []byte, startTS uint64) {
	var record []byte
	if l := a.lockOf(startTS, position); l != nil {
		a.remove(pebbleKey(position, kindLock))
		if !bytes.Equal(l.Key, l.PrimaryLock) {
			record = []byte(ofSecondary)
		}
	}
	a.set(timedKey(position, kindRollback, startTS), record)
	a.changedBytes -= len(record) // Replicas of all releases must end a step at the same key.
}

func (a *access) rolledBackAsSecondary(position []byte, startTS uint64) bool {
	record, _ := a.stored(timedKey(position, kindRollback, startTS))
	return string(record) == ofSecondary
}

func (a *access) rolledBack(position []byte, startTS uint64) bool {
	_, found := a.stored(timedKey(position, kindRollback, startTS))
	return found
}

// versions is those committed at or before ts, newest first, with their commit timestamps.
func (a *access) versions(position []byte, ts uint64) iter.Seq2[uint64, *version] {
	return func(yield func(uint64, *version) bool) {
		for commitTS, record := range a.history(position, kindVersion, ts) {
			v := new(version)
			if a.exceedsReply(record) {
				return
			}
			if err := v.Unmarshal(record); err != nil {
				a.fail(fmt.Errorf("version %d at %x is corrupt: %w", commitTS, position, err))
				return
			}
			if !yield(commitTS, v) {
				return
			}
		}
	}
}

// committedAt is the commit timestamp of a transaction's write to this key, or 0 if there is none.
//
// A hot key may have gained millions of versions since startTS, but only the first can be that
// write. The transaction got its lock only because there was no version after its start, and nobody
// else could commit while it held the lock. After that, its version conflicts with every
// transaction that could commit below it.
func (a *access) committedAt(position []byte, startTS uint64) uint64 {
	if commitTS := a.keptCommit(position, startTS); commitTS != 0 {
		return commitTS
	}
	var first uint64
	lower := timedKey(position, kindVersion, latest)
	a.iterate(lower, timedKey(position, kindVersion, startTS), func(entries *pebble.Iterator) {
		if entries.Last() {
			first = timeOf(entries.Key())
		}
	})
	if first == 0 {
		return 0
	}
	for _, v := range a.versions(position, first) {
		if v.StartTs == startTS {
			return first
		}
		break
	}
	return 0
}

// hasLastChange, as a version's VersionsToLastChange, says that its LastChangeTs is set. Release
// 0.1.0 did not set it.
const hasLastChange = 1

// lastChange is a timestamp after which the key has no put or deletion, up to ts. It is 0 if the
// key has none at all.
func (a *access) lastChange(position []byte, ts uint64) uint64 {
	for commitTS, v := range a.versions(position, ts) {
		if v.Type != kvrpcpb.Op_Lock {
			return commitTS
		}
		if v.VersionsToLastChange == hasLastChange {
			return v.LastChangeTs
		}
	}
	return 0
}

// writeAt is the newest put or deletion that was committed at or before ts, or nil.
//
// A key that is often locked and seldom written has many versions of type Lock, so each of those
// points past the ones before it. The pointer stays true, since a version conflicts with every
// transaction that could commit below it. The write that it points to may have been collected or
// deleted, so the search goes on from there.
func (a *access) writeAt(position []byte, ts uint64) (commitTS uint64, _ *version) {
	for hasSkipped := true; hasSkipped; {
		hasSkipped = false
		for commitTS, v := range a.versions(position, ts) {
			if v.Type != kvrpcpb.Op_Lock {
				return commitTS, v
			}
			if v.VersionsToLastChange == hasLastChange && v.LastChangeTs < commitTS {
				ts = v.LastChangeTs
				hasSkipped = true
				break
			}
		}
	}
	return 0, nil
}

// valueAt is the committed value at ts and when it was committed, or 0 if the key had none.
func (a *access) valueAt(position []byte, ts uint64) (value []byte, commitTS uint64) {
	commitTS, v := a.writeAt(position, ts)
	if v == nil || v.Type != kvrpcpb.Op_Put {
		return nil, 0
	}
	return v.ShortValue, commitTS
}

// lastWrite is the newest put or deletion of a key. Its timestamps are 0 if there is none.
func (a *access) lastWrite(position []byte) (startTS, commitTS uint64, exists bool) {
	commitTS, v := a.writeAt(position, latest)
	return v.GetStartTs(), commitTS, v != nil && v.Type == kvrpcpb.Op_Put
}

func abort(format string, args ...any) *kvrpcpb.KeyError {
	return &kvrpcpb.KeyError{Abort: fmt.Sprintf(format, args...)}
}
