package client

// A relay's answer has a tag from each member that had a part in it, under that member's own key
// (package proof). The keys come with the members' lists of revocations. The thief
// of a member's certificate knows that member's key, and can send any other bytes in its place. So
// a key counts only while its giver is in good standing.

import (
	"cmp"
	"crypto/x509"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
)

const (
	// maxGivers has room for the largest group under several certificates each. Beyond it, the one
	// that was heard longest ago is forgotten.
	maxGivers = 32
	// maxKeysOfGiver is what a member has while it changes its certificate.
	maxKeysOfGiver = 2
)

// keyring has the members' keys. The Client's lock guards it.
type keyring struct {
	recipient *proof.Recipient
	// givers has the one that was heard last at its end.
	givers []*giver
	// usable are the keys that count. See choose.
	usable []proof.Key
	// groupSize is the number of members that the latest answer has listed.
	groupSize int
}

// giver is a member's certificate, and what it has last given.
type giver struct {
	cert *x509.Certificate
	// expiresAt is on the client's monotonic clock, so a leap of the wall clock drops no key.
	expiresAt time.Duration
	cluster   uint64
	keys      []givenKey
}

type givenKey struct {
	proof.Key
	voidedBy []string
}

// openKeys needs no lock.
func openKeys(recipient *proof.Recipient, sealed []revoked.SealedKey) (keys []givenKey) {
	for _, s := range sealed[:min(len(sealed), maxKeysOfGiver)] {
		key, err := proof.ParseKey(s.Plain)
		if s.Plain == nil {
			key, err = recipient.Open(s.Sealed)
		}
		if err == nil {
			keys = append(keys, givenKey{key, s.VoidedBy})
		}
	}
	return keys
}

// take notes a member's answer, and the keys that were opened from it. Call choose afterwards.
func (k *keyring) take(
	now time.Duration, from *x509.Certificate, answer revoked.Answer, keys []givenKey,
) {
	g := &giver{cert: from, expiresAt: now + time.Until(from.NotAfter)}
	if i := slices.IndexFunc(k.givers, func(g *giver) bool { return g.cert.Equal(from) }); i >= 0 {
		g = k.givers[i]
		k.givers = slices.Delete(k.givers, i, i+1)
	}
	if len(k.givers) == maxGivers {
		k.givers = slices.Delete(k.givers, 0, 1)
	}
	k.givers = append(k.givers, g)
	k.groupSize = cmp.Or(len(answer.Members), k.groupSize)
	g.cluster = answer.Cluster
	if len(keys) > 0 {
		g.keys = keys
	}
}

// choose works out the usable keys, which are those of the latest generation whose givers are in
// good standing. A group that a recovery has replaced may still be running, so an earlier
// generation counts again only if all who named the later one are revoked for good.
func (k *keyring) choose(now time.Duration, cluster uint64, tally *revoked.Tally) {
	var generation uint64
	k.usable = k.usable[:0]
	for _, g := range k.givers {
		if g.cluster != cluster || tally.HasConfirmed(g.cert) {
			continue
		}
		isInGoodStanding := !tally.Refuses(g.cert) && now < g.expiresAt
		for _, key := range g.keys {
			generation = max(generation, key.Generation)
			if isInGoodStanding && !tally.RefusesAny(key.voidedBy) {
				k.usable = append(k.usable, key.Key)
			}
		}
	}
	isEarlier := func(key proof.Key) bool { return key.Generation < generation }
	k.usable = slices.DeleteFunc(k.usable, isEarlier)
}

// takeKeys is called with each member's answer to a poll for revocations.
func (c *Client) takeKeys(from *x509.Certificate, answer revoked.Answer) {
	if !answer.UsesOwnSecret {
		return
	}
	keys := openKeys(c.keys.recipient, answer.Keys)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keys.take(c.now(), from, answer, keys)
	c.chooseKeys()
}

// chooseKeys follows any news of the cluster, the keys or the revocations. The lock must be held.
func (c *Client) chooseKeys() {
	if c.revoked != nil {
		c.keys.choose(c.now(), c.cluster.Chosen(), c.revoked)
	}
}

// lacksKeys says whether no member in good standing has given a key. Before the client has chosen
// its cluster, any member's key will do.
func (c *Client) lacksKeys() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	cluster := c.cluster.Chosen()
	return !slices.ContainsFunc(c.keys.givers, func(g *giver) bool {
		return (cluster == 0 || g.cluster == cluster) && !c.revoked.Refuses(g.cert)
	})
}
