package store

import (
	"context"
	"errors"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/kvapi"
	"github.com/ledgerline/meridian/internal/store/mvcc"
)

// This file keeps transactions from going on across `meridian range recover`, which may have lost
// any of their locks, commits or rollbacks in the rebuilt keys.
//
// Every node stores the time of the last rebuild before any new range is made, and a node that
// joins later gets it from the coordinator. A rebuilt range also has the time of its own rebuild,
// as a watermark.

// raiseRebuildTime adds a later time to the iteration's batch. It takes effect at once, since
// nothing that this iteration proposes leaves before the batch is on the disk.
func (h *rebuildHistory) raiseRebuildTime(to uint64, disk *engine.Disk) {
	if to <= h.time {
		return
	}
	h.time = to
	disk.SetNumbers(engine.Key(engine.KeyRebuildTime), &to)
	disk.MustSync = true
}

// checkSpansRebuild judges a write that is about to be proposed.
func (h *rebuildHistory) checkSpansRebuild(
	ctx context.Context, r *replica, request mvcc.Write,
) error {
	if err := checkBeganAfterRebuild(r, request); err != nil {
		return err
	}
	commit, commits := request.(*kvrpcpb.CommitRequest)
	if commits && commit.StartVersion < h.time && !kvapi.CommitsNoPrimary(ctx) {
		return kvapi.ErrSpansRebuild
	}
	return nil
}

// checkBeganAfterRebuild keeps a transaction from going on across a rebuild of r's keys. That may
// have lost its rollback, and left its primary key's lock, or nothing that refuses a late prewrite.
// It would then commit without the keys that were rolled back in other ranges.
//
// The rebuild may as well have lost its commit, so a commit is not told that it has failed. The
// locks are left to whoever meets them.
func checkBeganAfterRebuild(r *replica, request mvcc.Write) error {
	const why = "the transaction began before `meridian range recover` rebuilt its keys"
	switch req := request.(type) {
	case *kvrpcpb.PrewriteRequest:
		if req.StartVersion < r.Watermarks.Rebuilt {
			// This is the one region error that clients hand to their caller at once.
			return refusal(errorpb.Error{
				Message:           why + ": run it again",
				RaftEntryTooLarge: &errorpb.RaftEntryTooLarge{RegionId: r.id()},
			})
		}
	case *kvrpcpb.CommitRequest:
		if req.StartVersion < r.Watermarks.Rebuilt {
			return errors.New(why)
		}
	}
	return nil
}
