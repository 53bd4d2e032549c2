package fastlane

import (
	"cmp"
	"time"

	"github.com/ledgerline/meridian/client/proof"
)

// Features is a set of bits for the optional parts of the protocol. It travels in the serial of the
// Welcome. A gateway ignores the bits that it does not know.
type Features uint64

// FeaturePacing says that the frontend takes an Ask with a queueing delay, and answers it with an
// interval. Every frontend does.
const FeaturePacing Features = 1 << 0

// FeatureLingering is offered if the Hello's serial has this bit too. The interval of an Answer is
// then two numbers of two bytes each, in units of lingerUnit: the linger, and the pause.
const FeatureLingering Features = 1 << 16

const lingerUnit = 4 * time.Microsecond

// MaxInterval is the longest pause between two batches that a frontend may demand of a gateway.
const MaxInterval = 250 * time.Millisecond

// NoDelay stands for a queueing delay that is not known.
const NoDelay = (1<<32 - 1) * time.Microsecond

// Request is the body of an Ask or a Poll.
type Request struct {
	Count uint32
	// Paced says that the gateway obeys intervals.
	Paced bool
	// Delay is how long the gateway's last batch and its answer spent in queues, or NoDelay.
	Delay time.Duration
	// Claims ask for proofs (see package proof). Their counts add up to Count. An Ask has one at
	// most.
	Claims []byte
}

// Request reads the body of an Ask, a Poll or a Detour, and reports whether it is well formed. For
// a Detour, Count is the whole DetourWord.
func (f Frame) Request() (Request, bool) {
	if f.Kind == Ask && (len(f.Body) == 8 || len(f.Body) == 8+proof.ClaimSize) {
		r := Request{Count: le.Uint32(f.Body), Paced: true, Delay: micros(f.Body[4:])}
		r.Claims = f.Body[8:]
		return r, len(r.Claims) == 0 || proof.AddsUp(r.Claims, r.Count)
	}
	if f.Kind != Ask && len(f.Body) > 4 {
		r := Request{Count: le.Uint32(f.Body), Delay: NoDelay, Claims: f.Body[4:]}
		count := r.Count
		if f.Kind == Detour {
			count, _, _ = SplitDetourWord(count)
		}
		return r, proof.AddsUp(r.Claims, count)
	}
	count, ok := f.Count()
	return Request{Count: count, Delay: NoDelay}, ok
}

// Reply is the body of an Answer. Only the answer to a paced request has more than Last.
type Reply struct {
	Last uint64
	// Interval is the least time from this batch to the gateway's next.
	Interval time.Duration
	// Linger is how long the gateway's batches wait after their first request. That keeps them
	// apart too, so it is at most Interval. It travels only in a session with FeatureLingering.
	Linger time.Duration
	// Held is how long the frontend had the batch, most of which is the wait for its quorum check.
	Held time.Duration
	// Proof is for a request that had a claim.
	Proof []byte
}

// Append encodes the reply for a session without FeatureLingering.
func (r Reply) Append(b []byte, paced bool) []byte {
	b = le.AppendUint64(b, r.Last)
	if !paced {
		return b
	}
	b = appendMicros(b, r.Interval)
	b = appendMicros(b, r.Held)
	return append(b, r.Proof...)
}

// Reply reads the body of an Answer in a session without FeatureLingering.
func (f Frame) Reply() (Reply, bool) {
	if len(f.Body) < 16 {
		last, ok := f.Number()
		return Reply{Last: last}, ok
	}
	interval := min(micros(f.Body[8:]), MaxInterval)
	held := micros(f.Body[12:])
	return Reply{Last: le.Uint64(f.Body), Interval: interval, Held: held, Proof: f.Body[16:]}, true
}

// intervalOffset is where an Answer's body has its interval.
const intervalOffset = 8

// AppendReply encodes a reply in the form that the session's features call for.
func (s *Session) AppendReply(b []byte, r Reply, paced bool) []byte {
	start := len(b)
	b = r.Append(b, paced)
	if paced && s.Features&FeatureLingering != 0 {
		field := b[start+intervalOffset:]
		le.PutUint16(field, uint16(min(r.Linger, MaxInterval)/lingerUnit))
		le.PutUint16(field[2:], uint16(min(r.Interval, MaxInterval)/lingerUnit))
	}
	return b
}

// ReadReply reads the body of an Answer in the form that the session's features call for.
func (s *Session) ReadReply(f Frame) (Reply, bool) {
	r, ok := f.Reply()
	if len(f.Body) >= 16 && s.Features&FeatureLingering != 0 {
		field := f.Body[intervalOffset:]
		r.Linger = min(time.Duration(le.Uint16(field))*lingerUnit, MaxInterval)
		pause := min(time.Duration(le.Uint16(field[2:]))*lingerUnit, MaxInterval)
		r.Interval = max(pause, r.Linger)
	}
	return r, ok
}

