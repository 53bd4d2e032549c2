package fastlane

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A forger of Gone can end each session as soon as it has opened.
func TestALinkBacksOffIfItsSessionsDoNotLast(t *testing.T) {
	now := time.Now()
	for lasted, want := range map[time.Duration]int{0: 5, time.Second: 0} {
		k := keeper{link: &Link{caller: &Caller{MaxBackoff: testBackoff}}, tries: 5, tryAt: now}
		k.noteTrouble(now.Add(lasted))
		if k.tries != want {
			t.Errorf("after a session of %v, the backoff is that of %d tries", lasted, k.tries)
		}
	}
}

func TestALinkOpensEverMoreSeldomIfItsSessionsDoNotLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opens := make(chan []byte, maxOpenings)
		caller := &Caller{
			Tickets: PlainTickets{}, IsPatient: true, MaxBackoff: testBackoff,
			CheckCluster: func(uint64) error { return nil }, Changed: func(*Link, error) {},
			Dial: func(context.Context, string) (net.Conn, error) {
				return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
			},
			Ping: func(datagram []byte, _ netip.AddrPort) {
				if Kind(datagram[KindOffset]) == Open {
					opens <- datagram
				}
			},
		}
		caller.localHost.Store(new(string))
		link := caller.Link(t.Context(), "127.0.0.1:1")
		const sessions = 30
		began := time.Now()
		for range sessions {
			answerOpen(link, <-opens, true)
			time.Sleep(time.Millisecond)
			link.Session().endFor(errBounced)
		}
		// A gap is drawn from the upper half of the backoff, which the first few have yet to reach.
		if took := time.Since(began); took < sessions*testBackoff/3 {
			t.Errorf("it has opened %d sessions within %v", sessions, took)
		}
	})
}

func TestALinkWaitsLongerWhileAnythingComesLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := &Caller{MaxBackoff: testBackoff}
		l := &Link{caller: caller}
		slow := l.newCallerSession(new(Session), nil, 0)
		other := l.newCallerSession(new(Session), nil, 0)
		probedAt := time.Now()
		slow.probedAt.Store(&probedAt)
		time.Sleep(300 * time.Millisecond)
		slow.clearDoubt()
		if wait := other.probeWait(); wait < time.Second {
			t.Errorf("after a late answer, a probe is awaited for only %v", wait)
		}
		time.Sleep(5 * time.Second)
		if wait := other.probeWait(); wait != minProbeWait {
			t.Errorf("long afterwards, a probe is still awaited for %v", wait)
		}
	})
}

// The frontend's host bounces each Open until the process returns, at any moment between two.
func TestAFrontendThatReturnsMeetsNoHandshake(t *testing.T) {
	for downFor := time.Second; downFor < 2*time.Second; downFor += 37 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			var isUp atomic.Bool
			opens := make(chan []byte, maxOpenings)
			caller := &Caller{
				Tickets: PlainTickets{}, IsPatient: true, MaxBackoff: testBackoff,
				CheckCluster: func(uint64) error { return nil }, Changed: func(*Link, error) {},
				Dial: func(context.Context, string) (net.Conn, error) {
					if isUp.Load() {
						t.Error("it has met a handshake")
					}
					return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
				},
				Ping: func(datagram []byte, _ netip.AddrPort) {
					if Kind(datagram[KindOffset]) == Open {
						opens <- datagram
					}
				},
			}
			caller.localHost.Store(new(string))
			isUp.Store(true)
			link := caller.Link(t.Context(), "127.0.0.1:1")
			answerUntil := func(end time.Duration) {
				for timeout := time.After(end); ; {
					select {
					case datagram := <-opens:
						answerOpen(link, datagram, isUp.Load())
					case <-timeout:
						return
					}
				}
			}
			answerUntil(2 * time.Second)
			isUp.Store(false)
			link.Session().endFor(errBounced)
			answerUntil(downFor)
			isUp.Store(true)
			answerUntil(testBackoff + time.Millisecond)
			if link.Session() == nil {
				t.Error("the link is not back")
			}
		})
	}
}

// answerOpen gives a link the Opened, or else its own Open back.
func answerOpen(link *Link, datagram []byte, isUp bool) {
	f, _ := Parse(datagram)
	if isUp {
		request, _ := PlainIssuer().ReadOpen(f, time.Now())
		_, opened := request.Accept(new(Packet), TicketSessionBit, NewNonce(), Terms{})
		f, _ = Parse(opened)
	}
	link.takeOutcome(f)
}

// A fleet's flows are forgotten together, so the Openeds come late, and stretch all waits.
func TestALateOpenedReplacesASessionWhoseProbeIsUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller := &Caller{
			Tickets: PlainTickets{}, IsPatient: true, MaxBackoff: testBackoff,
			CheckCluster: func(uint64) error { return nil }, Changed: func(*Link, error) {},
		}
		opens := make(chan []byte, maxOpenings)
		caller.Ping = func(datagram []byte, _ netip.AddrPort) {
			if Kind(datagram[KindOffset]) == Open {
				opens <- datagram
			}
		}
		caller.localHost.Store(new(string))
		link := caller.Link(t.Context(), "127.0.0.1:1")
		answerOpen(link, <-opens, true)
		time.Sleep(time.Second)
		old := link.Session()
		old.Doubt()
		open := link.newOpening(plainTicket, old.To, nil)
		time.Sleep(minProbeWait / 2)
		answerOpen(link, open, true)
		synctest.Wait()
		if link.Session() == old {
			t.Error("the new session is thrown away")
		}
	})
}
