package routecheck

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client"
)

// routeVia has a thief's replica, and one at each address. An address says how its node behaves.
func routeVia(others ...string) *client.Route {
	route := &client.Route{Replicas: []client.Replica{{Addr: "thief"}}}
	for i, addr := range others {
		route.Replicas = append(route.Replicas, client.Replica{Node: uint64(i + 1), Addr: addr})
	}
	return route
}

func askByAddr(ctx context.Context, addr string, q Question) ([]byte, string, error) {
	switch addr {
	case "agrees", "thief":
		return []byte{Agreed}, addr, nil
	case "has a pin", "pins unasked":
		if q.WantsPins == (addr == "has a pin") {
			return []byte{Agreed | Pinned}, addr, nil
		}
		return []byte{Agreed}, addr, nil
	case "the thief's pin":
		return []byte{Agreed | Pinned}, "thief", nil
	case "objects":
		return []byte{0}, addr, nil
	case "objects late":
		time.Sleep(time.Microsecond) // In simulated time, every prompt answer comes first.
		return []byte{0}, addr, nil
	case "says nothing":
		return nil, addr, nil
	case "hangs":
		<-ctx.Done()
	}
	return nil, "", errors.New("down")
}

// holds has the coordinator deny the route, if it is asked.
func holds(check *Check) bool {
	deny := func(context.Context) error { return errors.New("it has moved") }
	return check.Await(context.Background(), "thief", deny) == nil
}

func TestALateReplicaStillCountsWhileTheCoordinatorIsSilent(t *testing.T) {
	for _, failures := range []int{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			ask := func(ctx context.Context, _ string, q Question) ([]byte, string, error) {
				if q.WantsPins {
					return askByAddr(ctx, "hangs", q)
				}
				time.Sleep(2 * silence)
				failures--
				if failures >= 0 {
					return nil, "", errors.New("down")
				}
				return []byte{Agreed}, "honest", nil
			}
			hang := func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			route := routeVia("honest")
			check := NewChecker(ask).Begin(route, route.Replicas[0])
			if err := check.Await(ctx, "thief", hang); err != nil {
				t.Errorf("the request waited for the coordinator: %v", err)
			}
			time.Sleep(2 * askTimeout)
		})
	}
}

func TestARouteHoldsOnlyIfNoMajorityCanHaveChangedIt(t *testing.T) {
	for _, c := range []struct {
		others []string
		holds  bool
	}{
		{nil, false},
		{[]string{"agrees"}, true},
		{[]string{"agrees", "agrees"}, true},
		{[]string{"agrees", "objects late"}, false},
		{[]string{"agrees", "objects"}, false},
		{[]string{"agrees", "is down"}, false},
		{[]string{"agrees", "hangs"}, false},
		{[]string{"agrees", "says nothing"}, false},
		{[]string{"agrees", "thief"}, false},
		{[]string{"has a pin", "hangs"}, true},
		{[]string{"has a pin", "is down"}, true},
		{[]string{"has a pin", "objects", "is down"}, true},
		{[]string{"pins unasked", "hangs"}, false},
		{[]string{"the thief's pin", "hangs"}, false},
		{[]string{"agrees", "agrees", "hangs"}, true},
		{[]string{"agrees", "agrees", "agrees", "is down"}, true},
		{[]string{"agrees", "agrees", "hangs", "is down"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			route := routeVia(c.others...)
			check := NewChecker(askByAddr).Begin(route, route.Replicas[0])
			if got := holds(check); got != c.holds {
				t.Errorf("beside %q, the route holds: %v", c.others, got)
			}
			time.Sleep(2 * askTimeout)
		})
	}
}

func TestChecksShareTheNextQuestionAndNeverOneThatHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		questions := 0
		ask := func(_ context.Context, _ string, q Question) ([]byte, string, error) {
			questions++
			time.Sleep(time.Millisecond)
			if questions > 1 {
				return make([]byte, len(q.Claims)), "honest", nil
			}
			return bytes.Repeat([]byte{Agreed}, len(q.Claims)), "honest", nil
		}
		checker := NewChecker(ask)
		route := routeVia("honest")
		first := checker.Begin(route, route.Replicas[0])
		synctest.Wait()
		var later []*Check
		for i := range 100 {
			route.Range = uint64(i % 10)
			later = append(later, checker.Begin(route, route.Replicas[0]))
		}
		for _, check := range later {
			if holds(check) {
				t.Error("an answer from before the check has counted")
			}
		}
		if held := holds(first); !held || questions != 2 {
			t.Errorf("the first route holds: %v, after %d questions", held, questions)
		}
	})
}

func TestASilentNodeIsNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checker := NewChecker(askByAddr)
		route := routeVia("agrees", "hangs")
		checker.Begin(route, route.Replicas[0])
		time.Sleep(2 * silence)
		began := time.Now()
		if holds(checker.Begin(route, route.Replicas[0])) || time.Since(began) > 0 {
			t.Errorf("the check took %v", time.Since(began))
		}
		time.Sleep(2 * askTimeout)
	})
}

func TestOnlyWholeQuestionsAreDecoded(t *testing.T) {
	sent := Question{1, 2, 3, true, []Claim{{4, 5, 6, 7}, {8, 9, 10, 11}}}
	data := sent.Encode()
	if got, err := DecodeQuestion(data); !reflect.DeepEqual(got, sent) {
		t.Errorf("decoded %v, %v", got, err)
	}
	tooMany := Question{Claims: make([]Claim, MaxClaims+1)}.Encode()
	for _, bad := range [][]byte{nil, data[:headerBytes], data[:len(data)-1], tooMany} {
		if _, err := DecodeQuestion(bad); err == nil {
			t.Errorf("a question of %d bytes was taken", len(bad))
		}
	}
}
