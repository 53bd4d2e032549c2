package rawkeys

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// A page is what one transaction copies, so these bound the command's memory and an iteration of a
// node's loop. A page passes maxPageBytes only if it has a single key.
const (
	maxPageKeys  = 2048
	maxPageBytes = 4 << 20
)

type pair = *kvrpcpb.KvPair

// pageFrom returns the next raw keys from start on, in order. It returns none only if there are no
// more.
func (c *Cluster) pageFrom(ctx context.Context, start []byte) ([]pair, error) {
	for {
		page, end, err := c.scanRange(ctx, start)
		if _, isRefused := errors.AsType[finalRefusal](err); isRefused && c.scanLimit > 1 {
			c.scanLimit = max(c.scanLimit/16, 1) // The reply would have been too large.
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("cannot read the raw keys from %.64q on: %w", start, err)
		}
		if len(page) > 0 || len(end) == 0 {
			return c.trim(page), nil
		}
		start = end
	}
}

// scanRange reads from start to at most the end of its range, which it also returns.
func (c *Cluster) scanRange(
	ctx context.Context, start []byte,
) (page []pair, end []byte, err error) {
	err = c.atLeader(ctx, start, func(ctx context.Context, to replica) (*errorpb.Error, error) {
		reply, err := to.node.RawScan(ctx, &kvrpcpb.RawScanRequest{
			Context: to.header, StartKey: start, EndKey: to.end, Limit: uint32(c.scanLimit),
		})
		page = reply.GetKvs()
		end = to.end
		return reply.GetRegionError(), err
	})
	if err != nil {
		return nil, nil, err
	}
	// A node whose certificate is stolen must not be believed about the keys of other ranges.
	for _, p := range page {
		if bytes.Compare(p.Key, start) < 0 || (len(end) > 0 && bytes.Compare(p.Key, end) >= 0) {
			return nil, nil, fmt.Errorf("a node has sent the key %.64q, which it was not asked for",
				p.Key)
		}
		start = after(p.Key)
	}
	return page, end, nil
}

// trim cuts a page to maxPageBytes, and fits the next scan to the size of these keys.
func (c *Cluster) trim(page []pair) []pair {
	size := 0
	for i, p := range page {
		size += len(p.Key) + len(p.Value)
		if size > maxPageBytes && i > 0 {
			c.scanLimit = i
			return page[:i]
		}
	}
	if 2*size < maxPageBytes {
		c.scanLimit = min(2*c.scanLimit, maxPageKeys)
	}
	return page
}

// eachPage visits all raw keys.
func (c *Cluster) eachPage(ctx context.Context, visit func([]pair) error) error {
	var start []byte
	for {
		page, err := c.pageFrom(ctx, start)
		if err != nil || len(page) == 0 {
			return err
		}
		if err := visit(page); err != nil {
			return err
		}
		start = after(page[len(page)-1].Key)
	}
}

// after is the least key above key.
func after(key []byte) []byte { return slices.Concat(key, []byte{0}) }
