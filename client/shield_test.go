package client

import (
	"context"
	"fmt"
	"hash/maphash"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

// largeCluster imitates three members, which report 10,000 gateways, and four relays.
type largeCluster struct {
	// These are outcomes of a Lookup, or silence.
	atRelays, atMembers atomic.Int32
	// relayDelay is in nanoseconds.
	relayDelay      atomic.Int64
	framesAtMembers atomic.Int64
	// lastRelay is the session on which a relay has last answered. slowRelay takes 300 ms longer.
	lastRelay, slowRelay atomic.Pointer[fastlane.Session]
}

const silence = -1

func (l *largeCluster) dial(_ context.Context, addr string) (net.Conn, error) {
	near, far := net.Pipe()
	go l.serve(far, strings.HasPrefix(addr, "member"))
	return near, nil
}

func (l *largeCluster) serve(conn net.Conn, isMember bool) {
	defer conn.Close()
	_, _ = io.ReadFull(conn, make([]byte, len(fastlane.Magic)))
	s, _, _ := fastlane.Accept(conn)
	roster := fastlane.Frame{Kind: fastlane.Roster}
	for i, flags := range []fastlane.Flags{fastlane.IsLeader, 0, 0} {
		member := fastlane.Frontend{Addr: fmt.Sprintf("member%d:1", i)}
		member.Flags = flags | fastlane.IsMember
		roster.Body = fastlane.AppendFrontends(roster.Body, member)
	}
	for i := range 4 {
		relay := fastlane.Frontend{Addr: fmt.Sprintf("relay%d:1", i)}
		roster.Body = fastlane.AppendFrontends(roster.Body, relay)
	}
	s.Features = fastlane.FeatureCalls | fastlane.FeatureFeed | fastlane.FeatureRelayedLookups
	outcome := &l.atRelays
	if isMember {
		s.Features = fastlane.FeatureCalls | fastlane.FeatureFeed | fastlane.FeatureLookups
		roster.Serial = 10_000
		outcome = &l.atMembers
	}
	sendRoster := func() {
		if l.atMembers.Load() == silence {
			s.Send(fastlane.Frame{Kind: fastlane.Roster}) // It names no leader.
		} else {
			s.Send(roster)
		}
	}
	s.Welcome(1)
	sendRoster()
	for f, err := s.Read(); err == nil; f, err = s.Read() {
		if f.Kind == fastlane.Check {
			sendRoster()
		}
		if f.Kind == fastlane.Lookup && isMember {
			l.framesAtMembers.Add(1)
		}
		if f.Kind != fastlane.Lookup || outcome.Load() == silence {
			continue
		}
		keys := f.Body
		if !isMember {
			_, keys = fastlane.SplitTicket(keys)
		}
		routes, _ := new(slowLeader).LookUp(context.Background(), keys)
		if !isMember {
			tag, _ := s.LookupTag(f.Body, fastlane.LookupAnswered, routes)
			routes = append(routes, tag...)
		}
		answer := append(fastlane.BeginLookupAnswer(nil, byte(outcome.Load())), routes...)
		result := fastlane.Frame{Kind: fastlane.Result, Serial: f.Serial, Body: answer}
		if isMember {
			s.Send(result)
		} else {
			l.lastRelay.Store(s)
			delay := time.Duration(l.relayDelay.Load())
			if s == l.slowRelay.Load() {
				delay += 300 * time.Millisecond
			}
			time.AfterFunc(delay, func() { s.Send(result) })
		}
	}
}

// inLargeCluster runs a test on simulated time, with a gateway that has all its sessions.
func inLargeCluster(t *testing.T, test func(*testing.T, *largeCluster, *Client)) {
	simulate(t, func(t *testing.T) {
		l := new(largeCluster)
		c := &Client{
			seeds: []string{"member0:1"}, began: time.Now(), turnSeed: maphash.MakeSeed(),
			connected: make(chan struct{}), options: options{polled: true},
		}
		c.cluster = fastlane.NewClusterChoice(c.seeds)
		c.caller = fastlane.Caller{
			Dial: l.dial, MakesCalls: true, MaxBackoff: time.Second, Choice: c.cluster,
			CheckCluster: c.cluster.Check, Receive: c.receiveFrame, Changed: c.linkChanged,
		}
		c.life, c.stop = context.WithCancel(t.Context())
		c.start("")
		time.Sleep(3 * time.Second)
		test(t, l, c)
		c.stop()
		time.Sleep(time.Minute)
	})
}

// awaitTimestampInVain keeps a request waiting, since a largeCluster answers none.
func awaitTimestampInVain(c *Client) {
	_ = c.Request(nil, 0)
	for sleep(c.life, 100*time.Millisecond) {
		c.mu.Lock()
		c.links.now = c.now()
		c.gateway.Tick(c.now())
		c.mu.Unlock()
	}
}

// lookUpFor makes 20 lookups a second, and returns the longest wait.
func lookUpFor(t *testing.T, r *Router, length time.Duration) (longest time.Duration) {
	var callers sync.WaitGroup
	var mu sync.Mutex
	for i := range 20 * length / time.Second {
		callers.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			_, _ = r.Refresh(ctx, fmt.Append(nil, int(i)))
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(began))
		})
		time.Sleep(50 * time.Millisecond)
	}
	callers.Wait()
	return longest
}

