package mvcc

import (
	"fmt"
	"iter"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// A command that a replica cannot apply is applied again at every restart, by every replica. So
// what a command costs must be bounded, and its length in the log says little about that: every
// lock repeats the primary key, and a commit names only keys but moves their values.
//
// Where the request decides the cost, Check refuses it before it is proposed. Where the stored data
// decides it, the command stops after stepBytes and leaves the remainder in Result.Rest.
// journal/request-limits.md has the reasons.

const (
	// MaxKeyBytes is TiKV's default limit. Encoded as a position, such a key can bound a range.
	MaxKeyBytes = 8 << 10
	// maxItems bounds each list in a request. Stock clients send at most 16 KiB of keys at a time.
	maxItems = 1 << 16
	// maxAppliedBytes bounds what the keys and values of one command become in the database.
	maxAppliedBytes = 32 << 20
	// stepBytes is where a command stops if it can be continued. It may pass this by one value.
	stepBytes = 4 << 20
	// entryBytes is charged for each entry besides its key and value, so that empty ones count.
	entryBytes = 64
	// maxWriteReplyBytes bounds what a write's reply quotes of the stored data. A prewrite leaves
	// out further errors, which the client meets as it retries.
	maxWriteReplyBytes = 256 << 10
)

// Check says why a request is too large to be served, whatever the range holds.
func Check(request any) error {
	var stored [][]byte // The keys that the request can add to the database.
	var items, extraBytes int
	switch r := request.(type) {
	case *kvrpcpb.PrewriteRequest:
		stored = append(stored, r.PrimaryLock)
		for _, m := range r.Mutations {
			stored = append(stored, m.GetKey())
			extraBytes += len(r.PrimaryLock) + len(m.GetKey()) + len(m.GetValue())
		}
	case *kvrpcpb.BatchRollbackRequest:
		stored = r.Keys
	case *kvrpcpb.CheckTxnStatusRequest:
		stored = append(stored, r.PrimaryKey)
	case *kvrpcpb.RawPutRequest:
		stored = append(stored, r.Key)
	case *kvrpcpb.RawCASRequest:
		stored = append(stored, r.Key)
	case *kvrpcpb.RawBatchPutRequest:
		for _, pair := range r.Pairs {
			stored = append(stored, pair.GetKey())
			extraBytes += len(pair.GetValue())
		}
	case *kvrpcpb.SplitRegionRequest:
		stored = r.SplitKeys
	case *kvrpcpb.ResolveLockRequest:
		items = max(len(r.Keys), len(r.TxnInfos))
	case *kvrpcpb.RawChecksumRequest:
		items = len(r.Ranges)
	case interface{ GetKeys() [][]byte }:
		items = len(r.GetKeys())
	}
	if r, ok := request.(interface{ GetContext() *kvrpcpb.Context }); ok {
		reader := r.GetContext()
		items = max(items, len(reader.GetResolvedLocks()), len(reader.GetCommittedLocks()))
	}
	items = max(items, len(stored))
	if items > maxItems {
		return fmt.Errorf("a request may list %d items, not %d: send fewer", maxItems, items)
	}
	appliedBytes := extraBytes
	for _, key := range stored {
		if len(key) > MaxKeyBytes {
			return fmt.Errorf("a key may have %d bytes, not %d", MaxKeyBytes, len(key))
		}
		appliedBytes += 2*len(key) + entryBytes // The encoding adds at most a third to a long key.
	}
	if appliedBytes > maxAppliedBytes {
		return fmt.Errorf("a write may store %d bytes, and this one would store %d: "+
			"send fewer keys at a time, or a shorter primary key", maxAppliedBytes, appliedBytes)
	}
	return nil
}

// stepIsFull says whether a command that can be continued should stop.
func (a *access) stepIsFull() bool { return a.changedBytes >= stepBytes }

// reply counts an item of a read's reply, and says whether the reply still fits.
func (a *access) reply(item interface{ Size() int }) bool {
	a.replyBytes += item.Size() + entryBytes
	return a.replyBytes <= a.maxReplyBytes
}

// distinct yields each key once. A command does not see its own changes, so it would repeat its
// work, and copy a value again, for every repetition of a key.
func distinct(keys [][]byte) iter.Seq[[]byte] {
	if len(keys) < 2 {
		return slices.Values(keys)
	}
	return func(yield func([]byte) bool) {
		seen := make(map[string]bool, len(keys))
		for _, key := range keys {
			if !seen[string(key)] && !yield(key) {
				return
			}
			seen[string(key)] = true
		}
	}
}
