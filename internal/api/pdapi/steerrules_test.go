package pdapi

import (
	"slices"
	"testing"
	"time"
)

func waiting(addr string, wait time.Duration) candidate {
	return candidate{
		addr: addr, isRelay: addr[0] == 'r', isLeader: addr == "leader",
		condition: condition{BestWait: wait, WorstWait: wait, Uptime: time.Hour},
	}
}

func addrsOf(frontends []candidate) (addrs []string) {
	for _, f := range frontends {
		addrs = append(addrs, f.addr)
	}
	return addrs
}

func TestNewClientsGetTheBestKindOfFrontend(t *testing.T) {
	const ms = time.Millisecond
	leader := waiting("leader", ms)
	follower := waiting("follower", ms)
	fast := waiting("r2", ms)
	crowded := follower
	crowded.Streams = crowdedStreams
	full := leader
	full.Streams = crowdedStreams
	for name, c := range map[string]struct {
		among []candidate
		want  []string
	}{
		"the leader takes the first": {[]candidate{leader, follower}, []string{"leader"}},
		"then it is spared":          {[]candidate{full, follower}, []string{"follower"}},
		"until the others are full":  {[]candidate{full, crowded}, []string{"leader", "follower"}},
		"or slow":                    {[]candidate{full, waiting("f", 9*ms)}, []string{"leader"}},
		"a relay comes first":        {[]candidate{follower, waiting("r1", 20*ms)}, []string{"r1"}},
		"unless it is very slow": {
			[]candidate{leader, waiting("r1", 90*ms)},
			[]string{"leader"},
		},
		"or slower than another": {[]candidate{waiting("r1", 9*ms), fast}, []string{"r2"}},
	} {
		if got := addrsOf(shortlist(c.among)); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestNoTwoFrontendsSendClientsToEachOther(t *testing.T) {
	var all []candidate
	for wait := time.Microsecond; wait < time.Second; wait += wait / 4 {
		noisy := waiting("member", wait)
		noisy.WorstWait = 5 * wait
		all = append(all, waiting("member", wait), waiting("relay", wait), noisy)
	}
	for _, a := range all {
		for _, b := range all {
			if a.shouldYieldTo(b) && b.shouldYieldTo(a) {
				t.Fatalf("clients would bounce between %+v and %+v", a, b)
			}
		}
	}
}

func TestClientsAreNotMovedToAProcessThatHasJustStarted(t *testing.T) {
	young := waiting("relay", time.Millisecond)
	young.Uptime = time.Second
	if got := destinations(waiting("member", time.Millisecond), []candidate{young}); len(got) > 0 {
		t.Errorf("got %v", got)
	}
}

// A relay that is nearly as old as the member may still have restarted, and a client that lost it
// cannot dial it yet.
func TestAYoungMemberAlsoWaitsForARelayToSettle(t *testing.T) {
	member := waiting("member", time.Millisecond)
	member.Uptime = time.Second
	relay := waiting("relay", time.Millisecond)
	relay.Uptime = 900 * time.Millisecond
	if got := destinations(member, []candidate{relay}); len(got) > 0 {
		t.Errorf("got %v", got)
	}
	relay.Uptime = settledAfter
	if len(destinations(member, []candidate{relay})) == 0 {
		t.Error("clients stay where the leader's loss would stall them")
	}
}

func TestAClientIsSentOnlyWhereItCannotHaveFailedLately(t *testing.T) {
	now := time.Now()
	upFor := func(addr string, uptime time.Duration) candidate {
		f := waiting(addr, time.Millisecond)
		f.Uptime = uptime
		f.measuredAt = now
		return f
	}
	restarted := upFor("relay", time.Second)
	old := []candidate{upFor("self", time.Hour), upFor("leader", time.Hour), restarted}
	young := []candidate{upFor("self", 3*time.Second), upFor("leader", 3*time.Second), restarted}
	members := []string{"self", "leader"}
	for name, c := range map[string]struct {
		among       []candidate
		clientStart time.Time
		want        []string
	}{
		"a client that is newer than the relay": {young, now, []string{"self", "leader", "relay"}},
		"one that is older":                     {old, now.Add(-2 * time.Second), members},
		"the same in a young cluster":           {young, now.Add(-2 * time.Second), members},
		"one of unknown age":                    {old, time.Time{}, members},
		"that too in a young cluster":           {young, time.Time{}, []string{"self"}},
		"when nothing else serves":              {young[2:], time.Time{}, []string{"relay"}},
	} {
		if got := addrsOf(dialable(c.among, "self", c.clientStart)); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestOneStallDoesNotMakeAFrontendSlow(t *testing.T) {
	const stall = 100 * time.Millisecond
	var waits recentWaits
	now := time.Now()
	for range 3 * waitSamples {
		if best, worst := waits.add(now, now.Add(stall)); best != 0 || worst != stall {
			t.Fatalf("checks that one election held up give waits of %v to %v", best, worst)
		}
	}
	var best time.Duration
	for range waitSamples - 1 {
		now = now.Add(stall + sampleGap)
		best, _ = waits.add(now, now.Add(stall))
	}
	if best != stall {
		t.Errorf("after a slow second, the best wait is %v", best)
	}
}

func TestAFirstClientGoesToALeaderThatTheSurveyHasMissed(t *testing.T) {
	anywhere := func(string) bool { return true }
	serving := withLeader([]candidate{waiting("follower", time.Millisecond)}, "leader", anywhere)
	if got := addrsOf(shortlist(serving)); !slices.Equal(got, []string{"leader"}) {
		t.Errorf("got %v", got)
	}
}

func TestAFleetThatStartsBetweenTwoSurveysIsSpread(t *testing.T) {
	var sent sentClients
	now := time.Now()
	for client := range 3 * crowdedStreams {
		surveyed := []candidate{waiting("leader", 0), waiting("f1", 0), waiting("f2", 0)}
		got := sent.choose(now, surveyed)
		if (got == "leader") != (client < crowdedStreams) {
			t.Fatalf("client %d is sent to %s", client+1, got)
		}
	}
}
