package roll

// Members whose disks are all put back see only a power cut, and go on from a log that has lost
// entries. The keepers can tell, since a roll is committed before they are sent it.
//
// The floors keep such a group's timestamps and IDs in order, and stopping it would bring back no
// rule or setting. So it is refused only if its roll would erase an exclusion: a rebuild, a node's
// removal or a revocation. It then stops at its old horizon, and a restore regains those.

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
		next.Index = index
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
