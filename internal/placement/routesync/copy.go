package routesync

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// recentPositions is how many of the last leaders a Coverage keeps, besides those that are Needed.
const recentPositions = 16

// ErrBeforePurge refuses a page from a copy that has yet to apply the last purge.
var ErrBeforePurge = errors.New("the routes are from before the last purge")

// ErrUnloggedPurge refuses a page that would make a leader forget routes which it answers for.
var ErrUnloggedPurge = errors.New("the routes are from after a purge that this leader's log lacks")

// Position names the state of one leader's range map after some number of changes.
type Position struct {
	Fence leadership.Fence `json:"fence"`
	Stamp rangemap.Stamp   `json:"stamp"`
}

// Needed has the positions of the watermark that a leader inherited. That watermark may be any
// number of terms old, since a leader that gives out no route commits none. If the copies dropped
// those positions, no later leader could tell that it is up to date.
type Needed struct {
	By        leadership.Fence
	Positions []Position
}

func (n Needed) names(fence leadership.Fence) bool {
	return slices.ContainsFunc(n.Positions, func(p Position) bool { return p.Fence == fence })
}

// Coverage has the highest position that a map covers for each leader that may still matter, the
// newest leader first. It is never modified in place.
type Coverage []Position

// Covers says whether a map with this coverage is at least as new as the position.
func (c Coverage) Covers(p Position) bool {
	return slices.ContainsFunc(c, func(have Position) bool {
		return have.Fence == p.Fence && have.Stamp >= p.Stamp
	})
}

// Lacks returns the positions that are not covered.
func (c Coverage) Lacks(positions []Position) []Position {
	return slices.DeleteFunc(slices.Clone(positions), c.Covers)
}

// with returns a coverage that also covers p.
func (c Coverage) with(p Position, needed Needed) Coverage {
	if c.Covers(p) {
		return c
	}
	sameLeader := func(have Position) bool { return have.Fence == p.Fence }
	next := slices.DeleteFunc(slices.Clone(c), sameLeader)
	next = append(next, p)
	slices.SortFunc(next, func(a, b Position) int { return b.Fence.Compare(a.Fence) })
	recent := min(len(next), recentPositions)
	isUnneeded := func(old Position) bool { return !needed.names(old.Fence) }
	return append(next[:recent], slices.DeleteFunc(next[recent:], isUnneeded)...)
}

// Purge is an operator's order to forget the routes that overlap [Start, End).
type Purge struct {
	// Number rises by one with each purge, and leaps with each generation. It starts at 0.
	Number uint64 `json:"number"`
	Start  []byte `json:"start,omitempty"`
	End    []byte `json:"end,omitempty"`
	// Renumbers is set by CarriedInto. A copy whose last purge has that number forgets nothing.
	Renumbers *uint64 `json:"renumbers,omitempty"`
}

// CarriedInto returns the purge with which a generation begins, if p is the last that its log has.
// Generations are numbered by the microsecond, so it outranks every purge that the log has lost.
func (p Purge) CarriedInto(generation uint64) Purge {
	return Purge{Number: max(generation, p.Number+1), Renumbers: &p.Number}
}

// Cursor is how far a reader has come in the changes of one Copy. The zero Cursor is the beginning.
// It is valid only for the Incarnation and the number of Purges that it names.
type Cursor struct {
	Incarnation uint64
	Purges      uint64
	Stamp       rangemap.Stamp
	Revision    uint64
}

// Head is the first line of a page, in JSON. The encoded routes follow it.
type Head struct {
	// Next is the cursor with which to ask for the next page.
	Next Cursor
	// End is the copy's stamp when it made the page.
	End   rangemap.Stamp
	Purge Purge
	// Last says that the reader now has all that the copy had. Only then are Coverage, Needed and
	// Versions set.
	Last     bool
	Coverage Coverage  `json:",omitempty"`
	Needed   Needed    `json:",omitzero"`
	Versions []Version `json:",omitempty"`
	// Leading says that the copy is a leader's, and so may have routes that no other copy has.
	Leading bool

	// These locate the pages of a file's table. Only package routesyncer reads them.
	IndexAt     string `json:",omitempty"`
	PageLengths []int  `json:",omitempty"`
}

