package contact

import (
	"context"
	"crypto/ecdh"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
)

const (
	// maxEntries bounds what false rosters and lying contacts can make a Wallet keep.
	maxEntries = 256
	// maxDoublings is how often the pause between two replacements of a refused ticket doubles.
	maxDoublings = 5
)

// Config is what a Wallet needs of its gateway. Its functions are called without any lock.
type Config struct {
	Seeds []string
	// IsPinned says that the gateway uses only its seeds.
	IsPinned bool
	TLS      *tls.Config
	// Key is the gateway's X25519 key, for which the members derive their keys for proofs.
	Key *ecdh.PrivateKey
	// Dial makes a TCP connection, and Secure its handshake.
	Dial   func(ctx context.Context, addr string) (net.Conn, error)
	Secure func(ctx context.Context, tcp net.Conn, addr string, _ *tls.Config) (*tls.Conn, error)
	// Refuses says whether a frontend is known to be revoked, or to be of another cluster.
	Refuses func(frontend *x509.Certificate, cluster uint64) bool
	// Overhear takes the answer in each member's admission.
	Overhear func(revoked.Hearsay)
	// Changed says that For may have another result for an address.
	Changed func(addr string)
	// Spread is the span over which the fleet spreads applications that one event has caused.
	Spread func() time.Duration
}

// Wallet implements fastlane.Tickets. It is safe for concurrent use.
type Wallet struct {
	life   context.Context
	config Config
	file   *File

	mu      sync.Mutex
	entries map[string]*entry
	needs   map[string]*need
	// contacts are the open connections, and dials those that others may wait for.
	contacts []*contactConn
	dials    []*dial
	// hasAdmission is set by the first admission, and by a file that has tickets.
	hasAdmission bool
	// expectsOld is set if the first contact was of release 0.2.0. The rest probably are too.
	expectsOld bool
	// crowdedUntil is for Crowding.
	crowdedUntil time.Time
	// news is closed and replaced whenever any of this has changed.
	news chan struct{}
}

// entry is what a Wallet knows of one address.
type entry struct {
	// held is nil while there is no ticket, or it has been saved and its chain is not checked yet.
	held  *fastlane.HeldTicket
	chain [][]byte
	// contents is from the last admission under that chain, but has the held ticket.
	contents Contents
	// additions counts the Notices that have changed the contents since.
	additions int
	// keyDueAt is zero, unless one has told of a new certificate. It is when to apply for that.
	keyDueAt time.Time
	// The application for the contents left at appliedAt, and was answered at admittedAt.
	appliedAt, admittedAt time.Time
	renewAt, endsAt       time.Time

	// isOld says that the frontend takes no applications, and isNew that it has said that it does.
	isOld, isNew bool
	// failure is why the last need has failed, and failures counts those in a row. For begins no
	// other before retryAt.
	failure  error
	failures int
	retryAt  time.Time
	// isDoubted says that the ticket is being replaced, since the frontend seems to refuse it.
	isDoubted bool
	// doubts counts such replacements since the last session, and the next may begin at doubtAt.
	doubts  int
	doubtAt time.Time

	said
}

// NewWallet returns a Wallet that works until life ends. The file may be nil.
func NewWallet(life context.Context, config Config, file *File) *Wallet {
	w := &Wallet{
		life: life, config: config, file: file,
		entries: map[string]*entry{}, needs: map[string]*need{}, news: make(chan struct{}),
	}
	for addr, saved := range file.tickets() {
		w.entries[addr] = &entry{chain: saved.Chain, contents: saved.Contents, endsAt: saved.EndsAt}
		w.hasAdmission = true
	}
	return w
}

// announce needs the lock.
func (w *Wallet) announce() {
	close(w.news)
	w.news = make(chan struct{})
}

// await calls isOver with the lock held, now and after all news. It returns false if ctx ends
// first.
func (w *Wallet) await(ctx context.Context, isOver func() bool) bool {
	for {
		w.mu.Lock()
		hasHappened := isOver()
		news := w.news
		w.mu.Unlock()
		if hasHappened {
			return true
		}
		select {
		case <-news:
		case <-ctx.Done():
			return false
		}
	}
}

