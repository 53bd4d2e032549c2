package store

// Releases up to 0.1.1 stored raw keys. Nodes still keep, move and serve those, and apply the raw
// writes that old logs hold, but take no new ones. See kvapi/raw.go.

import (
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// rawWritesEndedLevel is the format level from which no node can run that takes a raw write.
const rawWritesEndedLevel = 2

// checkMayDropRawKeys refuses to delete raw keys while they can still be written. The deletion has
// no timestamp, so a late copy of it could undo such a write.
func checkMayDropRawKeys(request mvcc.Write, formatLevel int) error {
	_, isDrop := request.(*kvrpcpb.RawBatchDeleteRequest)
	if !isDrop || formatLevel >= rawWritesEndedLevel {
		return nil
	}
	// This is the one region error that clients hand to their caller at once.
	return refusal(errorpb.Error{
		Message: "raw keys can be dropped only once no node can write them again: " +
			"run `meridian upgrade finalize` first",
		RaftEntryTooLarge: new(errorpb.RaftEntryTooLarge),
	})
}

// forgetRecentWrites deletes the records by which release 0.1.1 recognised a repeated raw write.
func forgetRecentWrites(d *engine.Disk) {
	lower := engine.Key(engine.KeyRecent)
	upper := engine.Key(engine.KeyRecent + 1)
	hasAny := false
	d.Fail(engine.Scan(d.Batch, lower, upper, func(_, _ []byte) error {
		hasAny = true
		return nil
	}))
	if hasAny {
		d.Fail(d.Batch.DeleteRange(lower, upper, nil))
	}
}
