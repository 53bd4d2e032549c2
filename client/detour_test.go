package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
)

// The members are m0 and m1. Only the last of three relays can be reached, and every caller gives
// up sooner than the search for it begins.
func TestARouterUsesADetourOnlyWhileTheMembersAreOutOfReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cut := time.Now().Add(5 * time.Second)
		healed := cut.Add(10 * time.Second)
		r := routerThrough(5, func(q *http.Request) (*http.Response, error) {
			isMember := q.URL.Host < "m2"
			isCut := time.Now().After(cut) && time.Now().Before(healed)
			if !isMember && (time.Now().Before(cut) || time.Since(healed) > 2*time.Second) {
				t.Errorf("a relay is asked %v after the cut", time.Since(cut))
			}
			wait := time.Hour
			if (isMember && !isCut) || q.URL.Host == "m4:1" {
				wait = time.Millisecond
			}
			answer, err := answerAfter(q, wait, anyRoute)
			if err == nil {
				answer.Header = http.Header{clusterHeader: {"7"}}
			}
			return answer, err
		})
		r.seeds = r.seeds[:2]
		r.cluster.Adopt(7)
		r.detours.hear("m2%3A1,m3%3A1,m4%3A1,m0%3A1%2Fpath")
		for time.Since(healed) < 5*time.Second {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			_, err := r.fetch(ctx, routeQuery{key: []byte("k")})
			cancel()
			if err != nil && time.Since(cut) > 3*time.Second {
				t.Fatalf("%v after the cut: %v", time.Since(cut), err)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

// The member m0 names the relay m1, and is then cut off. Later m2 starts, and m1 stops.
func TestARouterThatHasLostTheMembersHearsOfANewRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		r := routerThrough(3, func(q *http.Request) (*http.Response, error) {
			age := time.Since(began)
			isUp := map[string]bool{
				"m0:1": age < time.Minute, "m1:1": age < 3*time.Minute, "m2:1": age > 2*time.Minute,
			}
			if !isUp[q.URL.Host] {
				return answerAfter(q, time.Hour, "")
			}
			if q.URL.Host != "m0:1" && age < time.Minute {
				t.Error("a relay is asked while the member answers")
			}
			wait := time.Millisecond
			body := anyRoute
			if q.URL.Host == "m0:1" {
				wait = 20 * time.Second
				body = "m0:1"
			}
			answer, err := answerAfter(q, wait, body)
			if err == nil {
				answer.Header = http.Header{clusterHeader: {"7"}, relaysHeader: {"m1%3A1"}}
				if isUp["m2:1"] {
					answer.Header.Set(relaysHeader, "m1%3A1,m2%3A1")
				}
			}
			return answer, err
		})
		r.seeds = r.seeds[:1]
		r.cluster.Adopt(7)
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
		defer cancel()
		go r.watchMembers(ctx)
		go r.watchRelays(ctx)
		time.Sleep(3 * time.Minute)
		if _, err := r.fetch(ctx, routeQuery{key: []byte("k")}); err != nil {
			t.Error(err)
		}
	})
}

// The Router is given the member m0, which it never reaches, and the relay m1. Later m2 starts, and
// m1 stops. It takes m2's routes only if they are of the cluster that m1 has named as a seed.
func TestARouterThatHasNeverReachedAMemberHearsOfANewRelay(t *testing.T) {
	for _, clusterOfNew := range []string{"7", "8"} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			r := routerThrough(3, func(q *http.Request) (*http.Response, error) {
				age := time.Since(began)
				isUp := map[string]bool{"m1:1": age < 2*time.Minute, "m2:1": age > time.Minute}
				if !isUp[q.URL.Host] || q.URL.Path != "/route/v1" {
					return answerAfter(q, time.Hour, "")
				}
				answer, err := answerAfter(q, time.Millisecond, anyRoute)
				if err != nil {
					return nil, err
				}
				answer.Header = http.Header{clusterHeader: {"7"}, relaysHeader: {"m1%3A1"}}
				if isUp["m2:1"] {
					answer.Header.Set(relaysHeader, "m1%3A1,m2%3A1")
				}
				if q.URL.Host == "m2:1" {
					answer.Header.Set(clusterHeader, clusterOfNew)
				}
				return answer, nil
			})
			r.seeds = r.seeds[:2]
			r.cluster = fastlane.NewClusterChoice(r.seeds)
			r.askAddresses = func(context.Context, string, uint64) []string { return r.seeds }
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			for _, seed := range r.seeds {
				go r.surveySeed(ctx, seed)
			}
			go r.watchMembers(ctx)
			go r.watchRelays(ctx)
			time.Sleep(2 * time.Minute)
			_, err := r.fetch(ctx, routeQuery{key: []byte("k")})
			if (err == nil) != (clusterOfNew == "7") {
				t.Errorf("with a new relay of cluster %s, the error is %v", clusterOfNew, err)
			}
		})
	}
}