// entryOf makes room by forgetting an address that is not in use. The lock must be held.
func (w *Wallet) entryOf(addr string) *entry {
	if w.entries[addr] != nil {
		return w.entries[addr]
	}
	for other, e := range w.entries {
		if len(w.entries) >= maxEntries && !e.isSpeaking && w.needs[other] == nil {
			e.dropTicket()
			delete(w.entries, other)
		}
	}
	w.entries[addr] = new(entry)
	return w.entries[addr]
}

// For returns the ticket for an address. Without one, it begins to get one, and returns why the
// last attempt has failed, if it has. After a failure it must be called again.
func (w *Wallet) For(addr string) (*fastlane.HeldTicket, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.entryOf(addr)
	if e.held == nil && e.chain != nil {
		w.takeSaved(addr, e)
	}
	switch {
	case e.held != nil && !e.isDoubted:
		return e.held, nil
	case w.takesForOld(e):
		return nil, fastlane.ErrNoTicket
	case e.isDoubted:
		return nil, nil
	case time.Now().Before(e.retryAt):
		return nil, e.failure
	}
	// A frontend that returns is wanted by the whole fleet. One that is only busy can be asked
	// through any other.
	hasFailed := e.failure != nil && !errors.Is(e.failure, fastlane.ErrBusy)
	w.need(need{addr: addr, asksItself: hasFailed, isSpread: hasFailed})
	return nil, e.failure
}

func (w *Wallet) takesForOld(e *entry) bool { return e.isOld || (w.expectsOld && !e.isNew) }

// Start begins to get the seeds' tickets. It takes them in random order, which spreads a fleet's
// handshakes. Call it before For.
func (w *Wallet) Start() {
	for _, i := range rand.Perm(len(w.config.Seeds)) {
		_, _ = w.For(w.config.Seeds[i]) // The link gets the result.
	}
}

// takeSaved checks a saved chain, since the authorities may have changed.
func (w *Wallet) takeSaved(addr string, e *entry) {
	cert, err := verifierFor(w.config.TLS, addr)(e.chain)
	if err != nil || w.hold(e, cert, e.contents, time.Until(e.endsAt)) != nil {
		e.dropTicket()
	}
}

// hold gives an entry a new ticket.
func (w *Wallet) hold(e *entry, cert *x509.Certificate, c Contents, life time.Duration) error {
	ticket, ok := fastlane.ParseTicket(c.Ticket)
	life = min(life, fastlane.MaxTicketLife, time.Until(cert.NotAfter))
	if !ok || life <= 0 {
		return errors.New("an admission has no ticket that is good now")
	}
	ticket, err := w.file.bind(ticket, c, cert)
	if err != nil {
		return err
	}
	e.held = &fastlane.HeldTicket{Ticket: ticket, Certificate: cert}
	e.endsAt = time.Now().Add(life)
	e.renewAt = e.endsAt.Add(-life/4 - rand.N(life/4+1))
	e.isDoubted = false
	return nil
}

func (e *entry) dropTicket() {
	e.held = nil
	e.chain = nil
	e.isDoubted = false
	e.said = said{}
}

// Review renews tickets, and drops those that end before the next call, which must come within
// that gap. It says whether For may have another result. The gateway ends a ticket by its own clock
// too, because whoever has stolen it could pose as its frontend.
func (w *Wallet) Review(gap time.Duration) (hasChanged bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	isDue := false
	for _, e := range w.entries {
		if e.held != nil && e.endsAt.Sub(now) < gap {
			e.dropTicket()
			w.announce()
			hasChanged = true
		}
		isDue = isDue || (e.isSpeaking && now.After(e.renewAt))
	}
	// All that are past half of their life share one application. If that fails, it comes again
	// when half of the rest has passed.
	for addr, e := range w.entries {
		if left := e.endsAt.Sub(now); isDue && e.isSpeaking && left < fastlane.MaxTicketLife/2 {
			e.renewAt = now.Add(max(left/2, fastlane.RetryAfter))
			w.need(need{addr: addr, renews: true})
		}
	}
	return hasChanged
}

