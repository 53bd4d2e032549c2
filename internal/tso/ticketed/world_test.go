package ticketed

// This is the simulator of the opening. Gateways and frontends run the code that ships, over a
// network that loses, repeats and reorders. An attacker keeps every datagram for ever, and sends
// any of them again, to anyone and from any address. It also holds one stolen certificate.

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

const (
	stepTime  = 50 * time.Millisecond
	idleLimit = 20 * time.Second
	sweepGap  = time.Second
)

var (
	limits = Limits{Sessions: 96, Pending: 8}
	epoch  = time.Unix(1_800_000_000, 0)
	le     = binary.LittleEndian
)

type datagram struct {
	bytes    []byte
	from, to netip.AddrPort
}

type world struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	now    time.Duration

	frontends []*frontend
	gateways  []*gateway
	inFlight  []datagram
	recorded  []datagram
	addrs     uint16

	// granted is the oracle's last timestamp, and received the highest that any gateway has had.
	granted, received uint64
	// keys has a fingerprint of each key that any side has had for sending.
	keys map[string]bool
	// ticketEnds is by a ticket's blob.
	ticketEnds map[string]time.Duration
	// seen counts events, so that a test can tell that its storms reach them.
	seen map[string]int
}

func (w *world) fail(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("seed %d, at %v: %s", w.seed, w.now, fmt.Sprintf(format, args...))
}

func (w *world) newAddr() netip.AddrPort {
	w.addrs++
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(w.addrs % 3)}), w.addrs)
}

func (w *world) send(bytes []byte, from, to netip.AddrPort) {
	d := datagram{slices.Clone(bytes), from, to}
	w.inFlight = append(w.inFlight, d)
	w.recorded = append(w.recorded, d)
}

// noteKey fails if a key has been used before. The start of its key stream tells it from others.
func (w *world) noteKey(side string, s *fastlane.Session) {
	probe := s.Seal(new(fastlane.Packet), fastlane.Frame{Body: make([]byte, 16)})
	f, _ := fastlane.Parse(probe)
	if w.keys[string(f.Body[:16])] {
		w.fail("a %s has a key that was used before", side)
	}
	w.keys[string(f.Body[:16])] = true
}

func (w *world) deliver(d datagram) {
	var p fastlane.Packet
	f, ok := fastlane.Parse(p.Bytes[:copy(p.Bytes[:], d.bytes)])
	if !ok {
		return
	}
	for _, fe := range w.frontends {
		if fe.addr == d.to {
			fe.receive(&p, f, d)
		}
	}
	for _, g := range w.gateways {
		if g.addr == d.to {
			g.receive(&p, f)
		}
	}
}

// frontend is a Host. Its IDs begin anew at each restart, so that only the nonces keep keys apart.
type frontend struct {
	*world
	addr    netip.AddrPort
	issuer  Issuer
	renewed byte
	refused map[fastlane.Holder]bool

	door    *Door
	slots   map[uint64]*slot
	lastID  uint64
	live    int64
	latest  []string
	waiting []waitingAsk
}

// slot has what the checks must know of a session, apart from the code that they check.
type slot struct {
	*Session
	asks, checkIns      fastlane.ReplayWindow
	openedFrom          netip.AddrPort
	holder, issuer      fastlane.Holder
	endsAt, checkedInAt time.Duration
	isProved, mustEnd   bool
}

type waitingAsk struct {
	slot   *slot
	serial uint64
}

func (fe *frontend) renew() {
	fe.renewed++
	secret := [32]byte{byte(fe.addr.Port()), fe.renewed}
	own := fastlane.Holder{Role: "member", Name: fe.addr.String(), Serial: fmt.Sprint(fe.renewed)}
	fe.issuer = Issuer{fastlane.NewIssuer(secret, 1), own}
}

func (fe *frontend) restart() {
	fe.door = NewDoor(fe, limits)
	fe.slots = map[uint64]*slot{}
	fe.lastID = 0
	fe.live = 0
	fe.latest = nil
	fe.waiting = nil
}

func (fe *frontend) Add(open func(id uint64) *Session) {
	fe.lastID++
	id := fastlane.TicketSessionBit | fe.lastID
	fe.slots[id] = &slot{Session: open(id)}
}

func (fe *frontend) Remove(s *Session) {
	own := fe.slots[s.Lane.ID]
	isIdle := fe.now-own.checkedInAt > idleLimit
	if own.isProved && !own.mustEnd && !isIdle && fe.now < own.endsAt {
		fe.fail("a live session has ended without cause")
	}
	own.mustEnd = true
	delete(fe.slots, s.Lane.ID)
}

func (fe *frontend) Count(change int64)                  { fe.live += change }
func (fe *frontend) Refuses(holder fastlane.Holder) bool { return fe.refused[holder] }

