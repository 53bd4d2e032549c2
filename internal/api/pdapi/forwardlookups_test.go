package pdapi

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/nonce"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
)

// echoingLeader answers each lookup with its keys, after a millisecond.
type echoingLeader struct {
	isDeposed             atomic.Bool
	dials, calls, lookups atomic.Int64
}

func (l *echoingLeader) LookUp(lookup placement.Lookup) {
	l.lookups.Add(1)
	time.AfterFunc(time.Millisecond, func() {
		if l.isDeposed.Load() {
			lookup.Decline()
		} else {
			lookup.Answer(lookup.Keys())
		}
	})
}

func (l *echoingLeader) RouteAsJSON(_ context.Context, key []byte) ([]byte, error) {
	time.Sleep(time.Millisecond)
	return key, nil
}

// follower reaches the leader through memory, so it can run on simulated time.
func (l *echoingLeader) follower(t *testing.T) *Forwarder {
	count := func(
		ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
	) (any, error) {
		l.calls.Add(1)
		return handle(ctx, request)
	}
	server := grpc.NewServer(append(nonce.Echo(), grpc.ChainUnaryInterceptor(count))...)
	RegisterRoutes(server, l, func(uint64) *fastlane.Session { return nil })
	listener := bufconn.Listen(1 << 20)
	go server.Serve(listener)
	host := &machine.Machine{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		l.dials.Add(1)
		return listener.DialContext(ctx)
	}}
	f := NewForwarder(port.Dialer{Machine: host}, Group{
		Members:  func() []string { return []string{"leader:1"} },
		Leader:   func() string { return "leader:1" },
		Cluster:  func() uint64 { return 1 },
		Founding: func() uint64 { return 1 },
		Leads:    func() bool { return false },
	})
	f.paths.probe = func(_ context.Context, addr string) (probeResult, error) {
		time.Sleep(time.Millisecond)
		return probeResult{addr: addr, direct: true}, nil
	}
	t.Cleanup(func() {
		f.Close()
		server.Stop()
		time.Sleep(time.Minute)
	})
	return f
}

type gatewaysLookup struct {
	keys     []byte
	hasLeft  bool
	answered chan []byte
}

func (l gatewaysLookup) Keys() []byte         { return l.keys }
func (l gatewaysLookup) HasLeft() bool        { return l.hasLeft }
func (l gatewaysLookup) Answer(answer []byte) { l.answered <- slices.Clone(answer) }

func lookupOf(key any) gatewaysLookup {
	keys := fastlane.AppendKey(nil, fmt.Append(nil, key))
	return gatewaysLookup{keys: keys, answered: make(chan []byte, 1)}
}

func TestAFleetsLookupsAtAFollowerCostOneConnectionAndAFewCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gateways = 10_000
		leader := new(echoingLeader)
		f := leader.follower(t)
		lookups := make([]gatewaysLookup, gateways)
		for i := range lookups {
			lookups[i] = lookupOf(i)
			lookups[i].hasLeft = i%2 == 0
			f.LookUp(nil, lookups[i])
		}
		for _, l := range lookups {
			if answer := <-l.answered; !l.hasLeft && !slices.Equal(answer, l.keys) {
				t.Fatalf("the lookup of %q got the answer for %q", l.keys, answer)
			}
		}
		if leader.dials.Load() > 1 || leader.calls.Load() > gateways/100 {
			t.Errorf("there were %d dials and %d calls", leader.dials.Load(), leader.calls.Load())
		}
		if got := leader.lookups.Load(); got != gateways/2 {
			t.Errorf("the leader got %d lookups", got)
		}
	})
}

func TestARelayMergesEvenLookupsThatComeOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookups = 400
		leader := new(echoingLeader)
		f := leader.follower(t)
		for i := range lookups {
			f.RelayLookUp(24, lookupOf(i))
			time.Sleep(time.Second / lookups)
		}
		time.Sleep(maxCallGap)
		if leader.lookups.Load() != lookups || leader.calls.Load() > lookups/4 {
			t.Errorf("%d calls brought %d lookups", leader.calls.Load(), leader.lookups.Load())
		}
	})
}

func TestLookupsOverHTTPAreForwardedWithoutAConnectionEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := new(echoingLeader)
		routes := leader.follower(t).Routes(nil)
		var fleet sync.WaitGroup
		for i := range 500 {
			fleet.Go(func() {
				key := fmt.Sprint(i)
				answer := httptest.NewRecorder()
				target := fmt.Sprintf("/route/v1?key=%x", key)
				routes.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, target, nil))
				if answer.Body.String() != key {
					t.Errorf("the lookup of %s got %q", key, answer.Body)
				}
			})
		}
		fleet.Wait()
		if dials := leader.dials.Load(); dials > 1 {
			t.Errorf("there were %d dials", dials)
		}
	})
}

func TestAForwardedLookupOutlastsAnElectionButNotAnOutage(t *testing.T) {
	for gap, isAnswered := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			leader := new(echoingLeader)
			leader.isDeposed.Store(true)
			time.AfterFunc(gap, func() { leader.isDeposed.Store(false) })
			l := lookupOf("k")
			localLookup{l, leader.follower(t)}.Decline()
			want := l.keys
			if !isAnswered {
				want = fastlane.BeginLookupAnswer(nil, fastlane.LookupFailed)
				want = append(want, "no leader"...)
			}
			if answer := <-l.answered; !strings.HasPrefix(string(answer), string(want)) {
				t.Errorf("after %v without a leader, the answer is %q", gap, answer)
			}
		})
	}
}

func TestForwardedFramesThatAreMalformedOrTooManyAreRefused(t *testing.T) {
	fullFrame := fastlane.AppendKey(nil, make([]byte, fastlane.MaxLookupKeys))
	for _, request := range [][]byte{
		{5, 1},
		make([]byte, maxForwardedKeys+1),
		slices.Repeat(fullFrame, maxForwardedKeys/fastlane.MaxLookupKeys+1),
	} {
		if _, err := answerFrames(new(echoingLeader), nil, request); err == nil {
			t.Errorf("a bad request of %d bytes was answered", len(request))
		}
	}
}
