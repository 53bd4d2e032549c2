package rangemap

import (
	"bytes"
	"fmt"
)

// This file has the questions with which package placement decides whether to believe a report,
// before it lets the report change the map. They change no route, but only one may run at a time.

// Displaced returns the routes that a report would replace, without changing anything. It returns
// an error if the report is stale, or would replace more than limit routes.
func (m *Map) Displaced(r *Range, limit int) (displaced []Range, err error) {
	if old, known := m.Stored(r.ID); known {
		if err := checkAge(r, &old); err != nil {
			return nil, err
		}
		displaced = append(displaced, old)
		if bytes.Equal(old.Start, r.Start) && bytes.Equal(old.End, r.End) {
			return displaced, nil
		}
	}
	for p, ok := m.tiling.seekNear(r.Start), true; ok; p, ok = m.tiling.nextBefore(p, r.End) {
		t := m.tiling.tile(p)
		if err := m.mayReplace(r, t); err != nil {
			return nil, err
		}
		if t.slot() != 0 && m.slot(t.slot()).id != r.ID {
			displaced = append(displaced, m.rangeAt(t.slot()))
		}
		if len(displaced) > limit {
			return nil, fmt.Errorf("%w: range %d would replace over %d ranges: "+
				"if it really has, see `meridian range purge --help`", ErrMalformed, r.ID, limit)
		}
	}
	return displaced, nil
}

// HasGap says whether some key in [start, end) has no route.
func (m *Map) HasGap(start, end []byte) bool {
	return m.hasGap(start, end, func(uint64) bool { return true })
}

// HasLaterGap is like HasGap, but ignores the gaps that the cluster's first range, at version 1,
// has left. Those occur only while a new cluster's ranges report for the first time.
func (m *Map) HasLaterGap(start, end []byte) bool {
	return m.hasGap(start, end, func(floor uint64) bool { return floor != 1 })
}

func (m *Map) hasGap(start, end []byte, counts func(floor uint64) bool) bool {
	if m.Gaps() == 0 {
		return false
	}
	for p, ok := m.tiling.seekNear(start), true; ok; p, ok = m.tiling.nextBefore(p, end) {
		if t := m.tiling.tile(p); t.slot() == 0 && counts(t.floor()) {
			return true
		}
	}
	return false
}

// checkAge refuses a report that is older than the route of the same range.
func checkAge(r, old *Range) error {
	if r.Epoch.Version < old.Epoch.Version || r.Epoch.ConfVer < old.Epoch.ConfVer {
		return fmt.Errorf("%w: range %d is at epoch %v, not %v", ErrStale, r.ID, old.Epoch, r.Epoch)
	}
	if r.Term != 0 && r.Term < old.Term {
		return fmt.Errorf("%w: range %d is in Raft term %d, not %d",
			ErrStale, r.ID, old.Term, r.Term)
	}
	return nil
}