func (fe *frontend) revoke(holder fastlane.Holder) {
	fe.refused[holder] = true
	for _, s := range fe.slots {
		s.mustEnd = s.mustEnd || s.holder == holder || s.issuer == holder
	}
	fe.door.ReviewRevocations()
}

func (fe *frontend) issue(holder fastlane.Holder) (_ fastlane.Ticket, ok bool) {
	if fe.refused[holder] {
		return fastlane.Ticket{}, false
	}
	ends := (fe.now + time.Duration(5+fe.random.IntN(120))*time.Second).Truncate(time.Second)
	ticket, err := fe.issuer.Issue(holder, epoch.Add(fe.now), epoch.Add(ends))
	fe.ticketEnds[string(ticket.Blob)] = ends
	return ticket, err == nil
}

// answerUnproved is for an address that may be an attacker's victim.
func (fe *frontend) answerUnproved(answer []byte, request datagram) {
	if len(answer) > len(request.bytes) {
		fe.fail("an unproved address gets %d bytes for %d", len(answer), len(request.bytes))
	}
	fe.send(answer, fe.addr, request.from)
}

func (fe *frontend) receive(p *fastlane.Packet, f fastlane.Frame, d datagram) {
	if f.Kind == fastlane.Open {
		fe.open(f, d)
		return
	}
	verdict := AnswerGone
	s := fe.slots[f.Session]
	if s != nil {
		if !s.Lane.Open(p, &f) {
			return
		}
		verdict = s.Take(fe.now, f.Kind, d.from)
		s.mustEnd = s.mustEnd || f.Kind == fastlane.Goodbye
		isDue := !s.mustEnd && fe.now < s.endsAt && d.from == s.openedFrom
		if isDue != (verdict == Serve) {
			fe.fail("served is %v for a session from %v, at %v, which ends at %v, or has ended: %v",
				!isDue, s.openedFrom, d.from, s.endsAt, s.mustEnd)
		}
	}
	if verdict == AnswerGone && (f.Kind == fastlane.Ask || f.Kind == fastlane.CheckIn) {
		fe.answerUnproved(fastlane.GoneFor(new(fastlane.Packet), f), d)
	}
	if verdict != Serve {
		return
	}
	s.isProved = true
	if f.Kind == fastlane.Ask && s.asks.Fresh(f.Serial) {
		fe.waiting = append(fe.waiting, waitingAsk{s, f.Serial})
	}
	if f.Kind == fastlane.CheckIn && s.checkIns.Fresh(f.Serial) {
		s.CheckedIn(fe.now)
		s.checkedInAt = fe.now
	}
}

func (fe *frontend) open(f fastlane.Frame, d datagram) {
	request, readErr := fe.issuer.ReadOpen(f, epoch.Add(fe.now))
	isRepeat := slices.Contains(fe.latest, string(request.Nonce[:]))
	isRevoked := fe.refused[request.Holder] || fe.refused[fe.issuer.Own]
	hasSessions := false
	for _, s := range fe.slots {
		hasSessions = hasSessions || s.holder.Name == request.Holder.Name
	}
	answer, isOpened := fe.door.Open(new(fastlane.Packet), fe.issuer, Open{
		Frame: f, From: d.from, Now: fe.now, Wall: epoch.Add(fe.now), Nonce: fastlane.NewNonce(),
	})
	if answer != nil {
		fe.answerUnproved(answer, d)
	}
	if !isOpened {
		if readErr == nil && !isRepeat && !isRevoked {
			fe.seen["an identity has had its share"]++
			if !hasSessions {
				fe.fail("%s has no session, and gets none", request.Holder.Name)
			}
		}
		return
	}
	isThisOpen := func(r datagram) bool { return slices.Equal(r.bytes, d.bytes) }
	endsAt := fe.ticketEnds[string(f.Body[16:len(f.Body)-16])]
	switch {
	case !slices.ContainsFunc(fe.recorded, isThisOpen):
		fe.fail("a forged Open has made a session")
	case isRepeat:
		fe.fail("a repeated Open has made a session")
	case isRevoked:
		fe.fail("a revoked certificate's ticket has made a session")
	case fe.now >= endsAt:
		fe.fail("a ticket has made a session after its end")
	}
	fe.latest = append(fe.latest, string(request.Nonce[:]))
	fe.latest = fe.latest[max(len(fe.latest)-limits.Pending, 0):]
	s := fe.slots[fastlane.TicketSessionBit|fe.lastID]
	*s = slot{
		Session: s.Session, openedFrom: d.from, holder: request.Holder, issuer: fe.issuer.Own,
		endsAt: endsAt, checkedInAt: fe.now,
	}
	fe.noteKey("frontend", s.Lane)
}

