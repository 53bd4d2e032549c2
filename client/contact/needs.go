package contact

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/admission"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/revoked"
)

var errWithheld = errors.New("it has sent no admission")

// need is the lack of an admission from one frontend.
type need struct {
	addr string
	// asksItself rules out other contacts. Such a need may be of a dead frontend, so no other waits
	// for its connection.
	asksItself bool
	// isSpread says that the whole fleet may have this need at the same moment. It then waits for
	// pause, and a random time more.
	isSpread bool
	pause    time.Duration
	// renews asks for a new ticket, and wantsMembers for every member's answer.
	renews, wantsMembers bool

	// ctx ends when the need is met or has failed.
	ctx    context.Context
	cancel context.CancelFunc
	// askedIn is the last application that has named it.
	askedIn *application
}

// application is one that has been sent. The Wallet's lock guards what follows its request.
type application struct {
	admission.Application
	contact *contactConn
	sentAt  time.Time
	request admission.Request

	// answers counts the messages, and members the members' admissions.
	answers, members int
	// refused has the addresses from which nothing will come, with the reasons.
	refused            map[string]error
	isLate, isFinished bool
	// err is why the contact itself has given no admission.
	err error
}

// need starts to meet a need, unless there is one for that address. The lock must be held.
func (w *Wallet) need(n need) {
	if w.needs[n.addr] != nil {
		return
	}
	n.ctx, n.cancel = context.WithCancel(w.life)
	w.needs[n.addr] = &n
	var permit *dial
	if !n.asksItself && !n.isSpread && len(w.contacts)+len(w.dials) == 0 {
		permit = w.beginDial()
	}
	go func() {
		err := w.meet(&n, permit)
		w.mu.Lock()
		w.settle(&n, err)
		w.mu.Unlock()
		w.config.Changed(n.addr)
	}()
}

// settle ends a need, unless it has ended. The lock must be held.
func (w *Wallet) settle(n *need, err error) {
	if w.needs[n.addr] != n {
		return
	}
	n.cancel()
	delete(w.needs, n.addr)
	e := w.entryOf(n.addr)
	e.isDoubted = false
	if errors.Is(err, admission.ErrNotSpoken) {
		e.isOld = true
	} else if err != nil {
		e.noteFailure(err)
	}
	w.announce()
}

// noteFailure backs off only from a frontend that the attempt has reached, and so cost something.
func (e *entry) noteFailure(err error) {
	pause := minPatience
	if failure := new(net.OpError); !errors.As(err, &failure) || failure.Op != "dial" {
		pause <<= min(e.failures, 3)
	}
	e.failure = err
	e.failures++
	e.retryAt = time.Now().Add(rand.N(pause))
}

// meet returns why a need has failed. Its result means nothing once the need has been met. The
// permit is nil unless it has one already.
func (w *Wallet) meet(n *need, permit *dial) error {
	if n.isSpread {
		pause, cancel := context.WithTimeout(n.ctx, n.pause+rand.N(w.config.Spread()+1))
		<-pause.Done()
		cancel()
	}
	if !n.asksItself && permit == nil {
		var other *contactConn
		other, permit = w.awaitContact(n)
		if other != nil && other.addr != n.addr {
			if err := w.ask(other, n); errors.Is(err, admission.ErrNotSpoken) {
				return err
			}
		}
	}
	c, err := w.connect(n.ctx, n.addr, permit)
	if err != nil {
		return err
	}
	return w.ask(c, n)
}

// ask puts a need to a contact, together with all others that it can meet. It returns once the
// need has been met, or the contact has failed it. Another frontend is not waited for once it is
// late.
func (w *Wallet) ask(c *contactConn, n *need) error {
	w.mu.Lock()
	if n.ctx.Err() == nil && (n.askedIn == nil || n.askedIn.contact != c) {
		a := w.apply(c, admission.Request{})
		for _, other := range w.needs {
			isUnasked := other.askedIn == nil && !other.asksItself
			if other == n || isUnasked {
				other.askedIn = a
				a.request.Addrs = append(a.request.Addrs, other.addr)
				a.request.Members = a.request.Members || other.wantsMembers
			}
		}
	}
	a := n.askedIn
	w.mu.Unlock()
	if a == nil {
		return n.ctx.Err()
	}
	isOwn := c.addr == n.addr
	var err error
	w.await(n.ctx, func() bool {
		err = a.refused[n.addr]
		if isOwn && a.err != nil {
			err = a.err
		} else if w.takesForOld(w.entryOf(n.addr)) {
			err = admission.ErrNotSpoken
		}
		return err != nil || a.isFinished || (a.isLate && !isOwn)
	})
	return cmp.Or(err, errWithheld)
}

