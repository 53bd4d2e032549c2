package pdext

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

const leftoversField protowire.Number = 7014

// Leftovers is what a node says in each heartbeat until the upgrade to format level 2 is finalized.
type Leftovers struct {
	// HasOldTombstones says that it removed a replica while it ran release 0.1.0.
	HasOldTombstones bool
	// Range is one of which it has a replica that may be left over, or is 0 if it has none.
	Range uint64
}

// appendLeftovers adds to the unknown fields of a heartbeat.
func appendLeftovers(unknown []byte, l Leftovers) []byte {
	if l == (Leftovers{}) {
		return unknown
	}
	var hasOld uint64
	if l.HasOldTombstones {
		hasOld = 1
	}
	return append(unknown, tuple.Field(leftoversField, hasOld, l.Range)...)
}

// leftoversIn returns what appendLeftovers added.
func leftoversIn(unknown []byte) (l Leftovers) {
	var hasOld uint64
	tuple.Read(unknown, leftoversField, &hasOld, &l.Range)
	l.HasOldTombstones = hasOld != 0
	return l
}
