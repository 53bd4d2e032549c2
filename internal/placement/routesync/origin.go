package routesync

import (
	"cmp"
	"slices"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// Cursors alone would send routes several times over. A cursor is void once either side has
// restarted, and a follower's changes mostly repeat the leader's. So every restart would pull all
// routes again from each of the other members, and a follower that became the leader would first
// have to send its whole backlog.
//
// Therefore each copy keeps a version vector of the copies that it covers, and notes from which
// copy each run of its own changes came. An export leaves out the runs whose origin the reader
// already covers.

const (
	// maxVersions and maxRuns bound the two lists. What is dropped is merely sent again.
	maxVersions = 32
	maxRuns     = 1024
	// A run stops growing at runLength changes, because a reader can skip a run only if it covers
	// all of it.
	runLength = 16 << 10
)

// Version names the state of one copy's map after some number of changes.
type Version struct {
	Incarnation uint64
	Stamp       rangemap.Stamp
}

// Vector is a version vector. It lists the versions that a map covers, in the same sense in which
// it covers a Position. It is void after the next purge.
type Vector struct {
	Purges   uint64
	Versions []Version
}

// run is some consecutive changes that were all learned from a version of another copy.
type run struct {
	rangemap.StampSpan
	origin Version
}

// Vector returns the versions that the map covers now, its own among them.
func (c *Copy) Vector() Vector {
	own := Version{c.incarnation, c.Map.Stamp()}
	return Vector{c.purge.Number, append([]Version{own}, c.versions...)}
}

func (v Vector) stampOf(incarnation uint64) rangemap.Stamp {
	for _, version := range v.Versions {
		if version.Incarnation == incarnation {
			return version.Stamp
		}
	}
	return 0
}

// cover notes that the map now has all that another copy had. Versions that advance move to the
// front, so that those of processes which are long gone are the first to be dropped.
func (c *Copy) cover(versions []Version) {
	for i, version := range versions[:min(len(versions), maxVersions)] {
		at := slices.IndexFunc(c.versions, func(have Version) bool {
			return have.Incarnation == version.Incarnation
		})
		switch {
		case version.Incarnation == c.incarnation, at >= 0 && c.versions[at].Stamp >= version.Stamp:
			// The map is known to cover this already.
		case at >= 0:
			c.versions = slices.Insert(slices.Delete(c.versions, at, at+1), 0, version)
		default:
			c.versions = slices.Insert(c.versions, min(i, len(c.versions)), version)
		}
	}
	c.versions = c.versions[:min(len(c.versions), maxVersions)]
}

// noteOrigin records that the changes which one page has caused came from origin.
func (c *Copy) noteOrigin(changes rangemap.StampSpan, origin Version) {
	if changes.Len() == 0 || origin.Stamp == 0 {
		return
	}
	if len(c.runs) > 0 {
		last := &c.runs[len(c.runs)-1]
		adjoins := last.Through == changes.After && last.origin.Incarnation == origin.Incarnation
		if adjoins && last.Len() < runLength {
			last.Through = changes.Through
			last.origin.Stamp = max(last.origin.Stamp, origin.Stamp)
			return
		}
	}
	if len(c.runs) == maxRuns {
		shortest := slices.MinFunc(c.runs, func(a, b run) int {
			return cmp.Compare(a.Len(), b.Len())
		})
		c.runs = slices.DeleteFunc(c.runs, func(r run) bool { return r == shortest })
	}
	c.runs = append(c.runs, run{changes, origin})
}

// redundantSpans returns, in order, the changes after a stamp that a reader has from elsewhere.
func (c *Copy) redundantSpans(after rangemap.Stamp, reader Vector) (spans []rangemap.StampSpan) {
	for _, r := range c.runs {
		if r.Through > after && reader.stampOf(r.origin.Incarnation) >= r.origin.Stamp {
			spans = append(spans, r.StampSpan)
		}
	}
	return spans
}
