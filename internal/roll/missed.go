package roll

import (
	"strings"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// A keeper that was switched off during a recovery may return with a later roll than the recovery
// found. The leader reads that roll before it replaces it, and takes back its revocations. Those
// are for good, and the roll is signed, so it does not matter how old it is or who shows it.

// beforeAnyRoll is the Call.ShowAfter that has a keeper show whatever it holds.
var beforeAnyRoll = Version{Fence: leadership.Fence{Generation: 1}}

// mustShow says whether a node holds an earlier generation's roll that may have more to tell.
func (p *Publisher) mustShow(c *contact, contents Contents) bool {
	exclusions := c.holding.Exclusions.Digest
	return !c.hasShown && c.holding.Version.Fence.Generation < p.fence.Generation &&
		exclusions != "" && exclusions != contents.ExclusionsDigest
}

// missedRevocations returns those records of the rolls that were shown which the log must take.
func (p *Publisher) missedRevocations(cluster uint64, contents Contents) map[string][]byte {
	missed := map[string][]byte{}
	for _, answer := range p.shown {
		r := answer.Roll
		if r == nil || r.Cluster != cluster || r.Digest != DigestOf(answer.Records) {
			continue
		}
		for key, record := range answer.Records {
			if strings.HasPrefix(key, contents.RevokedPrefix) && contents.Records[key] == nil {
				missed[key] = record
			}
		}
	}
	p.shown = nil
	return missed
}
