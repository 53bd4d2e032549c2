package routefeed

import (
	"bytes"
	"slices"
)

// Selection says which blocks a Follower wants: those that overlap its spans, and if the memory is
// full, only below a ceiling.
type Selection struct {
	spans    []Span
	maxBytes int
	isFull   bool
	ceiling  []byte
}

func (s *Selection) wants(ref reference) bool { return ref.level >= Root || s.HasKeyIn(ref.Span) }

// Has says whether a key is wanted.
func (s *Selection) Has(key []byte) bool {
	return s.isBelowCeiling(key) && slices.ContainsFunc(s.spans, func(span Span) bool {
		return bytes.Compare(span.Start, key) <= 0 && span.EndsAfter(key)
	})
}

// Exceeds says whether the ceiling has risen since an earlier Selection of the same Follower.
func (s *Selection) Exceeds(earlier *Selection) bool {
	return earlier.isFull && s.isBelowCeiling(earlier.ceiling)
}

// IsFull says that some routes of the spans do not fit into the memory.
func (s *Selection) IsFull() bool { return s.isFull }

// HasKeyIn says whether any key of a span is wanted.
func (s *Selection) HasKeyIn(block Span) bool {
	return s.isBelowCeiling(block.Start) && slices.ContainsFunc(s.spans, func(span Span) bool {
		return span.Overlaps(block) && s.isBelowCeiling(span.Start)
	})
}

func (s *Selection) isBelowCeiling(key []byte) bool {
	return !s.isFull || bytes.Compare(key, s.ceiling) < 0
}

// trim lowers the ceiling until the table fits, or has only its top blocks. No block stays that is
// not wanted, since nothing would ever replace it.
func (s *Selection) trim(t *Table) {
	for t.memoryBytes > s.maxBytes {
		lastPage, _, hasPages := t.blocks[Page].Max()
		lastSection, _, hasSections := t.blocks[Section].Max()
		if !hasPages && !hasSections {
			return
		}
		s.isFull = true
		s.ceiling = []byte(max(lastPage, lastSection))
		s.dropUnwanted(t, Page)
		s.dropUnwanted(t, Section)
	}
}

func (s *Selection) dropUnwanted(t *Table, level Level) {
	for {
		_, last, exists := t.blocks[level].Max()
		if !exists || s.HasKeyIn(last.Span) {
			return
		}
		t.drop(last)
	}
}

// reopen lifts the ceiling if the table has shrunk so much that more blocks are sure to fit.
func (s *Selection) reopen(t *Table) (hasLifted bool) {
	hasLifted = s.isFull && t.memoryBytes+max(s.maxBytes/16, 4*fullBytes) < s.maxBytes
	if hasLifted {
		s.isFull = false
	}
	return hasLifted
}