// Append begins a page.
func (h Head) Append(buffer []byte) []byte {
	line, _ := json.Marshal(h) // Nothing in a Head can fail to encode.
	return append(append(buffer, line...), '\n')
}

// Copy is one process's range map, with what is known of how new it is. It is not safe for
// concurrent use.
type Copy struct {
	Map *rangemap.Map

	// incarnation is a random name for this copy. It is needed because stamps start again from zero
	// in the next process.
	incarnation uint64
	coverage    Coverage
	// needed is that of the latest leader of which this copy has heard.
	needed Needed
	// revision counts the changes of coverage, so that readers notice those that change no route.
	revision uint64
	purge    Purge
	// leading is the fence under which this member leads, or else the zero Fence.
	leading leadership.Fence

	// versions are those of other copies that the map covers, and runs says from which of them the
	// map's changes came. See origin.go.
	versions []Version
	runs     []run

	// preview is nil unless this copy is still loading its file. See preview.go.
	preview *Copy
}

// NewCopy tracks a range map that is still empty. No other copy may ever have the same
// incarnation.
func NewCopy(ranges *rangemap.Map, incarnation uint64) *Copy {
	return &Copy{Map: ranges, incarnation: incarnation}
}

// Coverage returns the positions that the map covers now. A leader covers all of its own.
func (c *Copy) Coverage() Coverage {
	if !c.Leads() {
		return c.coverage
	}
	return c.coverage.with(Position{c.leading, c.ownStamp()}, c.needed)
}

// Leads says that a term has begun, and has not ended.
func (c *Copy) Leads() bool { return c.leading != leadership.Fence{} }

// setLeading begins a term, or ends one if fence is zero. The last position of an ended term stays
// in the coverage.
func (c *Copy) setLeading(fence leadership.Fence) {
	c.coverage = c.Coverage()
	c.leading = fence
	c.revision++
}

// End returns the cursor of a reader that has everything.
func (c *Copy) End() Cursor {
	return Cursor{c.incarnation, c.purge.Number, c.Map.Stamp(), c.revision}
}

// Export appends to buffer a page with about limitBytes of the changes after a cursor.
func (c *Copy) Export(buffer []byte, from Cursor, limitBytes int) ([]byte, Head) {
	return c.ExportTo(Vector{}, buffer, from, limitBytes)
}

// ExportTo is like Export, but leaves out what the reader's version vector shows it to have.
func (c *Copy) ExportTo(reader Vector, buffer []byte, from Cursor, limitBytes int) ([]byte, Head) {
	if reader.Purges != c.purge.Number {
		reader = Vector{}
	}
	// A cursor from before a restart or a purge is void, so start from what the vector proves.
	if from.Incarnation != c.incarnation || from.Purges != c.purge.Number {
		from.Stamp = reader.stampOf(c.incarnation)
	}
	return c.export(buffer, from.Stamp, limitBytes, c.redundantSpans(from.Stamp, reader)...)
}

func (c *Copy) export(
	buffer []byte, after rangemap.Stamp, limitBytes int, redundant ...rangemap.StampSpan,
) ([]byte, Head) {
	routes, reached := c.Map.AppendRoutes(buffer, after, len(buffer)+limitBytes, redundant...)
	head := Head{Next: c.End(), End: c.Map.Stamp(), Purge: c.purge, Leading: c.Leads()}
	head.Next.Stamp = reached
	head.Last = reached == c.Map.Stamp()
	if head.Last {
		head.Coverage = c.Coverage()
		head.Needed = c.needed
		head.Versions = c.Vector().Versions
	}
	return slices.Insert(routes, len(buffer), head.Append(nil)...), head
}

