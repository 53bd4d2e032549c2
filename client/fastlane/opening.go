package fastlane

// A ticket opens a session with one datagram each way.
//
//	Open    header{session: the opening's ID, serial: features}  nonce (16)  blob  tag (16)
//	Opened  header{session: the new ID, serial: the opening's ID}  nonce (16)  sealed Terms
//
// The session's keys come from the ticket's secret and both nonces, and each nonce guards the side
// that has drawn it. The gateway's keeps a recorded Opened, and so a recorded Answer, from opening
// in a later session. The frontend's keeps a recorded Open and Ask from being answered a second
// time under the same key and serial.
//
// If the ticket is bound (ticket.go), the gateway's public key (32) follows the blob, and the
// session's keys come from the outcome of the exchange too.

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
	"time"
)

const (
	// Open asks for a session. It is not sealed, and has a tag instead.
	Open Kind = 35
	// Opened answers it, and is smaller.
	Opened Kind = 36
	// Gone is a bare header that repeats the session and the serial of a request. It answers an
	// Open whose ticket is of no use, and a datagram of a session that the frontend does not have
	// at the sender's address. Anyone who sees the request can forge it, so it is only a hint.
	Gone Kind = 37
)

const (
	// MaxOpen bounds the body of an Open, in bytes.
	MaxOpen = nonceSize + MaxBlob + publicSize + tagSize
	// TicketSessionBit is set in the ID of each session that a ticket has opened. Only those are
	// sent Gone.
	TicketSessionBit = 1 << 63

	nonceSize = 16
	termsSize = 3 * 8

	openLabel    = "meridian open 1"
	sessionLabel = "meridian session 1"
)

// Nonce is what one side contributes to a session's keys.
type Nonce [nonceSize]byte

// NewNonce draws one.
func NewNonce() (n Nonce) {
	rand.Read(n[:])
	return n
}

// Terms is what an Opened tells the gateway.
type Terms struct {
	Cluster  uint64
	Features Features
	// Revocations is the version of the frontend's list of revocations.
	Revocations uint64
	// Founding is told only to a gateway that wants FeatureFounding.
	Founding uint64
}

// Opening is a gateway's one attempt to open a session. A frontend answers it at most once, so a
// retry is a new Opening. It is not safe for concurrent use.
type Opening struct {
	ticket Ticket
	wants  Features
	nonce  Nonce
	// isDone keeps a repeated Opened from making a second session with the same keys.
	isDone bool
}

// NewOpening asks for the features in wants.
func NewOpening(ticket Ticket, wants Features) *Opening {
	if ticket.boundTo != nil {
		wants |= FeatureBound
	}
	return &Opening{ticket: ticket, wants: wants, nonce: NewNonce()}
}

// ID is random. It is the serial of the Opened that answers this opening, or the session of a Gone.
func (o *Opening) ID() uint64 { return le.Uint64(o.nonce[:]) }

// Datagram returns the Open.
func (o *Opening) Datagram() []byte {
	b := Frame{Kind: Open, Session: o.ID(), Serial: uint64(o.wants)}.appendHeader(nil)
	b = slices.Concat(b, o.nonce[:], o.ticket.Blob, o.ticket.boundTo)
	return append(b, openTag(&o.ticket, &o.nonce, b)...)
}

// Finish takes a frame that has just been parsed from a datagram, and changes none of it. If that
// is the Opened for this opening, it returns a session without a connection, and does so only once.
// The caller must check the cluster, and set MustProve.
func (o *Opening) Finish(f Frame) (_ *Session, _ Terms, ok bool) {
	isAnswer := f.Kind == Opened && f.Serial == o.ID() && len(f.Body) >= nonceSize+termsSize+tagSize
	if o.isDone || !isAnswer {
		return nil, Terms{}, false
	}
	s := &Session{ID: f.Session}
	s.out, s.in, s.lookupKey = sessionKeys(&o.ticket, o.nonce, Nonce(f.Body), s.ID)
	header := f.appendHeader(nil)
	body, err := s.in.aead.Open(nil, nonce(new([12]byte), header), f.Body[nonceSize:], header)
	if err != nil {
		return nil, Terms{}, false
	}
	o.isDone = true
	s.Features = Features(le.Uint64(body[8:]))
	s.takeFounding(body[termsSize:])
	return s, Terms{le.Uint64(body), s.Features, le.Uint64(body[16:]), s.Founding}, true
}

// These say why an Issuer does not take an Open.
var (
	// ErrUselessTicket is answered with Gone.
	ErrUselessTicket = errors.New("the ticket has ended, or is of another frontend or certificate")
	// ErrBadOpen is not answered.
	ErrBadOpen = errors.New("the Open is malformed, or its sender lacks the ticket's secret")
)

