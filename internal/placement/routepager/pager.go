// Package routepager cuts the leader's range map into the pages of the route feed, and keeps them
// in step with it. It is a core. Package routefeed explains the protocol.
//
// The map's lock is held for one page at a time, so an edition is no snapshot. But each of its keys
// has either no route, or one that is at least as new as the map's was when the edition was begun.
package routepager

import (
	"bytes"
	"slices"

	"github.com/ledgerline/meridian/client/routefeed"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
)

// parentPatchBytes is about what a new page adds to the patches of its section and the root.
const parentPatchBytes = 64

// Limits are the sizes of a Pager's work. A simulator makes them tiny.
type Limits struct {
	// LogBytes of the map's changes are read in one step.
	LogBytes int
	// LeaderBytes bounds the patches, in one edition, of pages in which only leaders have changed.
	LeaderBytes int
}

// Usual reads about 200 changes in a step. With five editions a second, it sends each gateway 10
// KiB a second of moved leaders at most: 150 scattered ones, or 2,000 when a whole zone's move.
var Usual = Limits{LogBytes: 16 << 10, LeaderBytes: 2 << 10}

// Pager makes the editions of one term. For each, call Begin, and then Step until it returns a
// table. It is not safe for concurrent use.
type Pager struct {
	limits Limits
	draft  *routefeed.Draft
	// read is how far the map's changes have been read, and newest the latest change of a route
	// that has been put into a page.
	read, newest rangemap.Stamp
	// forgotten is the map's count at the last edition. It is -1 before the first.
	forgotten int
	// moved has the starts of the pages in which only leaders have changed, the oldest first.
	moved   [][]byte
	isMoved map[string]bool

	// These are about the edition that is being made.
	hasReadLog, isCuttingAll, isCuttingMoved bool
	leaderBytes                              int

	// These are buffers.
	log         []byte
	route, held routefeed.Route
}

// New returns a Pager that continues from a draft, in which all pages must be outdated.
func New(draft *routefeed.Draft, limits Limits) *Pager {
	return &Pager{limits: limits, draft: draft, forgotten: -1, isMoved: map[string]bool{}}
}

// Begin starts an edition. The last one must be finished.
func (p *Pager) Begin() {
	p.hasReadLog = false
	p.isCuttingAll = false
	p.isCuttingMoved = false
	p.leaderBytes = 0
}

// Newest is the stamp that the watermark must cover before the last edition is given out.
func (p *Pager) Newest() rangemap.Stamp { return p.newest }

// Step does a fraction of a millisecond's work, and returns the edition if that is finished. The
// map may change between steps. After an error the Pager is of no more use.
func (p *Pager) Step(m *rangemap.Map) (*routefeed.Table, error) {
	if !p.hasReadLog {
		return nil, p.readLog(m)
	}
	if start, old, isDue := p.draft.NextPage(); isDue {
		return nil, p.renewPage(m, start, old)
	}
	if len(p.moved) > 0 && p.leaderBytes < p.limits.LeaderBytes {
		p.isCuttingMoved = true
		start := p.moved[0]
		p.moved = p.moved[1:]
		delete(p.isMoved, string(start))
		p.draft.Outdate(routefeed.Span{Start: start, End: append(start, 0)})
		return nil, nil
	}
	return p.draft.Seal(func(yield func(uint64, string) bool) {
		for _, n := range m.Nodes() {
			isGone := n.State == rangemap.Removed && n.Totals.Replicas == 0
			if !isGone && !yield(uint64(n.ID), n.Addr) {
				return
			}
		}
	})
}

// readLog must reach the log's end, and not just the stamp at which the edition was begun. A route
// that has changed again since then has moved to a later place in the log.
func (p *Pager) readLog(m *rangemap.Map) error {
	if p.forgotten != m.Forgotten() {
		// A purge leaves no trace in the log.
		p.forgotten = m.Forgotten()
		p.draft.Outdate(routefeed.Span{})
		p.isCuttingAll = true
		p.read = m.Stamp()
	}
	p.log, p.read = m.AppendRoutes(p.log[:0], p.read, p.limits.LogBytes)
	p.hasReadLog = p.read == m.Stamp()
	return model.Decode(p.log, p.noteChange)
}

// noteChange takes a route or a tombstone. Most are in the log only for their size or health.
func (p *Pager) noteChange(r rangemap.Range) {
	span := routefeed.Span{Start: r.Start, End: r.End}
	route := p.routeOf(&r)
	held := &p.held
	heldSpan, isHeld := p.draft.Table().At(r.Start, held)
	isSameEpoch := held.Version == route.Version && held.ConfVer == route.ConfVer
	isSameRange := isHeld && held.Range == route.Range && heldSpan.Equal(span)
	if !isSameRange || !isSameEpoch || !slices.Equal(held.Replicas, route.Replicas) {
		p.draft.Outdate(span)
	} else if held.Leader != route.Leader {
		for page := range p.draft.Table().Pages(span) {
			p.noteMoved(page)
		}
	}
}

func (p *Pager) noteMoved(page *routefeed.Block) {
	if !p.isMoved[string(page.Start)] {
		p.isMoved[string(page.Start)] = true
		p.moved = append(p.moved, slices.Clone(page.Start))
	}
}

// renewPage keeps to the limit on moved leaders even in a term's first edition. A zone that dies
// may well take the coordinator's leader with it.
func (p *Pager) renewPage(m *rangemap.Map, start []byte, old *routefeed.Block) error {
	page, err := p.cutPage(m, start)
	switch {
	case err != nil:
		return err
	case p.isCuttingMoved:
		p.leaderBytes += parentPatchBytes + routefeed.PatchBytes(old, page)
	case p.isCuttingAll && page.EqualButForLeaders(old):
		if page.Hash() != old.Hash() {
			p.noteMoved(old)
		}
		page = old
	}
	p.draft.PutPage(page)
	return nil
}

// cutPage leaves out a range that begins before start. That has been merged since the page before
// was cut, and the next edition cuts both again.
func (p *Pager) cutPage(m *rangemap.Map, start []byte) (*routefeed.Block, error) {
	reached := start
	for r := range m.ScanStored(start, nil) {
		isTooLong := max(len(r.Start), len(r.End)) > routefeed.MaxKeyBytes
		order := bytes.Compare(r.Start, reached)
		if isTooLong || order < 0 {
			continue
		}
		if order > 0 {
			p.draft.AddGap(reached)
		}
		p.draft.AddRoute(r.Start, p.routeOf(&r))
		p.newest = max(p.newest, r.Stamp)
		reached = r.End
		if p.draft.PageEndsAt(r.End) {
			return p.draft.EndPage(routefeed.Span{Start: start, End: r.End})
		}
	}
	p.draft.AddGap(reached)
	return p.draft.EndPage(routefeed.Span{Start: start})
}

// routeOf returns a buffer.
func (p *Pager) routeOf(r *rangemap.Range) *routefeed.Route {
	p.route = routefeed.Route{
		Range: uint64(r.ID), Version: r.Epoch.Version, ConfVer: r.Epoch.ConfVer,
		Replicas: p.route.Replicas[:0],
	}
	for i, replica := range r.Replicas {
		p.route.Replicas = append(p.route.Replicas,
			routefeed.Replica{ID: replica.ID, Node: uint64(replica.Node)})
		if replica.Node == r.Leader {
			p.route.Leader = i
		}
	}
	return &p.route
}
