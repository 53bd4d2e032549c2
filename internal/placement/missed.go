package placement

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/trust"
)

// This file is placement's part in taking back what a recovery has missed (roll/missed.go).

// Missed returns what the log knows of the rolls that recoveries have not seen.
func (l *Leader) Missed() roll.Missed { return roll.MissedFrom(l.member.Record(roll.MissedKey)) }

func revocationByKeepers(entry string) []byte {
	record := revocation.Record{Revoked: trust.Revocation(entry), By: "the storage nodes"}
	encoded, _ := json.Marshal(record) // It is a plain struct.
	return encoded
}

// removedIn lists the nodes that are gone for good by a roll's records. It lists none if those know
// of a later rebuild than the log. The witnesses then decide which side of that rebuild serves.
func removedIn(rolled, logged map[string][]byte) (ids []uint64) {
	if knownRebuild(rolled, 0) > knownRebuild(logged, 0) {
		return nil
	}
	for key := range rolled {
		var record registry.Record
		isNode := strings.HasPrefix(key, registry.KeyPrefix)
		if isNode && decodeRecord(rolled, key, &record) == nil && record.GoneForGood() {
			ids = append(ids, uint64(record.ID))
		}
	}
	slices.Sort(ids)
	return ids
}

// missedRemovals returns the changed records of nodes whose removals a recovery has forgotten. They
// are drained and not given up, since ranges may have come to rely on them again.
func (l *Leader) missedRemovals(*rangemap.Map) (changed []registry.Record, _ error) {
	for _, id := range l.Missed().Removed {
		node := l.nodes[rangemap.NodeID(id)]
		if node != nil && node.Record.State == rangemap.Serving {
			record := node.Record
			record.State = rangemap.Draining
			changed = append(changed, record)
		}
	}
	return changed, nil
}
