package mvcc

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/ledgerline/meridian/client/keycodec"
)

// A step of a DeleteRange is bounded by what it deletes. But it also passes over the other kind of
// key, and over Pebble's tombstones, and a full range has millions of those. The command itself
// cannot stop after so many: tombstones differ between replicas, and replicas of two releases must
// apply one log alike. So the leader reads the span first, outside its loop, and proposes it in
// portions. What lies between two portions had nothing to delete when it was read.

// maxPassedEntries is about the most that a portion holds, counting tombstones. Passing over them
// takes some 10 ms.
const maxPassedEntries = 1 << 16

// FirstPortion divides a DeleteRange of either kind. rest is nil if nothing is left to delete after
// first. A request that is small enough, or that Apply will refuse, is returned whole.
//
// first has the request's context and start, by which a copy of it is recognised (package resend).
func FirstPortion(
	ctx context.Context, data pebble.Reader, r Range, request Write,
) (first, rest Write, err error) {
	a := &access{data: data, Range: r}
	first = request
	switch req := request.(type) {
	case *kvrpcpb.RawDeleteRangeRequest:
		last, next, isLarge := a.findPortion(ctx, req.StartKey, req.EndKey, kindRaw)
		if isLarge {
			portion := *req
			portion.EndKey = successor(last)
			first = &portion
		}
		if next != nil {
			rest = &kvrpcpb.RawDeleteRangeRequest{StartKey: next, EndKey: req.EndKey}
		}
	case *kvrpcpb.DeleteRangeRequest:
		if req.NotifyOnly {
			break
		}
		last, next, isLarge := a.findPortion(ctx,
			keycodec.Encode(req.StartKey), endPosition(req.EndKey), kindLock, kindVersion)
		if isLarge {
			lastKey, _ := keyAt(last)
			portion := *req
			portion.EndKey = successor(lastKey)
			first = &portion
		}
		if next != nil {
			nextKey, _ := keyAt(next)
			rest = &kvrpcpb.DeleteRangeRequest{StartKey: nextKey, EndKey: req.EndKey}
		}
	}
	return first, rest, a.err
}

func successor(key []byte) []byte { return slices.Concat(key, []byte{0}) }

// findPortion says whether a span is too large for one portion. If so, the first portion ends with
// the position last. next is that of the next entry of those kinds, or nil if there is none.
func (a *access) findPortion(
	ctx context.Context, start, end []byte, kinds ...byte,
) (last, next []byte, isLarge bool) {
	a.touch(start)
	a.reach(end)
	if a.outside != nil {
		return nil, nil, false
	}
	last = start
	lower, upper := Span(start, end)
	a.iterate(lower, upper, func(entries *pebble.Iterator) {
		hasPassedTooMany := func() bool {
			return entries.Stats().InternalStats.PointCount > maxPassedEntries
		}
		for ok := entries.First(); ok && a.err == nil; ok = entries.Next() {
			position, kind, err := parseKey(entries.Key())
			a.fail(err)
			a.fail(ctx.Err())
			if !slices.Contains(kinds, kind) || slices.Equal(position, last) {
				continue
			}
			if hasPassedTooMany() {
				next = position
				break
			}
			last = position
		}
		isLarge = hasPassedTooMany()
	})
	return last, next, isLarge
}
