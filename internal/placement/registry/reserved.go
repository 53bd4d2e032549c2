package registry

// A recovery may start from a log or a backup that is older than some storage nodes. Those nodes
// register again, and a node belongs to whichever certificate registers it first, so a stolen
// certificate could take their IDs. The recovery therefore notes which certificate answered for
// each of them, and reserves the ID for it.

import (
	"encoding/json"
	"fmt"
	"maps"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

const reservedKey = "placement/reserved-nodes"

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
func (t *Table) checkReserved(j Joiner) error {
	var holders map[rangemap.NodeID]string
	if err := t.read(reservedKey, &holders); err != nil {
		return err
	}
	holder := holders[j.ID]
	if holder == "" || j.Caller.Name == "" || j.Caller.Name == holder {
		return nil
	}
	if t.revocations().covers(holder) {
		return nil
	}
	return fmt.Errorf("%w: node %d answered the last recovery under the certificate named %s: "+
		"use that one, or revoke that name", errRefused, j.ID, holder)
}

// revocations is the log's records of revoked certificates.
type revocations map[string][]byte

// revocations goes through all of the log's records, so do not call it once for each node.
func (t *Table) revocations() revocations { return t.Log.Records(revocation.RecordPrefix) }

// covers says whether a name of storage nodes has been revoked. Without TLS, the name is "".
func (r revocations) covers(holder string) bool {
	if holder == "" {
		return false
	}
	revoked, _ := trust.RevocationOfHolder(trust.Caller{Role: trust.Store, Name: holder})
	return r[revocation.RecordPrefix+string(revoked)] != nil
}