func micros(b []byte) time.Duration { return time.Duration(le.Uint32(b)) * time.Microsecond }

func appendMicros(b []byte, d time.Duration) []byte {
	return le.AppendUint32(b, uint32(min(max(d.Microseconds(), 0), 1<<32-1)))
}

// AppendAsk encodes the body of a paced Ask.
func (s *CallerSession) AppendAsk(b []byte, count uint32) []byte {
	return appendMicros(le.AppendUint32(b, count), s.Path.Report())
}

// The minimum round trip is remembered for one to two windows. Each lasts for at least pathWindow,
// and for at least windowSamples round trips. A path that has really become longer looks congested
// for that long.
//
// While the frontend paces, a whole window may meet a queue. If that passed for the path, the
// interval would shrink and the queue grow, window by window, until the gateways' retries brought
// on a collapse. But a longer path makes the interval grow instead. So the minimum is forgotten
// only once the interval has grown by half. See journal/bugs/creeping-queue.md.
const (
	pathWindow    = time.Second
	windowSamples = 8
)

// Path measures the queueing delay between a gateway and one frontend, as LEDBAT does: whatever a
// round trip takes beyond the recent minimum was spent in a queue. That finds queues which the
// frontend cannot see, in its network card or in a tunnel. It is not safe for concurrent use.
type Path struct {
	// least holds the least round trips of the present window and of those before.
	least    [2]time.Duration
	windowAt time.Duration
	samples  int
	latest   time.Duration
	// intervals is the sum of the present window's, and usualInterval is the least mean of a window
	// since the minimum last rose.
	intervals, usualInterval time.Duration
	// unreported says that no Ask has carried the delay of the latest round trip yet.
	unreported bool
}

// seed takes the round trip of the handshake as a first minimum, because the first batches may all
// meet a queue.
func (p *Path) seed(took time.Duration) { p.least[1] = took }

// shortest is the recent minimum.
func (p *Path) shortest() time.Duration {
	if p.windowAt == 0 {
		return p.least[1]
	}
	return min(p.least[0], p.least[1])
}

// Measure takes a round trip, less the time for which the frontend held the batch, and the interval
// that the answer demands.
func (p *Path) Measure(now, took, interval time.Duration) {
	p.latest = max(took, 1)
	p.samples++
	p.intervals += interval
	// A round trip that sets the minimum may have met any queue. To report it as none would hide
	// that queue from the pacer, just when many gateways are new to a frontend.
	least := min(cmp.Or(p.least[0], p.least[1]), p.least[1])
	p.unreported = least != 0 && p.latest >= least
	if p.windowAt == 0 {
		p.least[0] = p.latest
		p.least[1] = cmp.Or(p.least[1], p.latest)
		p.windowAt = now
	} else if now-p.windowAt > pathWindow && p.samples > windowSamples {
		p.endWindow(now)
	}
	p.least[0] = min(p.least[0], p.latest)
}

func (p *Path) endWindow(now time.Duration) {
	interval := p.intervals / time.Duration(p.samples)
	least := min(p.least[0], p.least[1])
	if interval >= p.usualInterval+p.usualInterval/2 {
		if p.least[0] > least+least/4 {
			p.usualInterval = interval
		}
		least = p.least[0]
	}
	p.usualInterval = min(p.usualInterval, interval)
	p.least = [2]time.Duration{p.latest, least}
	p.samples = 0
	p.intervals = 0
	p.windowAt = now
}

// Delay is the queueing delay of the latest round trip. A long path seldom achieves its minimum
// even when it is idle, so only what exceeds 1.25 times the minimum counts.
func (p *Path) Delay() time.Duration {
	least := min(p.least[0], p.least[1])
	return max(p.latest-least-least/4, 0)
}

// Report returns Delay at most once for each measured round trip, and NoDelay otherwise. Retries
// have no new measurement, and they are most of the messages just when the queue is longest. If
// they repeated an old figure, they would outweigh the fresh ones.
func (p *Path) Report() time.Duration {
	if !p.unreported {
		return NoDelay
	}
	p.unreported = false
	return p.Delay()
}

// Gap is the least time from sending the latest batch to sending the next. It adds the queueing
// delay, so that the interval counts from when the batch left the queue. Gateways that once asked
// together then come back as evenly spaced as they were served, as with TCP's ACK clock.
// Lingering batches leave at times as random as their first requests', so they need that only as
// far as the interval exceeds the linger.
func (p *Path) Gap(r Reply) time.Duration {
	return r.Interval + min(p.Delay(), r.Interval-r.Linger)
}
