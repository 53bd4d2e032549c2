package fastlane

// Each Lookup that a gateway sends to the leader costs it three packets. A relay can merge those of
// all its gateways, but a stolen one could invent routes. So a Lookup for a relay begins with a
// ticket, which names the gateway's own sessions with members, and has a nonce. The leader ends its
// answer with a tag over the ticket, the keys and all of the answer, under a key from the TLS
// handshake of its session. The relay can then withhold an answer, but not change or replay one.

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
)

// FeatureRelayedLookups is offered, together with FeatureCalls, by a relay that takes such Lookups.
const FeatureRelayedLookups Features = 1 << 9

const (
	// A ticket is the IDs of sessions, and a nonce. It is encoded as the first of the keys, in at
	// most MaxTicketBytes.
	maxTicketSessions = 9
	ticketNonceBytes  = 16
	MaxTicketBytes    = 1 + 8*maxTicketSessions + ticketNonceBytes
	lookupTagBytes    = 16
	// lookupKeyLabel selects the key for tags among those that TLS can export.
	lookupKeyLabel = "EXPORTER-meridian-lookups-1"
)

var errUntagged = errors.New("a relay's routes are not the leader's answer to this lookup")

// HasRoomForTicket says whether the keys of a Lookup can go through a relay.
func HasRoomForTicket(keys []byte) bool { return MaxTicketBytes+len(keys) <= MaxCall }

// LookUpThrough is LookUp by way of a relay. It fails unless c's own member has made the answer,
// and has done so since this call began.
func (c *Calls) LookUpThrough(ctx context.Context, relay *Calls, keys []byte) ([]byte, error) {
	routes, _, err := relay.LookUpAtLeader(ctx, []*Calls{c}, keys)
	return routes, err
}

// LookUpAtLeader is LookUpThrough for a caller that does not know which of the members leads. It is
// called on the relay's session, and also returns the session of the member that has answered.
func (c *Calls) LookUpAtLeader(
	ctx context.Context, members []*Calls, keys []byte,
) (routes []byte, leader *Calls, _ error) {
	members = members[:min(len(members), maxTicketSessions)]
	var ticket []byte
	for _, member := range members {
		ticket = le.AppendUint64(ticket, member.session.ID)
	}
	var nonce [ticketNonceBytes]byte
	rand.Read(nonce[:])
	body := append(AppendKey(nil, append(ticket, nonce[:]...)), keys...)
	tagged, err := c.lookUpWhole(ctx, body)
	if err != nil {
		return nil, nil, err
	}
	routes = tagged[:max(len(tagged)-lookupTagBytes, 0)]
	for _, member := range members {
		tag, err := member.session.LookupTag(body, LookupAnswered, routes)
		if err == nil && hmac.Equal(tag, tagged[len(routes):]) {
			return routes, member, nil
		}
	}
	return nil, nil, errUntagged
}

// SplitTicket takes the body of a Lookup that was sent to a relay. Without a ticket, it returns
// neither sessions nor keys.
func SplitTicket(body []byte) (sessions []uint64, keys []byte) {
	in := RouteReader{Rest: body}
	ticket := in.Bytes()
	idBytes := len(ticket) - ticketNonceBytes
	if idBytes <= 0 || idBytes > 8*maxTicketSessions || idBytes%8 != 0 {
		return nil, nil
	}
	for id := range slices.Chunk(ticket[:idBytes], 8) {
		sessions = append(sessions, le.Uint64(id))
	}
	return sessions, in.Rest
}

// LookupTag is HMAC-SHA256 of a Lookup's whole body and its answer. In plaintext its key is empty.
func (s *Session) LookupTag(body []byte, outcome byte, routes []byte) (tag []byte, err error) {
	key := s.lookupKey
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
