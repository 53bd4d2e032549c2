package registry

// This file has the form of the records in the log, and the functions by which a recovery reads and
// edits them while no leader runs.

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

// KeyPrefix begins the key of each node's record.
const KeyPrefix = "placement/node/"

// Key is where the log holds a node's record, as JSON.
func Key(id rangemap.NodeID) string { return KeyPrefix + strconv.FormatUint(uint64(id), 10) }

// DecodeRecord decodes one of the log's records into value. It leaves value as it is if there is no
// such record.
func DecodeRecord(records map[string][]byte, key string, value any) error {
	encoded, ok := records[key]
	if !ok {
		return nil
	}
	if err := json.Unmarshal(encoded, value); err != nil {
		return fmt.Errorf(
			"cannot read the record %s (%w): run the version of meridian that wrote it", key, err)
	}
	return nil
}

// NodeAddrs reads the storage nodes' addresses from a log's records. It leaves out nodes that are
// lost or removed.
func NodeAddrs(records map[string][]byte) (addrs []string) {
	for key := range records {
		var record Record
		if strings.HasPrefix(key, KeyPrefix) && DecodeRecord(records, key, &record) == nil &&
			!record.Gone() {
			addrs = append(addrs, record.Addr)
		}
	}
	return addrs
}

// SharedHolder returns the certificate name under which a log's records have all storage nodes that
// are not gone. It is empty if their names differ, or if there are not two to share one.
func SharedHolder(records map[string][]byte) string {
	var holders []string
	for key := range records {
		var record Record
		if strings.HasPrefix(key, KeyPrefix) && DecodeRecord(records, key, &record) == nil &&
			!record.Gone() {
			holders = append(holders, record.Holder)
		}
	}
	if len(holders) < 2 || len(slices.Compact(holders)) > 1 {
		return ""
	}
	return holders[0]
}

// HasHolder says whether a log's records have a storage node under this certificate name.
func HasHolder(records map[string][]byte, name string) bool {
	for key := range records {
		var record Record
		if strings.HasPrefix(key, KeyPrefix) && DecodeRecord(records, key, &record) == nil &&
			record.Holder == name {
			return name != ""
		}
	}
	return false
}

// HasNode says whether a log's records know a storage node.
func HasNode(records map[string][]byte, id rangemap.NodeID) bool {
	return records[Key(id)] != nil
}

// IsGivenUp says whether a log's records keep a node from ever coming back.
func IsGivenUp(records map[string][]byte, id rangemap.NodeID) bool {
	var record Record
	return DecodeRecord(records, Key(id), &record) == nil && record.GoneForGood()
}

// WithNodesGivenUp returns a copy of the records in which these nodes can never come back.
func WithNodesGivenUp(records map[string][]byte, ids []rangemap.NodeID) map[string][]byte {
	changed := map[string][]byte{}
	maps.Copy(changed, records)
	for _, id := range ids {
		record := Record{NodeRecord: rangemap.NodeRecord{ID: id, State: rangemap.Removed}}
		_ = DecodeRecord(records, Key(id), &record) // One that cannot be read is replaced.
		record.Lost = true
		record.Displaced = false
		changed[Key(id)], _ = json.Marshal(record) // A record always encodes.
	}
	return changed
}

// MusterIn returns the muster of the last rebuild that a roll's records know of, or nil. The later
// the roll, the more nodes it leaves out that did take part, and have been removed since.
func MusterIn(records map[string][]byte) (muster protocol.Muster, _ error) {
	var ballot uint64
	if err := DecodeRecord(records, UnknownBelowKey, &ballot); err != nil || ballot == 0 {
		return nil, err
	}
	for key := range records {
		var record Record
		if strings.HasPrefix(key, KeyPrefix) && DecodeRecord(records, key, &record) == nil &&
			!record.GoneForGood() && uint64(record.ID) < ballot {
			muster = append(muster, uint64(record.ID))
		}
	}
	slices.Sort(muster)
	return append(muster, ballot), nil
}

// WithMuster returns a copy of the records in which a node's record has its muster, so that the
// nodes which that rebuild gave up are shut out before any heartbeat. It returns false unless the
// node has a record under that holder, and is not gone, since otherwise no revocation would undo a
// lie.
func WithMuster(
	records map[string][]byte, id rangemap.NodeID, holder string, muster protocol.Muster,
) (_ map[string][]byte, ok bool) {
	var record Record
	if !HasNode(records, id) || DecodeRecord(records, Key(id), &record) != nil ||
		record.Gone() || record.Holder != holder {
		return records, false
	}
	record.Muster = muster
	changed := maps.Clone(records)
	changed[Key(id)], _ = json.Marshal(record) // A record always encodes.
	shutOutExcluded(changed, id, muster)
	return changed, true
}

// shutOutExcluded acts on a muster at once for the nodes that have records. The new leader would
// hear them before it first looks at the muster, and would then spare them.
func shutOutExcluded(records map[string][]byte, accuser rangemap.NodeID, muster protocol.Muster) {
	var loggedBallot uint64
	_ = DecodeRecord(records, UnknownBelowKey, &loggedBallot) // If it is unreadable, musters count.
	if muster.Ballot() <= loggedBallot {
		return // See findAccusers.
	}
	for key := range records {
		var record Record
		if !strings.HasPrefix(key, KeyPrefix) || DecodeRecord(records, key, &record) != nil {
			continue
		}
		if record.isLetInDespite(muster) {
			record.BannedBy = accuser
			records[key], _ = json.Marshal(record) // A record always encodes.
		}
	}
}

// WithCommonWitnesses returns a copy of a log's records in which every range waits for some nodes.
// They are keepers of the roll that a recovery did not hear. A rebuild that only they know of may
// have moved any keys to them, so that none of them need be a peer of the range that it replaced.
func WithCommonWitnesses(records map[string][]byte, ids []uint64) (map[string][]byte, error) {
	changed := maps.Clone(records)
	for _, id := range ids {
		var record Record
		key := Key(rangemap.NodeID(id))
		if err := DecodeRecord(records, key, &record); err != nil {
			return nil, err
		}
		if record.ID != 0 {
			record.IsCommonWitness = true
			changed[key], _ = json.Marshal(record) // A record always encodes.
		}
	}
	return changed, nil
}
