package roll

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// A keeper that was switched off during a recovery may return with a later roll than the recovery
// found. The leader reads that roll before it replaces it, and takes back what it excludes:
//
//   - Revocations are for good, and the roll is signed, so it does not matter how old it is or who
//     shows it.
//   - A removed node may hold replicas of the new generation by now, so placement drains it again.
//   - The roll's signer may have been revoked since, or have expired. The roll is then only its
//     keeper's word, which a thief must not be able to use against the admins. So the log keeps
//     that word for the operator, and acts on it once a keeper of another name bears it out.

// MissedKey is the key of Missed in the log.
const MissedKey = "roll/missed"

// These bound what one keeper's word can add to the log. An honest revocation has under 80 bytes.
const (
	maxUnverified      = 256
	maxRevocationBytes = 128
)

// Missed is the log's account of the rolls that recoveries have not seen.
type Missed struct {
	// Unread are the keepers that a recovery did not hear, and that no leader has heard since.
	Unread []uint64 `json:"unread,omitempty"`
	// Since is the newest roll that a recovery found, if those keepers could hide a later
	// one. That may have had new keepers, so any node that shows one counts as unread too.
	Since Version `json:"since,omitzero"`
	// Removed are the nodes that their rolls have as gone for good, until the log does too.
	Removed []uint64 `json:"removed,omitempty"`
	// Unverified has, for each of those keepers, what rests on its word alone.
	Unverified map[uint64]Excluded `json:"unverified,omitempty"`
}

// Excluded lists revocations, and the IDs of removed nodes.
type Excluded struct {
	Revoked []string `json:"revoked,omitempty"`
	Removed []uint64 `json:"removed,omitempty"`
}

// MissedFrom decodes the record under MissedKey, which may be nil.
func MissedFrom(record []byte) Missed {
	m := Missed{Unverified: map[uint64]Excluded{}}
	_ = json.Unmarshal(record, &m) // It fails if there is no record.
	return m
}

// record returns nil if there is nothing to keep.
func (m Missed) record() []byte {
	if len(m.Unread)+len(m.Removed)+len(m.Unverified) == 0 && m.Since == (Version{}) {
		return nil
	}
	return encode(m)
}

// WithUnread returns the records for a generation whose recovery has not heard these keepers of
// the newest roll that it found.
func WithUnread(records map[string][]byte, newest Roll, keepers []uint64) map[string][]byte {
	if len(keepers) == 0 {
		return records
	}
	m := MissedFrom(records[MissedKey])
	m.Unread = sortedSet(append(m.Unread, keepers...))
	verdict := newest.Judge(without(newest.Counted(), keepers), nil)
	mayHideRoll := !verdict.IsConclusive || len(verdict.Missing) > 0
	if mayHideRoll && m.Since == (Version{}) {
		m.Since = newest.Version
	}
	records = maps.Clone(records)
	records[MissedKey] = m.record()
	return records
}

// returned lists the unread keepers that the leader hears.
func (m Missed) returned(contents Contents) []uint64 {
	return slices.DeleteFunc(slices.Clone(m.Unread), func(id uint64) bool {
		node, _ := contents.node(id)
		return node.IsSilent
	})
}

