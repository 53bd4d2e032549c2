package rawkeys

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/txn"
	"github.com/ledgerline/meridian/internal/pdext"
)

// Drop deletes the raw keys whose copies exist after a finished conversion.
func (c *Cluster) Drop(ctx context.Context, tell Progress) (Report, error) {
	if err := c.checkWritesHaveEnded(ctx); err != nil {
		return Report{}, err
	}
	r, err := c.readRecord(ctx)
	if err != nil {
		return Report{}, err
	}
	if r == nil {
		// A run that was told nothing may have dropped everything, and so may be repeated.
		if page, err := c.pageFrom(ctx, nil); err != nil || len(page) == 0 {
			return Report{}, err
		}
	}
	if r == nil || r.Stage == copying {
		return Report{}, refuse("the raw keys have not all been converted: " +
			"run `meridian raw convert` first, or add --unconverted to lose them")
	}
	if r.Stage == checked {
		if err := c.checkUnchanged(ctx, r, tell); err != nil {
			return Report{}, err
		}
		if err := c.advance(ctx, r, dropping); err != nil {
			return Report{}, err
		}
	}
	return c.dropAll(ctx, tell, func(page []pair, report *Report) ([][]byte, error) {
		return c.keysWithCopies(ctx, r, page, report)
	})
}

// keysWithCopies returns those keys of a page that may be dropped, and counts the others. A copy
// that an application has deleted looks just like one that was lost with its range, and in the
// second case the raw key is all that remains.
func (c *Cluster) keysWithCopies(
	ctx context.Context, r *record, page []pair, report *Report,
) (keys [][]byte, _ error) {
	var copies [][]byte
	for _, p := range page {
		if r.fits(p) {
			copies = append(copies, r.copyOf(p))
		}
	}
	now, err := c.db.Timestamp(ctx)
	if err != nil {
		return nil, err
	}
	existing, err := c.db.Snapshot(now).BatchGet(ctx, copies)
	if err != nil {
		return nil, err
	}
	for _, p := range page {
		if !r.fits(p) {
			report.Left++
		} else if _, isCopied := existing[string(r.copyOf(p))]; isCopied {
			keys = append(keys, p.Key)
		} else {
			report.Uncopied++
		}
	}
	return keys, nil
}

// Discard deletes all raw keys, whether they have been converted or not.
func (c *Cluster) Discard(ctx context.Context, tell Progress) (Report, error) {
	if err := c.checkWritesHaveEnded(ctx); err != nil {
		return Report{}, err
	}
	r, err := c.readRecord(ctx)
	if r != nil && r.Stage == checked {
		// If this run is interrupted, the next must not take its deletions for raw writes.
		err = c.advance(ctx, r, dropping)
	}
	if err != nil {
		return Report{}, err
	}
	return c.dropAll(ctx, tell, func(page []pair, _ *Report) (keys [][]byte, _ error) {
		for _, p := range page {
			keys = append(keys, p.Key)
		}
		return keys, nil
	})
}

// checkWritesHaveEnded refuses while a node may take raw writes, which would be dropped unseen. It
// asks with two deletions of no keys. A node of this release refuses the first, and takes the
// second only once the upgrade has been finalized.
func (c *Cluster) checkWritesHaveEnded(ctx context.Context) error {
	err := c.deleteKeys(ctx, nil, nil, "")
	if err == nil {
		return refuse("a storage node still takes raw writes: upgrade all nodes, " +
			"and run `meridian upgrade finalize`")
	}
	if _, isRefused := errors.AsType[Refusal](err); !isRefused {
		return err
	}
	return c.deleteKeys(ctx, nil, nil, pdext.RawDropSource)
}

// dropAll deletes the keys that choose returns for each page.
func (c *Cluster) dropAll(
	ctx context.Context, tell Progress, choose func([]pair, *Report) ([][]byte, error),
) (report Report, _ error) {
	err := c.eachPage(ctx, func(page []pair) error {
		for _, p := range page {
			report.Keys++
			report.Bytes += int64(len(p.Key) + len(p.Value))
		}
		tell("dropping", report.Keys)
		keys, err := choose(page, &report)
		if err != nil || len(keys) == 0 {
			return err
		}
		return c.deleteKeys(ctx, keys[0], keys, pdext.RawDropSource)
	})
	if err != nil {
		return report, err
	}
	_, err = c.changeRecord(ctx, func(_ *txn.Txn, r *record) (*record, error) {
		if r == nil || report.Left+report.Uncopied == 0 {
			return nil, nil
		}
		r.Stage = dropped
		return r, nil
	})
	return report, err
}

// deleteKeys deletes ascending keys, beginning in the range that holds position.
func (c *Cluster) deleteKeys(
	ctx context.Context, position []byte, keys [][]byte, source string,
) error {
	var count int
	var objection string
	send := func(ctx context.Context, to replica) (*errorpb.Error, error) {
		count = len(keys)
		if len(to.end) > 0 { // The range may have been split since the keys were read.
			count, _ = slices.BinarySearchFunc(keys, to.end, bytes.Compare)
		}
		to.header.RequestSource = source
		request := &kvrpcpb.RawBatchDeleteRequest{Context: to.header, Keys: keys[:count]}
		reply, err := to.node.RawBatchDelete(ctx, request)
		objection = reply.GetError()
		return reply.GetRegionError(), err
	}
	err := c.atLeader(ctx, position, send)
	if final, isFinal := errors.AsType[finalRefusal](err); isFinal {
		objection = final.message
	}
	switch {
	case objection != "":
		return Refusal{objection}
	case err != nil || count == len(keys):
		return err
	}
	return c.deleteKeys(ctx, keys[count], keys[count:], source)
}