// A stolen relay chooses the member behind its tunnel, and the moment. So it can have a member
// answer that has just not heard the other relays, and then withhold every route.
func TestAListThatCameThroughARelayDropsNoRelayThatTheMembersNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := routerThrough(3, func(q *http.Request) (*http.Response, error) {
			isThief := q.URL.Host == "m1:1"
			if q.URL.Host == "m0:1" || (isThief && q.Method != http.MethodHead) {
				return answerAfter(q, time.Hour, "")
			}
			answer, err := answerAfter(q, time.Millisecond, anyRoute)
			if err == nil {
				answer.Header = http.Header{clusterHeader: {"7"}, relaysHeader: {"m1%3A1"}}
			}
			return answer, err
		})
		r.seeds = r.seeds[:1]
		r.cluster.Adopt(7)
		r.detours.hear("m1%3A1,m2%3A1")
		if !r.askForRelays(t.Context(), "m1:1") {
			t.Fatal("the list is not taken")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := r.fetch(ctx, routeQuery{key: []byte("k")}); err != nil {
			t.Error(err)
		}
	})
}

// The member m0 gives no route for a minute, and neither does the relay m1.
func TestLateLookupsOpenFewTunnelsAndNoneIfTheLeaderIsOnlyBusy(t *testing.T) {
	for name, c := range map[string]struct {
		refuses, sendsRosters bool
		mostTunnels           int64
	}{
		"an outage":  {mostTunnels: 45},
		"refusals":   {refuses: true},
		"long waits": {sendsRosters: true},
	} {
		simulate(t, func(t *testing.T) {
			var tunnels atomic.Int64
			r := routerThrough(2, func(q *http.Request) (*http.Response, error) {
				if q.URL.Host == "m1:1" {
					tunnels.Add(1)
					return nil, errors.New("there is no leader")
				}
				if !c.refuses {
					return answerAfter(q, time.Hour, "")
				}
				answer, err := answerAfter(q, time.Millisecond, "")
				if err == nil {
					answer.StatusCode = http.StatusTooManyRequests
				}
				return answer, err
			})
			r.seeds = r.seeds[:1]
			r.detours.hear("m1%3A1")
			for range 10 {
				if c.sendsRosters {
					r.detours.hearListed([]string{"m1:1"})
				}
				ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
				_, _ = r.fetch(ctx, routeQuery{key: []byte("k")})
				cancel()
			}
			if tunnels.Load() > c.mostTunnels {
				t.Errorf("%s caused %d tunnels", name, tunnels.Load())
			}
		})
	}
}

// The member's last list leaves out the relay m1, which is restarting.
func TestARouterRemembersARelayThatWasDownWhenItLostTheMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := routerThrough(3, func(q *http.Request) (*http.Response, error) {
			if q.URL.Host != "m1:1" {
				return answerAfter(q, time.Hour, "")
			}
			answer, err := answerAfter(q, time.Millisecond, anyRoute)
			if err == nil {
				answer.Header = http.Header{clusterHeader: {"7"}}
			}
			return answer, err
		})
		r.seeds = r.seeds[:1]
		r.cluster.Adopt(7)
		r.detours.hear("gone%3A1")
		time.Sleep(relayMemory)
		r.detours.hear("m1%3A1,m2%3A1")
		time.Sleep(time.Minute)
		r.detours.hear("m2%3A1")
		if relays := r.detours.toFollow(); !slices.Equal(relays, []string{"m2:1", "m1:1"}) {
			t.Errorf("it knows the relays %v", relays)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := r.fetch(ctx, routeQuery{key: []byte("k")}); err != nil {
			t.Error(err)
		}
	})
}

// A roster has only just come, so lateness alone is no reason to open a tunnel.
func TestARouterTakesADetourAsSoonAsNoMemberAnswersAProbe(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cutAt := time.Now().Add(time.Second)
			caller := fastlane.Caller{
				Dial: func(ctx context.Context, addr string) (net.Conn, error) {
					conn, err := dialCallTaker(ctx, addr) // It answers any frame.
					if isSilent || addr == "a:1" {
						conn = mutedConn{conn.(*tls.Conn), cutAt}
					}
					return conn, err
				},
				MakesCalls: true, MaxBackoff: time.Second,
				CheckCluster: func(uint64) error { return nil },
				Changed:      func(*fastlane.Link, error) {},
			}
			c := &Client{life: t.Context()}
			c.sharing.members = []string{"a:1", "b:1"}
			for _, addr := range c.sharing.members {
				f := &gateway.Frontend{Addr: addr, Session: caller.Link(t.Context(), addr)}
				c.links.frontends = append(c.links.frontends, f)
			}
			time.Sleep(2 * time.Second)
			d := detours{isCut: c.isCutFromMembers}
			d.hearListed([]string{"relay:1"})
			hasSearched := false
			for range 10 {
				_, isDue := d.search()
				hasSearched = hasSearched || isDue
				time.Sleep(100 * time.Millisecond)
			}
			if hasSearched != isSilent {
				t.Errorf("all members are silent: %v, and it has searched: %v",
					isSilent, hasSearched)
			}
		})
	}
}

// mutedConn loses what is written from a time on.
type mutedConn struct {
	*tls.Conn
	from time.Time
}

func (c mutedConn) Write(b []byte) (int, error) {
	if time.Now().After(c.from) {
		return len(b), nil
	}
	return c.Conn.Write(b)
}