// Refused takes a hint that a ticket is of no use. Anyone can forge that, so the ticket is kept
// until another has come, and such applications become ever rarer.
func (w *Wallet) Refused(addr string, t *fastlane.HeldTicket) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.entries[addr]
	if e == nil || e.held != t || e.isOld || w.needs[addr] != nil || time.Now().Before(e.doubtAt) {
		return
	}
	e.isDoubted = true
	e.doubtAt = time.Now().Add(fastlane.RetryAfter << min(e.doubts, maxDoublings))
	e.doubts++
	// The contact that has brought the ticket may be a liar.
	w.need(need{addr: addr, asksItself: true, isSpread: true})
}

// Offered notes that a frontend has said over a connection that it issues tickets.
func (w *Wallet) Offered(addr string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.entryOf(addr)
	e.isOld = false
	e.isNew = true
	e.retryAt = time.Time{}
}

// opened is an admission that has been checked.
type opened struct {
	addr     string
	frontend *x509.Certificate
	chain    [][]byte
	contents Contents
	// isDirect says that it has come from the other end of a connection to that address.
	isDirect bool
}

// open checks the admission that is said to be from the frontend at addr.
func (w *Wallet) open(a *application, addr string, admitted []byte) (opened, error) {
	o := opened{addr: addr}
	var verify admission.Verifier = func(chain [][]byte) (*x509.Certificate, error) {
		o.chain = chain
		o.isDirect = a.contact.hasShown(addr, chain)
		if o.isDirect {
			return a.contact.certificate, nil // The handshake has just checked it.
		}
		return verifierFor(w.config.TLS, addr)(chain)
	}
	frontend, contents, err := a.Open(admitted, verify)
	if err != nil {
		return o, err
	}
	o.frontend = frontend
	return o, json.Unmarshal(contents, &o.contents)
}

// keep stores an admission, and meets the need for it. A contact can bring any admission whose
// certificate names the host, so one under another certificate replaces no ticket that works.
func (w *Wallet) keep(a *application, o opened) error {
	if !o.isDirect && w.config.Refuses(o.frontend, o.contents.Cluster) {
		return errors.New("it is revoked, or is of another cluster")
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.entryOf(o.addr)
	n := w.needs[o.addr]
	isSame := e.held != nil && e.held.Certificate.Equal(o.frontend) &&
		e.contents.Cluster == o.contents.Cluster
	isWanted := o.isDirect || e.held == nil || (n != nil && !n.asksItself)
	if (!isSame && !isWanted) || (isSame && n == nil && a.sentAt.Before(e.appliedAt)) {
		return nil
	}
	// A new ticket costs a new session. But one that is not bound must never come to be saved.
	isBoundAlike := e.contents.isBindable() == o.contents.isBindable()
	if isSame && isBoundAlike && !e.isDoubted && (n == nil || !n.renews) {
		o.contents.Ticket = e.contents.Ticket
	} else {
		life := o.contents.Life - time.Since(a.sentAt)
		if err := w.hold(e, o.frontend, o.contents, life); err != nil {
			return err
		}
	}
	if !isSame {
		e.said = said{}
	}
	e.chain = o.chain
	e.contents = o.contents
	e.additions = 0
	e.keyDueAt = time.Time{}
	e.contents.Endorsement = nil
	e.appliedAt = a.sentAt
	e.admittedAt = time.Now()
	e.isOld = false
	e.isNew = true
	e.failure = nil
	e.failures = 0
	w.hasAdmission = true
	w.expectsOld = false
	if n != nil {
		w.settle(n, nil)
	}
	w.followVersion(o.addr, e)
	w.announce()
	return nil
}
