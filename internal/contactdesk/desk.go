// Package contactdesk is where a frontend takes gateways' applications. It admits the gateway
// itself, and passes the application on to the other frontends that the gateway wants. Package
// admission has the protocol, and says why the gateway need not trust this one.
//
// No answer waits for another, so a dead frontend delays no other's. In a crowd each lingers for a
// moment, to share a write. All cryptography waits at the work gate, and work whose caller has left
// is dropped, at the other frontends too.
package contactdesk

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/contact"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/workgate"
)

const (
	// maxOpen is how many applications one connection may have open. A contact's connection may
	// have maxWaiting, since it speaks for many gateways, and asks for no other frontend.
	maxOpen = 4
	// fewRelays is the most relays whose tickets a gateway gets before it knows which it wants.
	// They cost less than the handshake that it would otherwise make to try one.
	fewRelays = 4
)

var errBusy = errors.New("too many applications are waiting")

// Frontend is what a Desk needs of the frontend in its process.
type Frontend interface {
	Addr() string
	Frontends() []fastlane.Frontend
	Issue(*x509.Certificate, time.Time) (_ fastlane.Ticket, own *x509.Certificate, _ error)
}

// Desk is safe for concurrent use.
type Desk struct {
	identity *trust.Identity
	gate     *workgate.Gate
	frontend Frontend
	word     revocation.Word
	peers    peers
	// underWay counts the applications of all callers.
	underWay atomic.Int32

	mu sync.Mutex
	// signed is nil until the first admission.
	signed *signedKeys
	// forwardedBy counts the open applications that each other frontend has passed on.
	forwardedBy map[trust.Caller]int
}

// signedKeys is what a frontend signs once for all its admissions under one certificate.
type signedKeys struct {
	own    *tls.Certificate
	sealer *admission.Sealer
	// public is the key of the tickets' issuer, and issuerKey the statement of it.
	public, issuerKey []byte
}

// New returns the Desk of a member or a relay.
func New(
	m *machine.Machine, id *trust.Identity, gate *workgate.Gate, fe Frontend, word revocation.Word,
) *Desk {
	dialer := port.Dialer{Machine: m, Identity: id, Expect: []trust.Role{trust.Member, trust.Relay}}
	return &Desk{
		identity: id, gate: gate, frontend: fe, word: word, forwardedBy: map[trust.Caller]int{},
		peers: peers{dial: dialer.Dial, byAddr: map[string]*peer{}},
	}
}

// Serve takes connections from the listener for admission.Magic, until that is closed.
func (d *Desk) Serve(listener net.Listener) { port.Accept(listener, d.serveConn) }

// caller is the other end of one connection.
type caller struct {
	trust.Caller
	out contact.Writer

	mu sync.Mutex
	// open has the functions that withdraw its applications.
	open map[uint32]context.CancelFunc
	// own counts those that it has not just passed on.
	own int
}

func (d *Desk) serveConn(conn net.Conn) {
	defer conn.Close()
	if d.identity == nil {
		return // Without TLS, a session needs no admission.
	}
	life, stop := context.WithCancel(port.ConnContext(context.Background(), conn))
	defer stop()
	from := &caller{Caller: trust.CallerOf(conn), open: map[uint32]context.CancelFunc{}}
	from.out.Conn = conn
	from.out.Charge = func(bytes int) { port.ChargeAnswer(conn, bytes) }
	in := bufio.NewReaderSize(conn, 1<<10)
	for {
		m, err := admission.Read(in, admission.MaxRequest)
		if err != nil {
			return
		}
		from.mu.Lock()
		withdraw := from.open[m.Number]
		from.mu.Unlock()
		switch {
		case m.Kind == admission.Applied && withdraw == nil:
			d.begin(life, from, m)
		case m.Kind != admission.Withdrawn:
			return
		case withdraw != nil:
			withdraw()
		}
	}
}

// begin starts to serve an application, or refuses it.
func (d *Desk) begin(life context.Context, from *caller, m admission.Message) {
	finish := func(err error) {
		finished := admission.Message{Kind: admission.Finished, Number: m.Number}
		if err != nil {
			finished.Body = []byte(err.Error())
		}
		from.mu.Lock()
		isLast := len(from.open) == 0
		from.mu.Unlock()
		if isLast || err != nil { // A refusal that blocks slows a caller that floods.
			from.out.Send(finished)
		} else {
			d.post(from, finished)
		}
	}
	request, err := admission.ParseRequest(m.Text)
	if err != nil {
		finish(err)
		return
	}
	asksOthers := len(request.Addrs) > 0 || request.Members || request.Relays
	isForwarded := from.Is(trust.Member, trust.Relay) && !asksOthers
	ctx, cancel := context.WithCancel(life)
	if !d.takePlace(from, isForwarded, 1) {
		cancel()
		finish(errBusy)
		return
	}
	from.mu.Lock()
	from.open[m.Number] = cancel
	from.mu.Unlock()
	go func() {
		defer cancel()
		d.underWay.Add(1)
		err := d.answer(ctx, from, m, request)
		d.underWay.Add(-1)
		from.mu.Lock()
		delete(from.open, m.Number)
		from.mu.Unlock()
		d.takePlace(from, isForwarded, -1)
		finish(err)
	}()
}

