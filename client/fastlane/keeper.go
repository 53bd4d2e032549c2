package fastlane

// A link is in trouble while it has no session, or its session is broken or has not answered a
// probe. Whatever the cause, it then makes tries, with exponential backoff. Each takes in one more
// remedy than the last, the cheapest first:
//
//  1. An Open from the caller's socket. That cures a frontend that has restarted or has forgotten
//     the session, and a NAT that has given the flow another port.
//  2. An Open from a new socket too, which cures a fault of that one flow.
//  3. A new connection too, which cures blocked UDP, a frontend that takes no tickets, and a
//     connection that has died silently. A handshake costs a frontend 65 times as much as an Open,
//     so it comes only after the Opens have failed, and a fleet spreads its handshakes out.
//
// The old session serves until the new one has opened, and the trouble is over if it is heard
// again. See journal/links-without-connections.md.

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

const (
	// These count from zero. From the try at which it connects, only one in asideEvery has a new
	// socket, since the frontend is then more likely dead.
	firstTryAside   = 1
	firstTryConnect = 2
	asideEvery      = 3
	// While a connection serves, Opens only test whether UDP has been mended, and are this many
	// times rarer.
	calmFactor = 8
	// A link's first Opens wait this many times longer. A whole fleet may be starting, whose size
	// it does not know yet, and a frontend takes 0.25 s for the Opens of 10,000 gateways.
	firstOpenFactor = 4
)

var errNoTicketLeft = errors.New("the session's ticket is no longer good")

// keeper opens and replaces a link's sessions. It calls the Caller under its lock, but never waits.
type keeper struct {
	link *Link

	mu sync.Mutex
	// ticketed is the session that serves, unless it is nil.
	ticketed *CallerSession
	// ticket and ticketErr are from the last call of Tickets.For.
	ticket    *HeldTicket
	ticketErr error
	// shunsTicketsUntil is set if datagrams have brought no rosters, which a connection may.
	shunsTicketsUntil time.Time
	// troubledAt is when the present trouble began, or zero.
	troubledAt time.Time
	// tries have been made, and the next is due at tryAt.
	tries int
	tryAt time.Time
	// areOpensInVain says that they have been refused, have bounced, or have long had no answer.
	areOpensInVain bool
	// hasLastBounced says that the last Open has found nobody there, so that its flow is sound.
	hasLastBounced bool
	// isFrontendStopping says that the last ticketed session has ended with a Notice of that.
	isFrontendStopping bool
	// hasOpened says that the link has had a session, and wasTicketed what kind the last one was.
	hasOpened, wasTicketed bool

	// attempt is a connection that has had no Welcome yet, or nil.
	attempt *attempt
	redial  redial
	// No connection is tried before connectAt. One has been wanted since wantedAt, unless that is
	// zero, and waits for the part place of the fleet's spread.
	connectAt, wantedAt time.Time
	place               float64
}

