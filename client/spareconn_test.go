package client

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/gateway"
)

func TestOnlyABusyFleetThatHasTwoMembersPutsOffTheThird(t *testing.T) {
	for name, c := range map[string]struct {
		addr               string
		messages, sessions int
		want               time.Duration
	}{
		"the peak":        {"c", 200_000, 2, maxSpread},
		"a light load":    {"c", 1000, 2, 100 * time.Millisecond},
		"one member left": {"c", 200_000, 1, 0},
		"a relay":         {"r", 200_000, 2, 0},
	} {
		var listings []gateway.Listing
		for _, addr := range []string{"a", "b", "c", "r"} {
			listing := gateway.Listing{Addr: addr, Member: addr != "r", Messages: c.messages}
			listings = append(listings, listing)
		}
		isUp := func(addr string) bool { return int(addr[0]-'a') < c.sessions }
		if got := spreadAmong(listings, c.addr, isUp); got != c.want {
			t.Errorf("%s: the spread is %v, not %v", name, got, c.want)
		}
	}
}

func TestOnlyALargeFleetBacksOffForSeconds(t *testing.T) {
	small := fleetBackoff(500, 100)
	large := fleetBackoff(500_000, 100)
	if small > 100*time.Millisecond || large != 16*time.Second {
		t.Errorf("a small fleet waits for %v, and a large one for %v", small, large)
	}
}