// OpenRequest is an Open that a holder of the ticket has made. It may be a replay, and its holder
// may have been revoked.
type OpenRequest struct {
	Holder Holder
	// Left is how long the ticket still lasts. It is positive, and at most MaxTicketLife.
	Left  time.Duration
	Wants Features
	Nonce Nonce

	id     uint64
	ticket Ticket
}

// ReadOpen checks an Open at the wall clock's time, and keeps none of it.
func (i *Issuer) ReadOpen(f Frame, now time.Time) (OpenRequest, error) {
	if f.Kind != Open || len(f.Body) < nonceSize+minBlob+tagSize || len(f.Body) > MaxOpen {
		return OpenRequest{}, ErrBadOpen
	}
	tagged := f.Body[:len(f.Body)-tagSize]
	tag := f.Body[len(tagged):]
	blob := tagged[nonceSize:]
	isBound := Features(f.Serial)&FeatureBound != 0
	if isBound {
		blob = blob[:len(blob)-publicSize]
	}
	ticket, holder, ok := i.unseal(blob)
	left := min(ticket.Ends.Sub(now), MaxTicketLife)
	if i.isPlain {
		left = MaxTicketLife
	}
	if !ok || left <= 0 {
		return OpenRequest{}, ErrUselessTicket
	}
	r := OpenRequest{holder, left, Features(f.Serial), Nonce(f.Body), f.Session, ticket}
	if !hmac.Equal(tag, openTag(&ticket, &r.Nonce, append(f.appendHeader(nil), tagged...))) {
		return OpenRequest{}, ErrBadOpen
	}
	if isBound { // This comes last, since it takes several times as long as all the rest.
		var err error
		r.ticket.agreed, err = exchange(i.binding, tagged[len(tagged)-publicSize:])
		if err != nil {
			return OpenRequest{}, ErrBadOpen
		}
	}
	return r, nil
}

// BlobIn returns the ticket's blob in an Open, with the key to which it is bound. It checks
// nothing, and returns nil if the Open is too short.
func BlobIn(open Frame) []byte {
	if len(open.Body) < nonceSize+tagSize {
		return nil
	}
	return open.Body[nonceSize : len(open.Body)-tagSize]
}

// Accept makes the frontend's end of the session, and encodes the Opened in p. The nonce must have
// been drawn for this call.
func (r *OpenRequest) Accept(p *Packet, id uint64, own Nonce, terms Terms) (*Session, []byte) {
	tellsFounding := r.Wants&FeatureFounding != 0 && terms.Founding != 0
	if tellsFounding {
		terms.Features |= FeatureFounding
	}
	s := &Session{ID: id, Features: terms.Features}
	s.WantsLingering = terms.Features&FeatureLingering != 0
	s.in, s.out, s.lookupKey = sessionKeys(&r.ticket, r.Nonce, own, id)
	header := Frame{Kind: Opened, Session: id, Serial: r.id}.appendHeader(p.Bytes[:0])
	opened := append(header, own[:]...)
	body := le.AppendUint64(opened[len(opened):], terms.Cluster)
	body = le.AppendUint64(body, uint64(terms.Features))
	body = le.AppendUint64(body, terms.Revocations)
	if tellsFounding {
		body = le.AppendUint64(body, terms.Founding)
	}
	return s, s.out.aead.Seal(opened, nonce(&p.nonce, header), body, header)
}

// openTag is the start of the HMAC-SHA256 of all that comes before it in an Open.
func openTag(ticket *Ticket, gateways *Nonce, before []byte) []byte {
	mac := hmac.New(sha256.New, derive(ticket.Secret[:], gateways[:], openLabel, sha256.Size))
	mac.Write(before)
	return mac.Sum(nil)[:tagSize]
}

func sessionKeys(
	ticket *Ticket, gateways, frontends Nonce, id uint64,
) (toFrontend, fromFrontend seal, lookupKey []byte) {
	salt := slices.Concat(gateways[:], frontends[:])
	secret := slices.Concat(ticket.Secret[:], ticket.agreed)
	keys := derive(secret, salt, string(le.AppendUint64([]byte(sessionLabel), id)), 64)
	return surely(newSeal(keys[:16])), surely(newSeal(keys[16:32])), keys[32:]
}

// GoneFor encodes in p the Gone that answers a request.
func GoneFor(p *Packet, request Frame) []byte {
	return seal{}.close(p, Frame{Kind: Gone, Session: request.Session, Serial: request.Serial})
}

// HasConnection is false for a session that a ticket has opened. Send and End then do nothing, and
// Read must not be called.
func (s *Session) HasConnection() bool { return s.conn != nil }

// Farewell returns the sealed Goodbye with which a gateway ends a session that has no connection,
// in p. It may be sent from any address, any number of times, and has no answer.
func (s *Session) Farewell(p *Packet) []byte { return s.Seal(p, Frame{Kind: Goodbye}) }