// step does whatever is due, and sets the link's timer for the rest.
func (k *keeper) step() {
	l := k.link
	if l.caller.Look != nil && l.life.Err() == nil {
		l.caller.Look() // An answer that lies unread must not pass for silence.
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	l.mu.Lock()
	l.timer.Stop()
	if !l.stepAt.IsZero() {
		l.caller.lateness.note(time.Since(l.stepAt), false)
	}
	l.stepAt = time.Time{}
	refused := l.refused
	hasBounced := l.hasBounced
	l.refused = nil
	l.hasBounced = false
	isAdmitting := l.admitting > 0
	isDemanded := l.demand != nil
	l.mu.Unlock()

	if err := l.life.Err(); err != nil {
		k.dropTicketed(err)
		l.settleDemand(err)
		return
	}
	if refused != nil {
		l.caller.Tickets.Refused(l.Addr, refused)
	}
	k.followTicket()
	now := time.Now()
	if now.Before(k.shunsTicketsUntil) {
		l.wakeBy(k.shunsTicketsUntil)
	}
	isTroubled := k.noteTrouble(now)
	k.areOpensInVain = k.areOpensInVain || refused != nil || hasBounced
	k.hasLastBounced = k.hasLastBounced || hasBounced
	if hasBounced && l.Session() == nil && !l.Failed() {
		l.publish(nil, errBounced)
	}
	// A frontend that is dead may return at any moment, and must then meet Opens and no handshakes.
	// So the link connects there only just after a bounce, in case that is a firewall's.
	mayHaveReturned := k.ticket != nil && k.wasTicketed && k.hasLastBounced && !hasBounced
	if !isAdmitting && (isTroubled || k.lacksTicketed()) {
		k.try(now, isTroubled)
	}
	needsConnection := isTroubled && !isAdmitting && k.hasNoCheaperWay()
	if needsConnection && k.ticketed != nil && l.connected.Load() != nil {
		k.dropTicketed(errLate)
		return
	}
	if l.connected.Load() != nil {
		l.settleDemand(nil)
		isDemanded = false
	}
	if !needsConnection || !mayHaveReturned {
		k.seekConnection(now, needsConnection || isDemanded)
	}
	k.reportIfLate(now)
}

// hasNoCheaperWay says that a link in trouble can hope for nothing from Opens.
func (k *keeper) hasNoCheaperWay() bool {
	isConnectionServing := k.ticketed == nil && k.link.Session() != nil
	areOpensInVain := k.ticket != nil && k.areOpensInVain
	return isConnectionServing || areOpensInVain || errors.Is(k.ticketErr, ErrNoTicket)
}

// followTicket asks for the ticket, and drops a ticketed session that has ended or lost its own.
func (k *keeper) followTicket() {
	l := k.link
	before := k.ticket
	k.ticket = nil
	k.ticketErr = ErrNoTicket
	connected := l.connected.Load()
	isOld := connected != nil && connected.Features&FeatureTickets == 0
	isShunned := time.Now().Before(k.shunsTicketsUntil) || (isOld && k.ticketed == nil)
	if l.caller.Tickets != nil && !isShunned {
		k.ticket, k.ticketErr = l.caller.Tickets.For(l.Addr)
	}
	if k.ticket != nil && k.ticket != before {
		k.restartTries()
	}
	switch {
	case k.ticketed == nil: // There is nothing to drop.
	case k.ticketed.HasEnded():
		k.dropTicketed(*k.ticketed.ended.Load())
	case k.ticket == nil:
		k.dropTicketed(errNoTicketLeft)
	}
}

func (k *keeper) restartTries() {
	k.tries = 0
	k.tryAt = time.Time{}
	k.areOpensInVain = false
	k.hasLastBounced = false
}

// lacksTicketed says whether the link has a ticket, and no session that it has opened.
func (k *keeper) lacksTicketed() bool {
	return k.ticket != nil && (k.ticketed == nil || k.ticketed.ticket != k.ticket)
}

// noteTrouble says whether the link is in trouble.
func (k *keeper) noteTrouble(now time.Time) bool {
	s := k.link.Session()
	isSilent := false
	if s != nil {
		if probedAt := s.probedAt.Load(); probedAt != nil {
			isSilent = now.Sub(*probedAt) >= s.probeWait()
			if !isSilent {
				k.link.wakeBy(probedAt.Add(s.probeWait()))
			}
		}
	}
	if s != nil && !isSilent && !s.isBroken.Load() {
		k.troubledAt = time.Time{}
		return false
	}
	if !k.troubledAt.IsZero() {
		return true
	}
	k.troubledAt = now
	// A session that has failed as soon as it opened leaves the backoff as it was.
	if longest := k.link.caller.MaxBackoff; now.Sub(k.tryAt) > longest {
		k.restartTries()
	} else if k.tryAt.Sub(now) > longest {
		k.tryAt = now // The tries have been calm.
	}
	if isSilent {
		k.tries = max(k.tries, firstTryAside) // The probe has been the first try.
	}
	return true
}

// try makes the next try if it is due.
func (k *keeper) try(now time.Time, isTroubled bool) {
	l := k.link
	if now.Before(k.tryAt) {
		l.wakeBy(k.tryAt)
		return
	}
	s := l.Session()
	if s == nil && k.ticket == nil && k.ticketErr == nil {
		return // The ticket is on its way, and will wake the link.
	}
	if s != nil && s.probedAt.Load() != nil {
		s.probe()
	}
	if k.ticket != nil {
		isAside := k.suspectsFlow()
		k.hasLastBounced = false
		// A goroutine can wait for long in a busy process, and the try would then fail unsent.
		if _, err := netip.ParseAddrPort(l.Addr); err == nil && !isAside {
			l.sendOpens(k.ticket, k.tries, false)
		} else {
			go l.sendOpens(k.ticket, k.tries, isAside)
		}
		k.areOpensInVain = k.areOpensInVain || k.tries >= firstTryConnect
	} else if s == nil && k.ticketErr != nil && !errors.Is(k.ticketErr, ErrNoTicket) {
		l.publish(nil, k.ticketErr)
	}
	gap := minProbeWait
	if s != nil {
		gap = s.probeWait()
	} else if !k.hasOpened {
		gap *= firstOpenFactor
	}
	longest := l.caller.MaxBackoff
	if !isTroubled {
		longest *= calmFactor
	}
	gap = l.caller.lateness.stretch(min(gap<<min(k.tries, calmFactor), longest))
	if k.tries >= firstTryConnect {
		gap -= rand.N(gap / 2) // A fleet has lost the frontend together.
	}
	k.tries++
	k.tryAt = now.Add(gap)
	l.wakeBy(k.tryAt)
}

// suspectsFlow says whether the next try should also use a new socket.
func (k *keeper) suspectsFlow() bool {
	if k.hasLastBounced {
		return false
	}
	if k.isFrontendStopping {
		// Its successor takes a second to start, and to answer the fleet.
		return k.tries > 2*asideEvery && k.tries%asideEvery == firstTryConnect
	}
	// A first Open that is late has probably met a fleet's start.
	return (k.tries == firstTryAside && k.hasOpened) || k.tries%asideEvery == firstTryConnect
}

// seekConnection begins an attempt to connect if one is wanted and due, and gives up one that is no
// longer wanted.
func (k *keeper) seekConnection(now time.Time, isWanted bool) {
	l := k.link
	if !isWanted {
		k.wantedAt = time.Time{}
		if k.attempt != nil && l.Session() != nil {
			k.attempt.cancel()
			k.attempt = nil
		}
		return
	}
	if k.attempt != nil || l.opened.Load() != l.connected.Load() {
		return // One is on its way.
	}
	if k.wantedAt.IsZero() {
		k.wantedAt = now
		k.place = rand.Float64()
	}
	var wait time.Duration
	if l.caller.Spread != nil {
		wait = time.Duration(k.place * float64(l.caller.Spread(l)))
	}
	wait = max(k.wantedAt.Add(wait).Sub(now), k.connectAt.Sub(now))
	if wait > 0 {
		l.wakeBy(now.Add(min(wait, l.caller.MaxBackoff))) // The spread may shrink meanwhile.
		return
	}
	handshakeTime := k.redial.lateAfter()
	if l.caller.IsPatient {
		handshakeTime = patience
	}
	ctx, cancel := context.WithCancel(l.life)
	k.attempt = &attempt{cancel: cancel, beganAt: now, wants: l.caller.wants()}
	if k.ticketed != nil && k.troubledAt.IsZero() {
		k.attempt.wants |= FeatureTickets // It is only for calls, and must not count as a gateway.
	}
	k.wantedAt = time.Time{}
	go l.connect(ctx, k.attempt, handshakeTime)
}

// reportIfLate reports the link as down once it has waited long for a session, so that nothing
// waits for a frozen frontend.
func (k *keeper) reportIfLate(now time.Time) {
	l := k.link
	l.mu.Lock()
	isAdmitting := l.admitting > 0 || l.opened.Load() != nil
	l.mu.Unlock()
	if l.Session() != nil || l.Failed() || isAdmitting || !l.caller.IsPatient {
		return
	}
	if lateAt := k.troubledAt.Add(k.redial.lateAfter()); now.Before(lateAt) {
		l.wakeBy(lateAt)
	} else {
		l.publish(nil, errLate)
	}
}

// dropTicketed ends the ticketed session, if there is one. The connection then serves, if there is
// one.
func (k *keeper) dropTicketed(why error) {
	if k.ticketed == nil {
		return
	}
	if why == errNoRoster {
		k.shunsTicketsUntil = time.Now().Add(calmFactor * maxRosterDelay)
	}
	k.isFrontendStopping = why == errStopping
	k.ticketed.endFor(why)
	k.ticketed = nil
	k.wasTicketed = k.link.connected.Load() == nil
	k.link.publish(k.link.connected.Load(), why)
	k.link.Wake()
}

// ticketedOpened takes a new ticketed session, and the verdict on it.
func (k *keeper) ticketedOpened(s *CallerSession, refusal error) {
	l := k.link
	k.mu.Lock()
	defer k.mu.Unlock()
	defer l.Wake()
	l.mu.Lock()
	l.admitting--
	l.mu.Unlock()
	k.areOpensInVain = false
	old := k.ticketed
	// A late Opened stretches the wait for the probe, but one that was sent before the Open and is
	// still unanswered is lost.
	isProbeLost := old != nil && old.probedAt.Load() != nil
	isNeeded := isProbeLost || k.lacksTicketed() || k.noteTrouble(time.Now()) ||
		(old != nil && old.socket != nil && s.socket == nil)
	if refusal != nil || !isNeeded || s.ticket != k.ticket || l.life.Err() != nil {
		s.End()
		if refusal != nil && l.Session() == nil {
			l.publish(nil, refusal)
		}
		return
	}
	k.ticketed = s
	k.hasOpened = true
	k.wasTicketed = true
	k.isFrontendStopping = false
	k.hasLastBounced = false
	k.troubledAt = time.Time{}
	l.publish(s, nil)
	if old != nil {
		old.End()
	}
	// After a renewal, no call could use the old connection, and no other is made while it lasts.
	if c := l.connected.Load(); c != nil && !c.Certificate().Equal(s.Certificate()) {
		c.End()
	}
}

// welcome takes a connection that has had its Welcome, and says whether that is still wanted.
func (k *keeper) welcome(a *attempt, s *CallerSession) (isWanted bool) {
	l := k.link
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.attempt != a {
		return false
	}
	k.attempt = nil
	l.opened.Store(s)
	if l.caller.Tickets != nil && s.Features&FeatureTickets != 0 {
		l.caller.Tickets.Offered(l.Addr)
	}
	return true
}

// connectionAdmitted lets a connection carry calls, and serve unless a ticketed session does. It
// ends the connection before.
func (k *keeper) connectionAdmitted(s *CallerSession) {
	l := k.link
	k.mu.Lock()
	defer k.mu.Unlock()
	defer l.Wake()
	if old := l.connected.Swap(s); old != nil {
		defer old.End()
	}
	if k.ticket != nil && !s.Certificate().Equal(k.ticket.Certificate) {
		l.caller.Tickets.Refused(l.Addr, k.ticket)
	}
	k.hasOpened = true
	if k.ticketed == nil {
		k.wasTicketed = false
		k.troubledAt = time.Time{}
		l.publish(s, nil)
	}
}

// connectionEnded takes the end of an attempt. Its session is nil if there was no Welcome.
func (k *keeper) connectionEnded(a *attempt, s *CallerSession, why error) {
	l := k.link
	k.mu.Lock()
	defer k.mu.Unlock()
	hadSession := s != nil && l.connected.CompareAndSwap(s, nil)
	wasOpened := s != nil && l.opened.CompareAndSwap(s, l.connected.Load())
	if k.attempt == a {
		k.attempt = nil
	} else if !hadSession && !wasOpened {
		return // It has been given up, or replaced.
	}
	defer l.Wake()
	now := time.Now()
	k.connectAt = now.Add(k.redial.pauseAfter(why, hadSession, now.Sub(a.beganAt)))
	if !hadSession {
		l.settleDemand(why)
	}
	switch serving := l.Session(); {
	case serving == nil || serving == s:
		l.publish(nil, why)
	case serving != k.ticketed: // The old connection may still come back.
	case k.noteTrouble(now) && k.areOpensInVain:
		k.dropTicketed(why)
	case hadSession && !errors.Is(*s.ended.Load(), errEnded):
		serving.Doubt() // The frontend's process may have died.
	}
}