// answer grants timestamps to the Asks that wait, whose sessions may have ended meanwhile.
func (fe *frontend) answer() {
	for _, ask := range fe.waiting {
		fe.granted++
		body := le.AppendUint64(nil, fe.granted)
		f := fastlane.Frame{Kind: fastlane.Answer, Serial: ask.serial, Body: body}
		fe.send(ask.slot.Lane.Seal(new(fastlane.Packet), f), fe.addr, ask.slot.Addr)
	}
	fe.waiting = nil
}

func (fe *frontend) sweep() {
	fe.door.Sweep(fe.now, idleLimit)
	var live int64
	for _, s := range fe.slots {
		if s.mustEnd || fe.now >= s.endsAt || fe.now-s.checkedInAt > idleLimit {
			fe.fail("a session that is over keeps its slot")
		}
		if s.isProved {
			live++
		}
	}
	if unproved := len(fe.slots) - int(live); unproved > limits.Pending {
		fe.fail("%d sessions are pending", unproved)
	}
	if live != fe.live || len(fe.slots) > limits.Sessions {
		fe.fail("%d of %d sessions are live, and %d are counted", live, len(fe.slots), fe.live)
	}
}

// gateway uses one frontend. Its serials begin anew in each session.
type gateway struct {
	*world
	addr     netip.AddrPort
	holder   fastlane.Holder
	frontend *frontend
	// isThief has it open sessions without end, and keep them all.
	isThief bool
	hoard   []*fastlane.Session

	ticket   fastlane.Ticket
	openings []*fastlane.Opening
	session  *fastlane.Session
	serial   uint64
	// floors has, for each open Ask, the highest timestamp that anyone had when it was sent.
	floors   map[uint64]uint64
	servedAt time.Duration
	triedAt  time.Duration
}

func (g *gateway) open() {
	g.triedAt = g.now
	if g.ticket.Blob == nil {
		g.ticket, _ = g.frontend.issue(g.holder)
	}
	if g.ticket.Blob != nil {
		opening := fastlane.NewOpening(g.ticket, 0)
		g.openings = append(g.openings[max(len(g.openings)-7, 0):], opening)
		g.send(opening.Datagram(), g.addr, g.frontend.addr)
	}
}

func (g *gateway) request(s *fastlane.Session, kind fastlane.Kind) {
	g.serial++
	f := fastlane.Frame{Kind: kind, Serial: g.serial}
	g.send(s.Seal(new(fastlane.Packet), f), g.addr, g.frontend.addr)
}

func (g *gateway) act() {
	if g.isThief {
		g.open()
		if len(g.hoard) > 0 {
			g.request(g.hoard[g.random.IntN(len(g.hoard))], fastlane.CheckIn)
		}
		return
	}
	if g.now-max(g.servedAt, g.triedAt) > time.Second {
		g.open()
	}
	if g.session == nil {
		return
	}
	g.request(g.session, fastlane.Ask)
	g.floors[g.serial] = g.received
	if g.random.IntN(10) == 0 {
		g.request(g.session, fastlane.CheckIn)
	}
}

func (g *gateway) receive(p *fastlane.Packet, f fastlane.Frame) {
	for _, opening := range g.openings {
		if f.Kind == fastlane.Gone && f.Session == opening.ID() {
			g.ticket = fastlane.Ticket{}
		}
		if s, _, ok := opening.Finish(f); ok {
			g.noteKey("gateway", s)
			g.adopt(s)
		}
	}
	if g.session == nil {
		return
	}
	if f.Kind == fastlane.Gone && f.Session == g.session.ID && g.now-g.triedAt > 4*stepTime {
		g.open()
	}
	floor, isOpen := g.floors[f.Serial]
	if f.Kind != fastlane.Answer || !isOpen || !g.session.Open(p, &f) {
		return
	}
	last := le.Uint64(f.Body)
	if last <= floor {
		g.fail("an old timestamp was accepted: %d, after %d", last, floor)
	}
	delete(g.floors, f.Serial)
	g.received = max(g.received, last)
	g.servedAt = g.now
	g.seen["a timestamp"]++
}

func (g *gateway) adopt(s *fastlane.Session) {
	if g.isThief {
		g.hoard = append(g.hoard[max(len(g.hoard)-limits.Sessions, 0):], s)
		g.request(s, fastlane.CheckIn)
		return
	}
	if g.session != nil {
		g.send(g.session.Farewell(new(fastlane.Packet)), g.addr, g.frontend.addr)
	}
	g.session = s
	g.serial = 0
	g.floors = map[uint64]uint64{}
	g.request(s, fastlane.CheckIn)
}