// unasked lists some of the nodes that have yet to tell this leader what they hold. After a
// recovery that heard too few keepers, any node may have been a keeper of a later roll.
func (p *Publisher) unasked(now time.Duration, contents Contents) (ids []uint64) {
	for _, n := range contents.Nodes {
		c := p.contact(n.ID)
		isDue := !c.hasAnswered && (c.isCalled || now >= c.nextCallAt)
		mayAnswer := !n.IsGone && !n.IsSilent && !n.IsForeign
		if mayAnswer && (p.mustShow(c, contents) || (isDue && len(ids) < maxKeepers)) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// beforeAnyRoll is the Call.ShowAfter that has a keeper show whatever it holds.
var beforeAnyRoll = Version{Fence: leadership.Fence{Generation: 1}}

// mustShow says whether a node holds an earlier generation's roll that may have more to tell.
func (p *Publisher) mustShow(c *contact, contents Contents) bool {
	exclusions := c.holding.Exclusions.Digest
	return !c.hasShown && c.holding.Version.Fence.Generation < p.fence.Generation &&
		exclusions != "" && exclusions != contents.ExclusionsDigest
}

// takeMissed returns the records to commit before the rolls that were shown may be replaced.
func (p *Publisher) takeMissed(state leadership.State, contents Contents) map[string][]byte {
	m := MissedFrom(state.Records[MissedKey])
	commit := map[string][]byte{}
	for _, keeper := range slices.Sorted(maps.Keys(p.shown)) {
		answer := p.shown[keeper]
		r := answer.Roll
		isSigned := r != nil && r.Cluster == state.Cluster && r.Digest == DigestOf(answer.Records)
		isLater := m.Since != Version{} && m.Since.Before(answer.Version)
		isUnread := isLater || slices.Contains(m.Unread, keeper)
		excluded := contents.excludedBy(answer.Records)
		if isSigned {
			maps.Copy(commit, contents.lackedRevocations(answer.Records))
		}
		if isUnread && isSigned {
			m.Removed = append(m.Removed, excluded.Removed...)
		} else if isUnread {
			m.noteUnverified(keeper, excluded, contents)
		}
	}
	clear(p.shown)

	borneOut := m.reviewUnverified(contents)
	for _, entry := range borneOut.Revoked {
		commit[contents.RevokedPrefix+entry] = contents.Revocation(entry)
	}
	m.Removed = sortedSet(append(m.Removed, borneOut.Removed...))
	m.Removed = slices.DeleteFunc(m.Removed, contents.isGone)
	m.Unread = slices.DeleteFunc(m.Unread, func(id uint64) bool {
		c := p.contact(id)
		return contents.isGone(id) || (c.hasAnswered && !p.mustShow(c, contents))
	})
	if record := m.record(); !bytes.Equal(record, state.Records[MissedKey]) {
		commit[MissedKey] = record
	}
	return commit
}

// noteUnverified keeps a keeper's word. One certificate can register any number of nodes, so among
// many claims it is added to that of a namesake. A thief can thus neither fill the log, nor crowd
// out another name.
func (m Missed) noteUnverified(keeper uint64, said Excluded, contents Contents) {
	self, _ := contents.node(keeper)
	ids := slices.Sorted(maps.Keys(m.Unverified))
	i := slices.IndexFunc(ids, func(id uint64) bool {
		other, _ := contents.node(id)
		return other.Holder == self.Holder
	})
	if i >= 0 && len(ids) >= 2*maxKeepers {
		keeper = ids[i]
		said.Revoked = append(said.Revoked, m.Unverified[keeper].Revoked...)
		slices.Sort(said.Revoked)
		said.Revoked = slices.Compact(said.Revoked)
		said.Removed = sortedSet(append(said.Removed, m.Unverified[keeper].Removed...))
	}
	m.Unverified[keeper] = said.bounded()
}

// reviewUnverified drops what the log has by now, and the word of keepers that are gone. Of the
// rest, it returns what keepers of two names have said.
func (m Missed) reviewUnverified(contents Contents) (borneOut Excluded) {
	revokedBy := map[string]string{}
	removedBy := map[uint64]string{}
	for _, id := range slices.Sorted(maps.Keys(m.Unverified)) {
		keeper, _ := contents.node(id)
		said := contents.lacking(m.Unverified[id])
		said.Removed = without(said.Removed, m.Removed)
		if keeper.IsGone || len(said.Revoked)+len(said.Removed) == 0 {
			delete(m.Unverified, id)
			continue
		}
		m.Unverified[id] = said
		revoked := seconded(revokedBy, keeper.Holder, said.Revoked)
		removed := seconded(removedBy, keeper.Holder, said.Removed)
		borneOut.Revoked = append(borneOut.Revoked, revoked...)
		borneOut.Removed = append(borneOut.Removed, removed...)
	}
	return borneOut
}

// seconded returns those of a holder's claims that another has made first, and notes the new ones.
func seconded[T comparable](firstBy map[T]string, holder string, claims []T) (both []T) {
	for _, claim := range claims {
		first, isMade := firstBy[claim]
		if !isMade {
			firstBy[claim] = holder
		} else if first != holder {
			both = append(both, claim)
		}
	}
	return both
}

func (e Excluded) bounded() Excluded {
	revoked := slices.DeleteFunc(e.Revoked, func(entry string) bool {
		return len(entry) > maxRevocationBytes || !utf8.ValidString(entry)
	})
	return Excluded{
		Revoked: revoked[:min(len(revoked), maxUnverified)],
		Removed: e.Removed[:min(len(e.Removed), maxUnverified)],
	}
}

// excludedBy returns what a roll's records exclude, and the log does not.
func (c Contents) excludedBy(rolled map[string][]byte) Excluded {
	e := Excluded{Removed: c.RemovedIn(rolled, c.Records)}
	for _, key := range slices.Sorted(maps.Keys(c.lackedRevocations(rolled))) {
		e.Revoked = append(e.Revoked, strings.TrimPrefix(key, c.RevokedPrefix))
	}
	return c.lacking(e)
}

// lackedRevocations returns those of a roll's records that are revocations, and not in the log.
func (c Contents) lackedRevocations(rolled map[string][]byte) map[string][]byte {
	lacked := map[string][]byte{}
	for key, record := range rolled {
		if strings.HasPrefix(key, c.RevokedPrefix) && c.Records[key] == nil {
			lacked[key] = record
		}
	}
	return lacked
}

// lacking reuses the lists of e.
func (c Contents) lacking(e Excluded) Excluded {
	isRevoked := func(entry string) bool { return c.Records[c.RevokedPrefix+entry] != nil }
	return Excluded{slices.DeleteFunc(e.Revoked, isRevoked), slices.DeleteFunc(e.Removed, c.isGone)}
}

func (c Contents) isGone(id uint64) bool {
	node, _ := c.node(id)
	return node.IsGone
}
