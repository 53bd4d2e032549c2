package ticketed

import (
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// Host is the frontend. All but Count are called with the Door's lock held.
type Host interface {
	// Add finds a free slot, calls open with an ID for it, and lets the loops find the result. It
	// calls nothing if the table is full.
	Add(open func(id uint64) *Session)
	// Remove frees a session's slot.
	Remove(*Session)
	// Count hears of each change in the number of proved sessions. It must not wait.
	Count(change int64)
	// Refuses says whether a certificate is revoked.
	Refuses(fastlane.Holder) bool
}

// Limits bound a Door's sessions.
type Limits struct {
	// Sessions counts the pending ones too. One identity can have half of them.
	Sessions int
	// Pending is how many Opens are remembered.
	Pending int
}

// Issuer is a frontend's key for tickets, with the certificate from which it is derived.
type Issuer struct {
	*fastlane.Issuer
	Own fastlane.Holder
}

// Open is an Open frame, with its circumstances.
type Open struct {
	Frame fastlane.Frame
	From  netip.AddrPort
	// Now is monotonic, and Wall is the clock by which certificates are judged.
	Now  time.Duration
	Wall time.Time
	// Nonce is the frontend's, and must have been drawn for this Open.
	Nonce fastlane.Nonce
	// Offer has all the features that the frontend can give.
	Offer fastlane.Terms
}

// Door opens and ends sessions. It is safe for concurrent use.
type Door struct {
	host   Host
	limits Limits

	mu       sync.Mutex
	sessions map[uint64]*Session
	grants   map[grantKey]*grant
	// held counts the sessions of each identity that has any.
	held map[identity]int
	// recent is a ring of the latest Opens, whose oldest is at oldest once it is full. isRecent has
	// their nonces.
	recent   []opening
	oldest   int
	isRecent map[fastlane.Nonce]bool
}

type opening struct {
	nonce   fastlane.Nonce
	session uint64
}

// grant is what the sessions share whose tickets name the same two certificates. Whoever steals the
// issuer's can forge tickets, so revoking that ends them too.
type grant struct {
	grantKey
	isRevoked atomic.Bool
	sessions  int
}

type grantKey struct{ holder, issuer fastlane.Holder }

// identity is a certificate's role and name or, without TLS, a host.
type identity struct {
	role, name string
	host       netip.Addr
}

func identityOf(holder fastlane.Holder, from netip.AddrPort) identity {
	if holder.Role == "" {
		return identity{host: from.Addr()}
	}
	return identity{role: holder.Role, name: holder.Name}
}

// NewDoor returns one without sessions.
func NewDoor(host Host, limits Limits) *Door {
	return &Door{
		host: host, limits: limits,
		sessions: map[uint64]*Session{}, grants: map[grantKey]*grant{},
		held: map[identity]int{}, isRecent: map[fastlane.Nonce]bool{},
	}
}

// Open returns the answer to an Open, which it encodes in p: an Opened, a Gone, or nil for none.
func (d *Door) Open(p *fastlane.Packet, issuer Issuer, o Open) (answer []byte, isOpened bool) {
	request, err := issuer.ReadOpen(o.Frame, o.Wall)
	if errors.Is(err, fastlane.ErrUselessTicket) {
		return fastlane.GoneFor(p, o.Frame), false
	}
	if err != nil {
		return nil, false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	key := grantKey{request.Holder, issuer.Own}
	if d.refuses(key) {
		return fastlane.GoneFor(p, o.Frame), false
	}
	// A lack of room is not answered with Gone, since a new ticket would not help.
	who := identityOf(request.Holder, o.From)
	if d.isRecent[request.Nonce] || d.held[who] >= d.limits.Sessions-len(d.sessions) {
		return nil, false
	}
	terms := o.Offer
	terms.Features &= request.Wants | unasked
	var s *Session
	d.host.Add(func(id uint64) *Session {
		s = &Session{Addr: o.From, endsAt: o.Now + request.Left, grant: d.join(key), door: d}
		s.CheckedIn(o.Now)
		s.Lane, answer = request.Accept(p, id, o.Nonce, terms)
		return s
	})
	if s == nil {
		return nil, false
	}
	d.sessions[s.Lane.ID] = s
	d.held[who]++
	d.remember(opening{request.Nonce, s.Lane.ID})
	return answer, true
}

// unasked is the features that a gateway gets without asking. Lingering would change its Answers.
const unasked = ^fastlane.FeatureLingering

func (d *Door) refuses(key grantKey) bool {
	return d.host.Refuses(key.holder) || d.host.Refuses(key.issuer)
}

func (d *Door) join(key grantKey) *grant {
	g := d.grants[key]
	if g == nil {
		g = &grant{grantKey: key}
		d.grants[key] = g
	}
	g.sessions++
	return g
}

// remember puts an Open into the ring. The one that it displaces ends, unless it has been proved.
func (d *Door) remember(o opening) {
	d.isRecent[o.nonce] = true
	if len(d.recent) < d.limits.Pending {
		d.recent = append(d.recent, o)
		return
	}
	displaced := d.recent[d.oldest]
	d.recent[d.oldest] = o
	d.oldest = (d.oldest + 1) % len(d.recent)
	delete(d.isRecent, displaced.nonce)
	if s := d.sessions[displaced.session]; s != nil && s.state.CompareAndSwap(pending, ended) {
		d.remove(s)
	}
}

func (d *Door) remove(s *Session) {
	s.end()
	d.host.Remove(s)
	delete(d.sessions, s.Lane.ID)
	who := identityOf(s.grant.holder, s.Addr)
	d.held[who]--
	if d.held[who] == 0 {
		delete(d.held, who)
	}
	s.grant.sessions--
	if s.grant.sessions == 0 && d.grants[s.grant.grantKey] == s.grant {
		delete(d.grants, s.grant.grantKey)
	}
}

// ReviewRevocations must be called whenever Host.Refuses may have become true for a certificate.
// Once it has returned, no session of that certificate is served.
func (d *Door) ReviewRevocations() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for key, g := range d.grants {
		if d.refuses(key) {
			g.isRevoked.Store(true)
			delete(d.grants, key) // A suspension may be lifted, and later sessions must then work.
		}
	}
}

// Sweep frees the slots of the sessions that have ended, or have not checked in for idleLimit.
func (d *Door) Sweep(now, idleLimit time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.sessions {
		if s.isOver(now, idleLimit) {
			d.remove(s)
		}
	}
}
