package door

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/oracle"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// maxSessions is a power of two. Beyond it callers are turned away, and try another door.
	maxSessions = 1 << 16
	// idleTime ends a session. Callers check in every few seconds.
	idleTime = 15 * time.Second

	// A gateway may send 250,000 messages or take 16 million timestamps a second, and be maxDebt ahead of that.
	// The rest is dropped, so that its retries slow it down and nobody else.
	messageCost   = 4 * time.Microsecond
	timestampCost = 60 * time.Nanosecond
	maxDebt       = 50 * time.Millisecond
)

// session is a gateway, or another door's loop.
type session struct {
	*fastlane.Session
	loop *loop
	// door is the caller's address, if it may poll.
	door string

	mu      sync.Mutex
	replays fastlane.Replays
	// paidUntil is when the gateway will have earned all that it has taken.
	paidUntil time.Duration
}

// sessions finds a datagram's session without a lock. An ID is random, but for its slot in the low bits.
type sessions struct {
	slots [maxSessions]atomic.Pointer[session]
	count atomic.Int64
	next  atomic.Uint64
}

func (t *sessions) find(id uint64) *session { return t.slots[id%maxSessions].Load() }

func (t *sessions) add(s *session) bool {
	var random [8]byte
	rand.Read(random[:])
	for range maxSessions {
		slot := t.next.Add(1) % maxSessions
		if s.ID = le.Uint64(random[:])&^(maxSessions-1) | slot; t.slots[slot].CompareAndSwap(nil, s) {
			t.count.Add(1)
			return true
		}
	}
	return false
}

func (t *sessions) remove(s *session) {
	t.slots[s.ID%maxSessions].Store(nil)
	t.count.Add(-1)
}

// check reads an Ask or a Poll.
func (s *session) check(f fastlane.Frame) (uint32, error) {
	count, ok := f.Count()
	switch {
	case !ok || f.Kind != fastlane.Ask && (f.Kind != fastlane.Poll || s.door == ""):
		return 0, fmt.Errorf("unexpected frame of kind %d with %d bytes", f.Kind, len(f.Body))
	case f.Kind == fastlane.Ask:
		return count, CheckCount(count)
	}
	return count, nil
}

// CheckCount says whether a client may ask for this many timestamps at once.
func CheckCount(count uint32) error {
	if count == 0 || count > oracle.MaxCount {
		return fmt.Errorf("a count of %d timestamps is out of range: ask for 1 to %d", count, oracle.MaxCount)
	}
	return nil
}

// admit refuses a replayed datagram, and a greedy gateway.
func (s *session) admit(now time.Duration, f fastlane.Frame, count uint32, datagram bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if datagram && !s.replays.Fresh(f.Serial) || s.paidUntil-now > maxDebt {
		return false
	}
	if f.Kind == fastlane.Ask {
		s.paidUntil = max(s.paidUntil, now) + messageCost + time.Duration(count)*timestampCost
	}
	return true
}

// vouchFor returns the body that answers a poll, or nil. The poll must have arrived before now.
func (d *Door) vouchFor(s *session, now time.Duration, count uint32, body []byte) []byte {
	if d.config.Member == nil || !d.config.Machine.Hears(s.door) {
		return nil
	}
	return appendVouch(body, new(d.config.Member.Stance().Vouch(now, count)))
}

// Serve takes sessions from the listener for fastlane.Magic, until that is closed.
func (d *Door) Serve(listener net.Listener) { port.Accept(listener, d.serveSession) }

func (d *Door) serveSession(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(idleTime))
	lane, door, err := fastlane.Accept(conn)
	s := &session{Session: lane, door: reachable(door, conn), loop: d.pickLoop()}
	caller := trust.CallerOf(conn)
	switch cluster := d.Cluster(); {
	case err != nil:
	case door != "" && !caller.Is(trust.Member, trust.Relay):
		err = fmt.Errorf("%s may not act as a door: that takes the role relay", caller)
	case cluster == 0 || !d.sessions.add(s):
		return // Not yet, or not now: the caller tries again.
	default:
		defer d.sessions.remove(s)
		defer d.roster.forget(s)
		s.Welcome(cluster)
		s.Send(fastlane.Frame{Kind: fastlane.Roster, Body: d.roster.encoded()})
		err = d.readSession(s, conn)
	}
	if !errors.As(err, new(net.Error)) {
		s.Refuse(err)
	}
}

func (d *Door) readSession(s *session, conn net.Conn) error {
	var scratch [fastlane.MaxDatagram]byte
	for {
		f, err := s.Read()
		if err != nil {
			return err
		}
		now := d.config.Machine.Now()
		if f.Kind == fastlane.Check {
			_ = conn.SetDeadline(time.Now().Add(idleTime))
			if doors, _ := fastlane.ParseDoors(nil, f.Body); s.door != "" && len(doors) == 1 && d.config.Machine.Hears(s.door) {
				d.roster.note(s, doors[0], now)
			}
			s.Reply(fastlane.Frame{Kind: fastlane.Roster, Body: d.roster.encoded()})
			continue
		}
		count, err := s.check(f)
		switch {
		case err != nil:
			return err
		case !s.admit(now, f, count, false):
			s.loop.counters.refused.Add(1)
		case f.Kind == fastlane.Ask:
			s.loop.inbox.post(letter{asker: asker{session: s, serial: f.Serial}, count: count})
		default:
			if body := d.vouchFor(s, now, count, scratch[:0]); body != nil {
				s.Send(fastlane.Frame{Kind: fastlane.Vouch, Serial: f.Serial, Body: body})
			}
		}
	}
}

// reachable completes the address of a door that listens on all interfaces with the one that it called from.
func reachable(addr string, conn net.Conn) string {
	host, port, err := net.SplitHostPort(addr)
	if err != nil || host != "" && !net.ParseIP(host).IsUnspecified() {
		return addr
	}
	host, _, _ = net.SplitHostPort(conn.RemoteAddr().String())
	return net.JoinHostPort(host, port)
}