func TestALargeFleetsLookupsReachTheMembersOnlyInTurn(t *testing.T) {
	const (
		fault   = 20 * time.Second
		failed  = fastlane.LookupFailed
		refused = fastlane.LookupRefused
		// A turn comes every 2 s. Beyond those, a frame must serve many keys.
		inTurn   = 11 * maxOpenFrames
		halfFull = 400 / (maxSharedKeys / 2)
	)
	for name, want := range map[string]struct {
		atRelays, atMembers int32
		frames              int64
		wait                time.Duration
	}{
		"no fault":         {0, 0, 0, 0},
		"silent relays":    {silence, 0, inTurn + halfFull, 5 * time.Second},
		"relays that lie":  {refused, 0, inTurn + halfFull, 5 * time.Second},
		"no leader":        {failed, failed, inTurn, fault + 5*time.Second},
		"a busy leader":    {refused, refused, inTurn, fault + 5*time.Second},
		"a frozen cluster": {silence, silence, 0, fault + 7*time.Second},
	} {
		inLargeCluster(t, func(t *testing.T, l *largeCluster, c *Client) {
			l.atRelays.Store(want.atRelays)
			l.atMembers.Store(want.atMembers)
			time.AfterFunc(fault, func() {
				l.atRelays.Store(0)
				l.atMembers.Store(0)
			})
			if want.atMembers == silence {
				go awaitTimestampInVain(c)
			}
			r := c.NewRouter()
			own := r.http.Transport.(*overSessions).own.(*http.Transport)
			own.DialContext = func(context.Context, string, string) (net.Conn, error) {
				return nil, io.EOF
			}
			if wait := lookUpFor(t, r, fault); wait > want.wait {
				t.Errorf("%s: a lookup waited for %v", name, wait)
			}
			if frames := l.framesAtMembers.Load(); frames > want.frames {
				t.Errorf("%s: the members got %d frames", name, frames)
			}
			r.detours.mu.Lock()
			defer r.detours.mu.Unlock()
			if r.detours.tries > 0 {
				t.Errorf("%s: the Router tried %d tunnels", name, r.detours.tries)
			}
		})
	}
}

// A member whose link is full seems as silent as one whose datagrams are blocked. Only a copy over
// TCP tells them apart, so copies must be rare, but must not stop.
func TestALargeFleetSeldomCopiesItsProbesToTCP(t *testing.T) {
	inLargeCluster(t, func(t *testing.T, _ *largeCluster, c *Client) {
		c.mu.Lock()
		defer c.mu.Unlock()
		members := 0
		for _, f := range c.links.frontends {
			session := sessionOf(f)
			session.HeardDatagram()
			var copiedAt []time.Duration
			for now := time.Duration(0); now < 30*time.Second; now += 500 * time.Millisecond {
				_, isCopied := session.Route(now, true)
				if isCopied {
					copiedAt = append(copiedAt, now)
				}
			}
			if !strings.HasPrefix(f.Addr, "member") {
				if len(copiedAt) != 59 {
					t.Errorf("%s got %d copies of 59 late retries", f.Addr, len(copiedAt))
				}
				continue
			}
			members++
			want := []time.Duration{13500 * time.Millisecond, 27 * time.Second}
			if !slices.Equal(copiedAt, want) {
				t.Errorf("a member got copies at %v, want %v", copiedAt, want)
			}
		}
		if members != 3 || len(c.links.frontends) == members {
			t.Errorf("%d of %d sessions are with members", members, len(c.links.frontends))
		}
	})
}

