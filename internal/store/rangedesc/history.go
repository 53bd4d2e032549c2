package rangedesc

import "slices"

// maxSplitsKept bounds a History, which is sent with every copy and every notice of a removal.
const maxSplitsKept = 32

// History names the log entries at which a range has split. It outlasts the log, so that a replica
// which is far behind can tell whether a split in its own log was committed.
//
// It is no part of what replicas must agree on. A release that does not know it drops it from any
// descriptor that it stores or sends, and the history then begins again.
type History struct {
	// Since is an epoch version. Splits has every split at that version or a later one.
	Since  uint64
	Splits []AppliedSplit `json:",omitempty"`
}

// AppliedSplit is the entry of a split, and the version at which the range was before it.
type AppliedSplit struct{ Version, Index, Term uint64 }

// KnownHistory is the range's history, which is empty if none has been kept.
func (s Descriptor) KnownHistory() History {
	if s.History == nil {
		return History{Since: s.Region.RegionEpoch.Version}
	}
	return *s.History
}

// With returns the history after one more split.
func (h History) With(split AppliedSplit) History {
	h.Splits = append(slices.Clone(h.Splits), split)
	for len(h.Splits) > maxSplitsKept {
		h.Since = h.Splits[0].Version + 1
		h.Splits = h.Splits[1:]
	}
	return h
}