// post lets messages share a write while the desk is crowded.
func (d *Desk) post(to *caller, m admission.Message) {
	if d.underWay.Load() > maxOpen {
		to.out.Queue(m)
	} else {
		to.out.Send(m)
	}
}

// takePlace adds 1 or -1 to the open applications, unless that would make them too many.
func (d *Desk) takePlace(from *caller, isForwarded bool, change int) bool {
	if !isForwarded {
		from.mu.Lock()
		defer from.mu.Unlock()
		if from.own+change > maxOpen {
			return false
		}
		from.own += change
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.forwardedBy[from.Caller]+change > maxWaiting {
		return false
	}
	d.forwardedBy[from.Caller] += change
	if d.forwardedBy[from.Caller] == 0 {
		delete(d.forwardedBy, from.Caller)
	}
	return true
}

// answer returns once every frontend has answered or failed. The error is this frontend's refusal.
func (d *Desk) answer(
	ctx context.Context, from *caller, m admission.Message, request admission.Request,
) error {
	work := workgate.Work{Class: workgate.Admissions, Cost: workgate.AdmissionCost}
	work.Owner.Caller = from.Caller
	if err := d.gate.Await(ctx, work); err != nil {
		return err
	}
	var expiresAt time.Time
	applicant, err := admission.Check(m.Body, d.identity.Verifier(&expiresAt))
	if err != nil {
		return err
	}
	send := func(kind admission.Kind, addr string, body []byte) {
		d.post(from, admission.Message{Kind: kind, Number: m.Number, Text: addr, Body: body})
	}
	// A member is endorsed by itself, but a relay only stands for the members behind it.
	var passedOn admission.Request
	if d.identity.Self().Role == trust.Relay {
		passedOn.Nonce = request.Nonce
	}
	listed, unlisted := d.whomToAsk(request)
	var others sync.WaitGroup
	defer others.Wait()
	for _, addr := range listed {
		others.Go(func() {
			if admitted, err := d.peers.ask(ctx, addr, passedOn, m.Body); err == nil {
				send(admission.Forwarded, addr, admitted)
			} else if ctx.Err() == nil {
				send(admission.Refused, addr, []byte(err.Error()))
			}
		})
	}
	for _, addr := range unlisted {
		send(admission.Refused, addr, []byte("that address is not in the roster"))
	}
	admitted, err := d.admit(ctx, applicant, expiresAt, request.Nonce)
	if err == nil {
		send(admission.Admitted, d.frontend.Addr(), admitted)
	}
	return err
}

// whomToAsk calls no address that is not in the roster, so a gateway cannot aim the contact at
// other hosts.
func (d *Desk) whomToAsk(request admission.Request) (listed, unlisted []string) {
	roster := d.frontend.Frontends()
	isRelay := func(f fastlane.Frontend) bool { return f.Flags&fastlane.IsMember == 0 }
	relays := 0
	for _, f := range roster {
		if isRelay(f) {
			relays++
		}
	}
	unlisted = slices.DeleteFunc(slices.Clone(request.Addrs), func(addr string) bool {
		return addr == d.frontend.Addr()
	})
	for _, f := range roster {
		isWanted := request.Members
		if isRelay(f) {
			isWanted = request.Relays && relays <= fewRelays
		}
		if i := slices.Index(unlisted, f.Addr); i >= 0 {
			isWanted = true
			unlisted = slices.Delete(unlisted, i, i+1)
		}
		if isWanted && f.Addr != d.frontend.Addr() && len(listed) < admission.MaxAsked {
			listed = append(listed, f.Addr)
		}
	}
	return listed, unlisted
}

// admit makes this frontend's own admission.
func (d *Desk) admit(
	ctx context.Context, applicant admission.Applicant, expiresAt time.Time, nonce string,
) ([]byte, error) {
	contents, err := d.word(ctx, applicant.Public, nonce)
	if err != nil {
		return nil, err
	}
	ticket, own, err := d.frontend.Issue(applicant.Certificate, expiresAt)
	if err != nil {
		return nil, err
	}
	signed, err := d.keysFor(own, ticket.IssuerKey)
	if err != nil {
		return nil, err
	}
	contents.Ticket = ticket.Append(nil)
	contents.IssuerKey = signed.issuerKey
	contents.Life = time.Until(ticket.Ends)
	encoded, err := json.Marshal(contents)
	if err != nil {
		return nil, err
	}
	return signed.sealer.Admit(applicant, encoded)
}

// keysFor takes the certificate that a ticket is of. Under a later one, the thief of that one's
// key would pass for its successor.
func (d *Desk) keysFor(issuer *x509.Certificate, issuerKey []byte) (*signedKeys, error) {
	own := d.identity.KeyPair()
	if !own.Leaf.Equal(issuer) {
		return nil, errors.New("its certificate is being renewed")
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.signed != nil && d.signed.own == own && bytes.Equal(d.signed.public, issuerKey) {
		return d.signed, nil
	}
	sealer, err := admission.NewSealer(own)
	if err != nil {
		return nil, err
	}
	statement, err := admission.SignIssuerKey(own, issuerKey)
	if err != nil {
		return nil, err
	}
	d.signed = &signedKeys{own: own, sealer: sealer, public: issuerKey, issuerKey: statement}
	return d.signed, nil
}
