package roll

// A leader finds out by itself that its log was put back (proof.go), unless the keepers that it
// hears were put back too, or it is of a release that does not ask them. So each keeper also guards
// its own roll. It refuses one that would erase an exclusion: a rebuild, a node's removal or a
// revocation. A restore can then regain those.

// Exclusions says when a generation's exclusions last changed.
type Exclusions struct {
	Digest string `json:"digest,omitempty"`
	// Index is that of the first roll with this digest, and SettledIndex is the last settled roll's
	// Index. An old log could pass the first by a new exclusion, but never the second.
	Index        uint64 `json:"index,omitempty"`
	SettledIndex uint64 `json:"settled_index,omitempty"`
}

// nextExclusions is for the roll that follows the ledger's latest, at an index of the log.
func (l Ledger) nextExclusions(digest string, index uint64) Exclusions {
	next := l.Latest.Exclusions
	if l.IsSettled {
		next.SettledIndex = next.Index
	}
	if digest != next.Digest {
		next.Digest = digest
		next.Index = max(index, next.Index+1) // The last roll may be from a log that was longer.
	}
	return next
}

// ShowsLostEntries says that r comes from a log which lacks the keeper's own roll.
func (h Holding) ShowsLostEntries(r Roll) bool {
	return h.isSucceededBy(r) && r.Position.Index < h.Index
}

// ShowsLostExclusion says that r comes from a log which lacks an exclusion that the keeper has.
func (h Holding) ShowsLostExclusion(r Roll) bool {
	return h.isSucceededBy(r) && (r.Exclusions.Index < h.Exclusions.Index ||
		r.Exclusions.SettledIndex < h.Exclusions.SettledIndex)
}

// isSucceededBy says that r is a later roll of the same generation, and so of the same log.
func (h Holding) isSucceededBy(r Roll) bool {
	return h.Version.Fence.Generation == r.Version.Fence.Generation && h.Version.Before(r.Version)
}