func TestALargeFleetsFullFramesGoThroughRelays(t *testing.T) {
	for _, keyBytes := range []int{4, 16, 40, 500} {
		inLargeCluster(t, func(t *testing.T, l *largeCluster, c *Client) {
			l.relayDelay.Store(int64(time.Millisecond))
			r := c.NewRouter()
			began := time.Now()
			var callers sync.WaitGroup
			for i := range 200 {
				callers.Go(func() {
					key := fmt.Appendf(nil, "%0*d", keyBytes, i)
					if _, err := r.Refresh(t.Context(), key); err != nil {
						t.Error(err)
					}
				})
			}
			callers.Wait()
			took := time.Since(began)
			if frames := l.framesAtMembers.Load(); frames > 0 || took > relayTimeout {
				t.Errorf("%d-byte keys took %v, and %d frames at members", keyBytes, took, frames)
			}
		})
	}
}

func TestALargeFleetsSlowLookupsAreNotAbandoned(t *testing.T) {
	inLargeCluster(t, func(t *testing.T, l *largeCluster, c *Client) {
		const delay = relayTimeout * 3 / 2
		l.relayDelay.Store(int64(delay))
		l.atMembers.Store(fastlane.LookupRefused)
		if wait := lookUpFor(t, c.NewRouter(), 5*time.Second); wait > 2*delay {
			t.Errorf("a lookup waited for %v", wait)
		}
	})
}

func TestALargeFleetLeavesASlowRelayWithItsLookupsToo(t *testing.T) {
	inLargeCluster(t, func(t *testing.T, l *largeCluster, c *Client) {
		lookups := &shieldedLookups{sessions: c.NewRouter().http.Transport.(*overSessions)}
		relays, _ := c.lookupWays()
		lookups.served.Store(relays[1]) // The timestamps have moved on from this one.
		lookUp := func() time.Duration {
			began := time.Now()
			_, err := lookups.LookUp(t.Context(), fastlane.AppendKey(nil, []byte("k")))
			if err != nil {
				t.Fatal(err)
			}
			return time.Since(began)
		}
		lookUp()
		l.slowRelay.Store(l.lastRelay.Load())
		if first := lookUp(); first < framePatience {
			t.Fatalf("the slow relay answered in %v", first)
		}
		if wait := lookUp(); wait > framePatience {
			t.Errorf("a lookup waited for %v", wait)
		}
	})
}

// Only the leader can vouch for a relayed route, so every relay fails a gateway cut from it.
func TestALargeFleetsLookupsWaitOnlyForTheirTurnOnceTheRelaysHaveFailed(t *testing.T) {
	inLargeCluster(t, func(t *testing.T, l *largeCluster, c *Client) {
		l.atRelays.Store(fastlane.LookupFailed)
		r := c.NewRouter()
		lookUpFor(t, r, 50*time.Millisecond)
		turn := c.fleet().TurnGap()
		time.Sleep(turn / 4) // The first lookup went half a turn after its own.
		if wait := lookUpFor(t, r, 50*time.Millisecond); wait > turn/4 {
			t.Errorf("a lookup waited for %v, and so beyond its next turn", wait)
		}
	})
}

func TestALargeFleetTakesTheFeedFromAMemberOnlyAfterTheRelaysHaveLongFailed(t *testing.T) {
	inLargeCluster(t, func(t *testing.T, _ *largeCluster, c *Client) {
		sources := &feedSources{offered: c.feedSources}
		atMembers := 0
		for range 3 * relayPatience / time.Second {
			source, _ := sources.choose()
			if strings.HasPrefix(source.addr, "member") {
				atMembers++
				sources.forgive(source)
			} else {
				sources.shun(source)
			}
			time.Sleep(time.Second)
		}
		if atMembers < 2 || atMembers > 6 {
			t.Errorf("the members got %d polls", atMembers)
		}
	})
}
