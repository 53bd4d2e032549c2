package fastlane

// Each Lookup that a gateway sends to the leader costs it three packets. A relay can merge those of
// all its gateways, but a stolen one could invent routes. So a Lookup for a relay begins with a
// ticket, which names the gateway's own session with the leader, and has a nonce. The leader ends
// its answer with a tag over the ticket, the keys and all of the answer, under a key from that
// session's TLS handshake. The relay can then withhold an answer, but not change or replay one.

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
)

// FeatureRelayedLookups is offered, together with FeatureCalls, by a relay that takes such Lookups.
const FeatureRelayedLookups Features = 1 << 9

const (
	// A ticket is a session's ID and a nonce. It is encoded as the first of the keys.
	ticketBytes    = 8 + 16
	lookupTagBytes = 16
	// lookupKeyLabel selects the key for tags among those that TLS can export.
	lookupKeyLabel = "EXPORTER-meridian-lookups-1"
)

var errUntagged = errors.New("a relay's routes are not the leader's answer to this lookup")

// HasRoomForTicket says whether the keys of a Lookup can go through a relay.
func HasRoomForTicket(keys []byte) bool { return 1+ticketBytes+len(keys) <= MaxCall }

// LookUpThrough is LookUp by way of a relay. It fails unless c's own member has made the answer,
// and has done so since this call began.
func (c *Calls) LookUpThrough(ctx context.Context, relay *Calls, keys []byte) ([]byte, error) {
	var ticket [ticketBytes]byte
	le.PutUint64(ticket[:], c.session.ID)
	rand.Read(ticket[8:])
	body := append(AppendKey(nil, ticket[:]), keys...)
	tagged, err := relay.LookUp(ctx, body)
	if err != nil {
		return nil, err
	}
	routes := tagged[:max(len(tagged)-lookupTagBytes, 0)]
	tag, err := c.session.LookupTag(body, LookupAnswered, routes)
	if err != nil || !hmac.Equal(tag, tagged[len(routes):]) {
		return nil, errUntagged
	}
	return routes, nil
}

// SplitTicket takes the body of a Lookup that was sent to a relay.
func SplitTicket(body []byte) (session uint64, keys []byte, hasTicket bool) {
	in := RouteReader{Rest: body}
	ticket := in.Bytes()
	if len(ticket) != ticketBytes {
		return 0, nil, false
	}
	return le.Uint64(ticket), in.Rest, true
}

// LookupTag is HMAC-SHA256 of a Lookup's whole body and its answer. In plaintext its key is empty.
func (s *Session) LookupTag(body []byte, outcome byte, routes []byte) (tag []byte, err error) {
	var key []byte
	if state := stateOf(s.conn); state != nil {
		key, err = state.ExportKeyingMaterial(lookupKeyLabel, nil, sha256.Size)
	}
	if err != nil {
		return nil, err
	}
	mac := hmac.New(sha256.New, key)
	mac.Write(AppendKey(nil, body))
	mac.Write([]byte{outcome})
	mac.Write(routes)
	return mac.Sum(nil)[:lookupTagBytes], nil
}
