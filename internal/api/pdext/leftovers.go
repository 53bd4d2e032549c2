package pdext

import "google.golang.org/protobuf/encoding/protowire"

const leftoversField protowire.Number = 7014

// Leftovers is what a node says in each heartbeat until the upgrade to format level 2 is finalized.
type Leftovers struct {
	// HasOldTombstones says that it removed a replica while it ran release 0.1.0.
	HasOldTombstones bool
	// Range is one of which it has a replica that may be left over, or is 0 if it has none.
	Range uint64
}

// AppendLeftovers adds to the unknown fields of a heartbeat. It must follow SetStamp.
func AppendLeftovers(unknown []byte, l Leftovers) []byte {
	if l == (Leftovers{}) {
		return unknown
	}
	var hasOld uint64
	if l.HasOldTombstones {
		hasOld = 1
	}
	return append(unknown, field(leftoversField, hasOld, l.Range)...)
}

// LeftoversIn returns what AppendLeftovers added.
func LeftoversIn(unknown []byte) (l Leftovers) {
	var hasOld uint64
	read(unknown, leftoversField, &hasOld, &l.Range)
	l.HasOldTombstones = hasOld != 0
	return l
}