// Import learns a page from another member. The last page of a series raises the coverage. So the
// caller must have imported, without an error, every page that the same copy exported on the way to
// this one's cursor.
func (c *Copy) Import(page []byte) (Head, error) { return c.importPage(page, false) }

// Load is Import for a page of this member's own file.
func (c *Copy) Load(page []byte) (Head, error) { return c.importPage(page, true) }

// LoadRoutes is Load for a page that has been taken apart.
func (c *Copy) LoadRoutes(head Head, routes []byte) error { return c.learn(head, routes, true) }

// LoadBuilt is LoadRoutes for a map from rangemap.Build, whose head must claim no coverage. It
// returns false if this copy cannot adopt it, and must load its routes one by one.
func (c *Copy) LoadBuilt(head Head, built *rangemap.Map) bool {
	if c.learn(head, nil, true) != nil || !c.Map.Adopt(built) {
		return false
	}
	all := rangemap.StampSpan{Through: c.Map.Stamp()}
	c.noteOrigin(all, Version{head.Next.Incarnation, head.End})
	return true
}

// SplitPage returns a page's head, and its routes as they are encoded.
func SplitPage(page []byte) (head Head, routes []byte, _ error) {
	line, routes, _ := bytes.Cut(page, []byte{'\n'})
	if err := json.Unmarshal(line, &head); err != nil {
		return head, nil, fmt.Errorf("a page of routes has no valid head: %w", err)
	}
	return head, routes, nil
}

func (c *Copy) importPage(page []byte, saved bool) (Head, error) {
	head, routes, err := SplitPage(page)
	if err != nil {
		return head, err
	}
	return head, c.learn(head, routes, saved)
}

func (c *Copy) learn(head Head, routes []byte, saved bool) error {
	if head.Purge.Number < c.purge.Number {
		return ErrBeforePurge
	}
	if head.Purge.Number > c.purge.Number && c.Leads() {
		return ErrUnloggedPurge
	}
	c.Apply(head.Purge)
	// Epochs do not order health and sizes, so a follower takes those from the sources that are
	// likely to be more recent than it is: the leader, and its own file at the start.
	learn := c.Map.Learn
	if !c.Leads() && (head.Leading || saved) {
		learn = c.Map.LearnLatest
	}
	changes := rangemap.StampSpan{After: c.Map.Stamp()}
	if err := c.Map.DecodeAhead(routes, learn); err != nil {
		return err
	}
	changes.Through = c.Map.Stamp()
	c.noteOrigin(changes, Version{head.Next.Incarnation, head.End})
	c.cover(head.Versions)
	if c.needed.By.Before(head.Needed.By) {
		c.needed = head.Needed
	}
	before := c.coverage
	for _, p := range head.Coverage {
		c.coverage = c.coverage.with(p, c.needed)
	}
	if !slices.Equal(before, c.coverage) {
		c.revision++
	}
	return nil
}

// Apply carries out a purge that the log holds, unless this copy already has.
func (c *Copy) Apply(p Purge) {
	switch {
	case p.Number <= c.purge.Number:
		return
	case p.Renumbers != nil && *p.Renumbers == c.purge.Number:
		c.purge = p
		return
	case p.Number == c.purge.Number+1:
		c.Map.Forget(p.Start, p.End)
	default:
		// This copy has missed a purge, and cannot know which keys that was for. So it forgets all
		// routes, and pulls them again.
		c.Map.Forget(nil, nil)
	}
	// The map no longer has all that it had, so nothing that it covered can still be claimed.
	c.coverage = nil
	c.versions = nil
	c.runs = nil
	c.purge = p
}

// NextPurge numbers a purge, for a leader to commit and then apply.
func (c *Copy) NextPurge(start, end []byte) Purge {
	return Purge{Number: c.purge.Number + 1, Start: start, End: end}
}