// apply sends an application once the caller, which must hold the lock, has released that.
func (w *Wallet) apply(c *contactConn, request admission.Request) *application {
	a := &application{contact: c, request: request, refused: map[string]error{}}
	if !w.hasAdmission {
		a.request.Members = true
		a.request.Relays = !w.config.IsPinned
	}
	c.pending++
	go w.send(a)
	return a
}

func (w *Wallet) send(a *application) {
	c := a.contact
	w.mu.Lock()
	request := a.request
	a.sentAt = time.Now()
	w.mu.Unlock()
	request.Addrs = slices.DeleteFunc(slices.Clone(request.Addrs), func(addr string) bool {
		return addr == c.addr
	})
	patience := c.patience
	if request.Nonce != "" {
		patience += revoked.EndorseTime
	}
	ctx, cancel := context.WithTimeout(w.life, applyTime)
	defer cancel()
	late := time.AfterFunc(patience, func() {
		outwaitOwnLag(ctx)
		w.stopExpecting(a, false, nil)
	})
	defer late.Stop()
	var err error
	a.Application, err = admission.Apply(c.own, w.config.Key)
	if err == nil {
		err = c.Apply(ctx, request, a.Signed, func(m admission.Message) { w.take(a, m) })
	} else {
		err = fmt.Errorf("%w to this certificate: %w", admission.ErrNotSpoken, err)
	}
	w.stopExpecting(a, true, err)
	w.save(c.own)
}

func (w *Wallet) stopExpecting(a *application, isFinished bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !a.isLate {
		a.contact.pending--
	}
	a.isLate = true
	if isFinished {
		a.isFinished = true
		a.err = err
	}
	if errors.Is(err, admission.ErrNotSpoken) {
		w.entryOf(a.contact.addr).isOld = true
		w.expectsOld = !w.hasAdmission
	}
	w.announce()
}

// take acts on one answer to an application.
func (w *Wallet) take(a *application, m admission.Message) {
	w.mu.Lock()
	a.answers++
	isFlood := a.answers > 2*admission.MaxAsked+1 || len(m.Text) > fastlane.MaxAddr
	w.mu.Unlock()
	switch {
	case isFlood:
		a.contact.Close()
	case m.Kind == admission.Admitted:
		w.takeAdmission(a, a.contact.addr, m.Body)
		if m.Text != a.contact.addr { // A seed may be another name for its address.
			w.takeAdmission(a, m.Text, m.Body)
		}
	case m.Kind == admission.Forwarded:
		w.takeAdmission(a, m.Text, m.Body)
	case m.Kind == admission.Refused && string(m.Body) == admission.ErrNotSpoken.Error():
		w.noteRefusal(a, m.Text, admission.ErrNotSpoken)
	case m.Kind == admission.Refused:
		w.noteRefusal(a, m.Text, errWithheld)
	}
}

func (w *Wallet) takeAdmission(a *application, addr string, admitted []byte) {
	o, err := w.open(a, addr, admitted)
	if err != nil {
		w.noteRefusal(a, addr, err)
		return
	}
	// The list comes first, so that no session opens with a frontend that it names.
	if revoked.IsMember(o.frontend) {
		w.config.Overhear(revoked.Hearsay{
			Word:  revoked.Word{Answer: o.contents.answer(), Member: o.frontend, AskedAt: a.sentAt},
			Nonce: a.request.Nonce, Contact: a.contact.addr, IsDirect: o.isDirect,
			IsByRelay: !revoked.IsMember(a.contact.certificate),
		})
		w.mu.Lock()
		a.members++
		w.mu.Unlock()
	}
	if err := w.keep(a, o); err != nil {
		w.noteRefusal(a, addr, err)
	}
	w.config.Changed(addr)
}

func (w *Wallet) noteRefusal(a *application, addr string, why error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	a.refused[addr] = why
	w.announce()
}
