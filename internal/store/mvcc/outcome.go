package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
)

// Outcome is what a primary key says of its transaction. The zero value is no answer.
type Outcome struct {
	// IsDecided says that the transaction has ended. CommitTS is then 0 if it was rolled back.
	IsDecided bool
	CommitTS  uint64
	// MinCommitTS is the earliest timestamp at which an undecided transaction can commit.
	MinCommitTS uint64
	// OtherPrimary is set if the key's lock names another as the primary, as only a faulty client's
	// does.
	OtherPrimary *string
}

// OutcomeAt reads a transaction's outcome at its primary key. It calls a forgotten transaction
// rolled back, which is true only of a lock that is still there (see kvapi/latelocks.go).
func OutcomeAt(data pebble.Reader, r Range, primary []byte, startTS uint64) (Outcome, error) {
	a := &access{data: data, Range: r}
	position := keycodec.Encode(primary)
	if !a.contains(position) {
		return Outcome{}, nil
	}
	outcome := Outcome{MinCommitTS: startTS + 1}
	if l := a.lockOf(startTS, position); l == nil {
		outcome.CommitTS = a.committedAt(position, startTS)
		outcome.IsDecided = outcome.CommitTS != 0 || a.rolledBack(position, startTS) ||
			startTS < a.Horizon
	} else {
		outcome.MinCommitTS = max(outcome.MinCommitTS, l.MinCommitTs)
		if !bytes.Equal(l.PrimaryLock, primary) {
			outcome.OtherPrimary = new(string(l.PrimaryLock))
		}
	}
	return outcome, a.err
}

// PrimaryLock returns a transaction's lock on a key, or nil if that is not its primary lock. It
// also says whether the key is in the range.
func PrimaryLock(
	data pebble.Reader, r Range, key []byte, startTS uint64,
) (_ *kvrpcpb.LockInfo, isHere bool, _ error) {
	a := &access{data: data, Range: r}
	position := keycodec.Encode(key)
	if !a.contains(position) {
		return nil, false, nil
	}
	if l := a.lockOf(startTS, position); l != nil && bytes.Equal(l.PrimaryLock, key) {
		return l.LockInfo, true, a.err
	}
	return nil, true, a.err
}

// LocksOn returns the locks that some keys have, as the reply to a ScanLock. It stops at limit
// locks, and also returns the keys that it has not looked at.
func LocksOn(data pebble.Reader, r Range, keys [][]byte, limit int) (Result, [][]byte, error) {
	a := &access{data: data, Range: r}
	reply := new(kvrpcpb.ScanLockResponse)
	for ; len(keys) > 0 && len(reply.Locks) < limit; keys = keys[1:] {
		if l := a.lockAt(a.touch(keycodec.Encode(keys[0]))); l != nil {
			reply.Locks = append(reply.Locks, l.LockInfo)
		}
	}
	return a.result(reply), keys, a.err
}
