package pdapi

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/zone"
)

func TestADistantClientIsSentOnlyWhereItMayGain(t *testing.T) {
	const (
		ms      = time.Millisecond
		unknown = -1
	)
	in := func(name zone.Name, roundTrip, wait time.Duration) remote {
		r := remote{candidate: candidate{addr: string(name), zone: name}}
		r.WorstWait = wait
		if roundTrip != unknown {
			r.roundTrips = map[string]time.Duration{"host": roundTrip}
		}
		return r
	}
	for name, c := range map[string]struct {
		west, north remote
		want        string
	}{
		"a new host":   {in("west", unknown, 20*ms), in("north", unknown, 20*ms), "west north"},
		"one is tried": {in("west", 20*ms, 20*ms), in("north", unknown, 20*ms), "north"},
		"one is near":  {in("west", 0, 20*ms), in("north", unknown, 20*ms), "west"},
		"none is near": {in("west", 20*ms, 20*ms), in("north", 19*ms, 20*ms), ""},
		"slow checks":  {in("west", 0, 39*ms), in("north", unknown, 39*ms), ""},
	} {
		var got []string
		for _, f := range nearerFor("host", 40*ms, []remote{c.west, c.north}) {
			got = append(got, f.addr)
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: the client may go to %q, want %q", name, got, c.want)
		}
	}
}

func TestFrontendsWithoutZonesAreTriedOneByOne(t *testing.T) {
	const far = 20 * time.Millisecond
	remotes := make([]remote, 2*mostSitesTried)
	for i := range remotes {
		remotes[i].addr = fmt.Sprint("relay-", i)
	}
	for tried := range mostSitesTried {
		if left := nearerFor("host", far, remotes); len(left) != len(remotes)-tried {
			t.Errorf("after %d tries, %d of %d are left", tried, len(left), len(remotes))
		}
		remotes[tried].roundTrips = map[string]time.Duration{"host": far}
	}
	if left := nearerFor("host", far, remotes); len(left) > 0 {
		t.Errorf("a host that is far from everywhere is sent on to %d more", len(left))
	}
	remotes[len(remotes)-1].roundTrips = map[string]time.Duration{"host": 0}
	if near := nearerFor("host", far, remotes); len(near) != 1 {
		t.Errorf("one frontend is known to be near, and the host may go to %d", len(near))
	}
}

func TestAnAddressThatSeveralZonesShareCountsAsFar(t *testing.T) {
	var d distances
	now := time.Now()
	d.note(now, "nat", 20*time.Millisecond)
	d.note(now, "nat", 0)
	if got := d.byHost["nat"].roundTrip; got != 20*time.Millisecond {
		t.Errorf("the round trip is %v", got)
	}
}
