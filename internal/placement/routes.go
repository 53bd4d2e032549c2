package placement

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/placement/mirror"
)

// scanSlice ranges are copied under one hold of the view's lock.
const scanSlice = 512

// Routes reads the view for one answer. What it returns is the caller's to keep.
type Routes struct {
	leader *Leader
	// newest is the latest change of route among those read.
	newest atlas.Stamp
	// unreported is a range among them that has not reported in this term, or 0.
	unreported atlas.RangeID
}

func (l *Leader) gather() {
	open := sync.OnceFunc(func() { close(l.gathered) })
	for l.ctx.Err() == nil {
		switch err := l.mirror.Gather(l.ctx); {
		case err == nil:
			l.unsure.Store(false)
			open()
			return
		case errors.Is(err, mirror.ErrForgotten) && !l.unsure.Swap(true):
			slog.Warn("a range has no route until it has reported", "why", err)
			open()
		}
	}
}

// Route runs read, and returns nil once what it read may be given out: no later leader will answer with
// anything older, and this one still led after reading it.
func (l *Leader) Route(ctx context.Context, read func(*Routes)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(l.ctx, func() { cancel(ErrNotLeader) })()
	select {
	case <-l.gathered:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	routes, unsure := Routes{leader: l}, l.unsure.Load()
	read(&routes)
	if unsure && routes.unreported != 0 {
		return fmt.Errorf("range %d %w, and %v: try again, and if this lasts, start or remove that member",
			routes.unreported, ErrUnreported, mirror.ErrForgotten)
	}
	if err := l.mirror.AwaitShared(ctx, routes.newest); err != nil {
		return err
	}
	if err := l.Confirm(ctx); err != nil {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	}
	return nil
}

// At returns the range that holds key, or nil if none is known.
func (r *Routes) At(key []byte) *atlas.Range {
	return r.one(func(v *atlas.View) (atlas.Range, bool) { return v.At(key) })
}

// Before returns the left neighbour of the range that holds key, or nil.
func (r *Routes) Before(key []byte) *atlas.Range {
	return r.one(func(v *atlas.View) (atlas.Range, bool) { return v.Before(key) })
}

// ByID returns a range, or nil.
func (r *Routes) ByID(id atlas.RangeID) *atlas.Range {
	return r.one(func(v *atlas.View) (atlas.Range, bool) { return v.Range(id) })
}

func (r *Routes) one(find func(*atlas.View) (atlas.Range, bool)) (found *atlas.Range) {
	r.leader.mirror.With(func(v *atlas.View) {
		if route, ok := find(v); ok {
			found = new(r.keep(route))
		}
	})
	return found
}

func (r *Routes) keep(route atlas.Range) atlas.Range {
	r.newest = max(r.newest, route.Stamp)
	if !route.Fresh {
		r.unreported = route.ID
	}
	return route.Clone()
}

// Scan appends to found, in order, the ranges that overlap [start, end), until found has limit of them.
// The view may change between slices, so a range replaces any before it in found that it overlaps.
func (r *Routes) Scan(found []atlas.Range, start, end []byte, limit int) []atlas.Range {
	for more := true; more; {
		more, found = false, slices.Grow(found, min(max(limit-len(found), 0), len(found), scanSlice))
		r.leader.mirror.With(func(v *atlas.View) {
			taken := 0
			for route := range v.Scan(start, end) {
				if len(found) >= limit {
					return
				}
				if taken++; taken > scanSlice {
					more, start = true, found[len(found)-1].End
					return
				}
				for len(found) > 0 && found[len(found)-1].EndsAfter(route.Start) {
					found = found[:len(found)-1]
				}
				found = append(found, r.keep(route))
			}
		})
	}
	return found
}
