package frontend

// This file joins package ticketed to the frontend. A session that a ticket has opened has a slot
// in the same table as the others, and no goroutine, descriptor or timer. The loops serve its Asks
// as they do all others. They only copy whatever else comes into the queues of ticketdesk.go.

import (
	"crypto/x509"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/ticketed"
	"github.com/ledgerline/meridian/internal/tso/udp"
)

const (
	// ticketSessionBytes is the heap that such a session takes. Most of it is its two ciphers.
	// Together they may take a quarter of the machine's memory.
	ticketSessionBytes = 3 << 10
	// maxTicketSessions leaves slots for connections, which the other servers need.
	maxTicketSessions = maxSessions - maxSessions/16
	// The desk takes at most about 100,000 Opens a second, so a gateway has at least 160 ms in
	// which to prove its session, even in a flood of replays.
	maxPending = 1 << 14
)

// tickets is a frontend's state for such sessions. It is the Host of its Door.
type tickets struct {
	frontend *Frontend
	door     *ticketed.Door
	desk     *ticketDesk
	issuer   atomic.Pointer[issuer]
	// isOpen is true from Serve until Dismiss.
	isOpen  atomic.Bool
	notices notices
	// called is the address to which the present Open was sent. Only the desk uses it.
	called udp.Source
}

// issuer is the key for tickets, with what it was derived from. The secret is nil without TLS.
type issuer struct {
	ticketed.Issuer
	secret  *trust.Secret
	cluster uint64
}

func newTickets(fe *Frontend) *tickets {
	t := &tickets{frontend: fe}
	t.notices.isDue = make(chan struct{}, 1)
	sessions := int(min(maxTicketSessions, machine.MemoryBytes()/4/ticketSessionBytes))
	limits := ticketed.Limits{Sessions: sessions, Pending: min(maxPending, sessions/8)}
	t.door = ticketed.NewDoor(t, limits)
	t.desk = newTicketDesk(t)
	fe.config.Identity.OnRefusal(t.door.ReviewRevocations)
	return t
}

// currentIssuer returns nil until the frontend knows its cluster.
func (t *tickets) currentIssuer() *issuer {
	cluster := t.frontend.Cluster()
	if cluster == 0 {
		return nil
	}
	var secret *trust.Secret
	if id := t.frontend.config.Identity; id != nil {
		secret = id.Secret()
	}
	known := t.issuer.Load()
	if known != nil && known.secret == secret && known.cluster == cluster {
		return known
	}
	fresh := &issuer{ticketed.Issuer{Issuer: fastlane.PlainIssuer()}, secret, cluster}
	if secret != nil {
		fresh.Issuer.Issuer = fastlane.NewIssuer(secret.ForTickets, cluster)
		fresh.Own = trust.CredentialIn(secret.Certificate).Holder()
	}
	t.issuer.Store(fresh)
	return fresh
}

func callerOf(holder fastlane.Holder) trust.Caller {
	return trust.Caller{Role: trust.Role(holder.Role), Name: holder.Name}
}

// Issue makes a ticket for a certificate whose chain the caller has verified, and whose key the
// applicant has. notAfter is the end of that chain. The gateway must be told that the ticket is of
// own, which is this frontend's certificate: if it has just been renewed, the former one's thief
// could otherwise pass for the new one.
func (fe *Frontend) Issue(
	cert *x509.Certificate, notAfter time.Time,
) (_ fastlane.Ticket, own *x509.Certificate, _ error) {
	issuer := fe.tickets.currentIssuer()
	holder := trust.CredentialIn(cert).Holder()
	caller := callerOf(holder)
	var err error
	switch {
	case issuer == nil:
		err = errNoCluster
	case issuer.secret == nil:
		err = errors.New("it runs without --certs, so it needs no ticket")
	case !caller.Is(trust.Gateway, trust.Admin, trust.Member, trust.Relay, trust.Store):
		err = fmt.Errorf("%s may take no timestamps: use a certificate with another role", caller)
	case fe.tickets.Refuses(holder):
		err = fmt.Errorf("the certificate of %s %w", caller, trust.ErrRevoked)
	}
	if err != nil {
		return fastlane.Ticket{}, nil, err
	}
	if ends := issuer.secret.Ends; ends.Before(notAfter) {
		notAfter = ends
	}
	ticket, err := issuer.Issue(holder, time.Now(), notAfter)
	return ticket, issuer.secret.Certificate, err
}

// offer is what an Opened tells. Its features for calls and the feed say what a connection to this
// frontend would have.
func (t *tickets) offer(cluster uint64) fastlane.Terms {
	fe := t.frontend
	features := fastlane.FeaturePacing | fastlane.FeatureZones | fastlane.FeatureLingering |
		fastlane.FeatureCheckIns | fastlane.FeatureCheckInErrands | fastlane.FeatureTickets
	if fe.config.Identity != nil {
		features |= fastlane.FeatureProofs
	}
	if fe.handler != nil {
		features |= fastlane.FeatureCalls
	}
	if fe.lookups != nil {
		features |= fe.lookupFeature() | fastlane.FeatureLookupErrands
	}
	if fe.serveFeed != nil {
		features |= fastlane.FeatureFeed
	}
	version := t.notices.version.Load()
	return fastlane.Terms{
		Cluster: cluster, Founding: fe.Founding(), Features: features, Revocations: version,
	}
}

// Add implements ticketed.Host.
func (t *tickets) Add(open func(id uint64) *ticketed.Session) {
	fe := t.frontend
	fe.sessions.place(fastlane.TicketSessionBit, func(id uint64) *session {
		opened := open(id)
		owner := trust.Owner{Caller: callerOf(opened.Holder())}
		host := opened.Addr.Addr()
		if owner.Role == "" {
			owner.Host = host.String()
		}
		s := &session{
			Session: opened.Lane, ticketed: opened, revoked: opened.Revoked(),
			loop: fe.pickLoop(), tenant: fe.tenants.join(owner), answersFrom: t.called,
			mayBeGateway: mayBeGateway(owner.Caller), source: sourceAt(owner, host.String()),
		}
		fe.expectCheck(s, fe.config.Machine.Now())
		if fe.lookups != nil {
			s.errands = fe.errands.join(s, fe.lookups, host)
		}
		return s
	})
}

// Remove implements ticketed.Host.
func (t *tickets) Remove(opened *ticketed.Session) {
	s := t.frontend.sessions.slots[opened.Lane.ID%maxSessions].Swap(nil)
	s.cancelLookups(func(uint64) bool { return true })
	s.tenant.leave()
}

// Count implements ticketed.Host.
func (t *tickets) Count(change int64) {
	t.frontend.sessions.count.Add(change)
	t.frontend.sessions.gateways.Add(change)
	t.frontend.sessions.ticketed.Add(change)
}

// Refuses implements ticketed.Host.
func (t *tickets) Refuses(holder fastlane.Holder) bool {
	shown := trust.Credential{Caller: callerOf(holder), Serial: trust.Revocation(holder.Serial)}
	return t.frontend.config.Identity.RefusesCredential(shown)
}

// sweep frees slots. A new session costs little, so unlike a connection one is given no more time
// than an idle gateway needs.
func (t *tickets) sweep() {
	fe := t.frontend
	t.door.Sweep(fe.config.Machine.Now(), idleTime+gateway.Fleet(fe.fleet.Load()).CheckGap())
}
