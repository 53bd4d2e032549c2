package placement

// A recovery may start from a log or a backup that is older than some storage nodes. Those nodes
// register again, and a node belongs to whichever certificate registers it first, so a stolen
// certificate could take their IDs. The recovery therefore notes which certificate answered for
// each of them, and reserves the ID for it.
//
// This file also has the other functions by which a recovery reads and edits node records offline.

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"github.com/ledgerline/meridian/internal/api/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

const reservedKey = recordPrefix + "reserved-nodes"

// HasNode says whether a log's records know a storage node.
func HasNode(records map[string][]byte, id rangemap.NodeID) bool {
	return records[nodeKey(id)] != nil
}

// WithReservedNodes returns a copy of the records in which only these holders can register these
// IDs.
func WithReservedNodes(
	records map[string][]byte, holders map[rangemap.NodeID]string,
) map[string][]byte {
	if len(holders) == 0 {
		return records
	}
	changed := map[string][]byte{}
	maps.Copy(changed, records)
	changed[reservedKey], _ = json.Marshal(holders) // A map of strings always encodes.
	return changed
}

// checkReserved refuses to register an ID that has no record, if it is reserved for another
// certificate. A thief may have answered the recovery in place of a node that was down, so revoking
// a certificate's name ends its reservations.
func (l *Leader) checkReserved(j Joiner) error {
	var holders map[rangemap.NodeID]string
	if err := decodeRecord(l.record(reservedKey), reservedKey, &holders); err != nil {
		return err
	}
	holder := holders[j.ID]
	if holder == "" || j.Caller.Name == "" || j.Caller.Name == holder {
		return nil
	}
	if l.revocations().covers(holder) {
		return nil
	}
	return fmt.Errorf("%w: node %d answered the last recovery under the certificate named %s: "+
		"use that one, or revoke that name", ErrRefused, j.ID, holder)
}

// revocations is the log's records of revoked certificates.
type revocations map[string][]byte

// revocations goes through all of the log's records, so do not call it once for each node.
func (l *Leader) revocations() revocations { return l.member.Records(revocation.RecordPrefix) }

// covers says whether a name of storage nodes has been revoked. Without TLS, the name is "".
func (r revocations) covers(holder string) bool {
	if holder == "" {
		return false
	}
	revoked, _ := trust.RevocationOfHolder(trust.Caller{Role: trust.Store, Name: holder})
	return r[revocation.RecordPrefix+string(revoked)] != nil
}

// IsGivenUp says whether a log's records keep a node from ever coming back.
func IsGivenUp(records map[string][]byte, id rangemap.NodeID) bool {
	var record nodeRecord
	return decodeRecord(records, nodeKey(id), &record) == nil && record.goneForGood()
}

// WithNodesGivenUp returns a copy of the records in which these nodes can never come back.
func WithNodesGivenUp(records map[string][]byte, ids []rangemap.NodeID) map[string][]byte {
	changed := map[string][]byte{}
	maps.Copy(changed, records)
	for _, id := range ids {
		record := nodeRecord{NodeRecord: rangemap.NodeRecord{ID: id, State: rangemap.Removed}}
		_ = decodeRecord(records, nodeKey(id), &record) // One that cannot be read is replaced.
		record.Lost = true
		record.Displaced = false
		changed[nodeKey(id)], _ = json.Marshal(record) // A record always encodes.
	}
	return changed
}

// WithMuster returns a copy of the records in which a node's record has its muster, so that the
// nodes which that rebuild gave up are shut out before any heartbeat. It returns false unless the
// node has a record under that holder, and is not gone, since otherwise no revocation would undo a
// lie.
func WithMuster(
	records map[string][]byte, id rangemap.NodeID, holder string, muster pdext.Muster,
) (_ map[string][]byte, ok bool) {
	var record nodeRecord
	if !HasNode(records, id) || decodeRecord(records, nodeKey(id), &record) != nil ||
		record.gone() || record.Holder != holder {
		return records, false
	}
	record.Muster = muster
	changed := maps.Clone(records)
	changed[nodeKey(id)], _ = json.Marshal(record) // A record always encodes.
	shutOutExcluded(changed, id, muster)
	return changed, true
}

// shutOutExcluded acts on a muster at once for the nodes that have records. The new leader would
// hear them before it first looks at the muster, and would then spare them.
func shutOutExcluded(records map[string][]byte, accuser rangemap.NodeID, muster pdext.Muster) {
	var loggedBallot uint64
	_ = decodeRecord(records, unknownBelowKey, &loggedBallot) // If it is unreadable, musters count.
	if muster.Ballot() <= loggedBallot {
		return // See findAccusers.
	}
	for key := range records {
		var record nodeRecord
		if !strings.HasPrefix(key, nodePrefix) || decodeRecord(records, key, &record) != nil {
			continue
		}
		if muster.Excludes(record.ID) && !record.goneForGood() && record.BannedBy == 0 {
			record.BannedBy = accuser
			records[key], _ = json.Marshal(record) // A record always encodes.
		}
	}
}
