package frontend

import (
	"fmt"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/meridian/client/batch"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/trust"
)

const manyRelays = 48

// oneOfManyRelays has only a roster.
func oneOfManyRelays() *Frontend {
	var roster []byte
	for i := range manyRelays {
		relay := fastlane.Frontend{Addr: fmt.Sprint(i), Messages: 1}
		roster = fastlane.AppendFrontends(roster, relay)
	}
	fe := new(Frontend)
	fe.tenants.byOwner = map[trust.Owner]*tenant{}
	fe.roster.publish(roster)
	fe.relayPollGap.Store(int64(relayPollGap(fe.roster.listed(), 1)))
	return fe
}

func TestManyRelaysShareOneRateOfTunnels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fe := oneOfManyRelays()
		fleet := fe.tenants.join(trust.Owner{})
		began := time.Now()
		const tunnels = 1000
		for range tunnels {
			if err := fe.awaitTunnelPermit(t.Context(), fleet); err != nil {
				t.Fatal(err)
			}
		}
		if perS := manyRelays * tunnels / time.Since(began).Seconds(); perS > 1100 {
			t.Errorf("the relays open %.0f tunnels a second", perS)
		}
	})
}

func TestManyRelaysRetryTheirPollsAtABoundedRate(t *testing.T) {
	const stall = 100 * time.Millisecond
	q := batch.New[int](policy)
	q.SetMinRetry(oneOfManyRelays().retryGap())
	q.Add(0, 1, 0)
	polls := 0
	for now := time.Duration(0); now < stall; now, _ = q.WakeAt() {
		q.Next(now)
		polls++
	}
	if perS := float64(manyRelays*polls) / stall.Seconds(); perS > 11_000 {
		t.Errorf("the relays send %.0f polls a second", perS)
	}
}

func TestMutantsOfTheMembersShieldAreCaught(t *testing.T) {
	const (
		shield  = "client/gateway/shield.go"
		gateway = "client/gateway/gateway.go"
		lookups = "client/shield.go"
		flood   = "the members' messages"
	)
	for name, m := range map[string]struct{ run, file, old, new, says string }{
		"there is no shield": {"TestALargeFleetSendsTheMembersNothing", shield,
			"f.fleet > 0 && s.isUp()", "false", flood},
		"a probe needs no turn": {"TestALargeFleetOnlyProbes", shield,
			" || now < s.probeDueAt(waitingSince)", "", flood},
		"one probe lowers the shield": {"TestALargeFleetOnlyProbes", shield,
			"c.sessions.count(mayServe) == 0", "mayServe != nil", flood},
		"each probe of one outage counts": {"TestALargeFleetOnlyProbes", shield,
			" && sentAt >= s.wonAt", "", flood},
		"probes never become rarer": {"TestALargeFleetProbesEverLess", shield,
			"s.probedAt+backoff", "s.probedAt+0*backoff", flood},
		"a fleet falls back unpaced": {"TestALargeFleetFallsBack", gateway,
			"Pace(max(gap, g.choice.roster.shield.fallbackGap()))", "Pace(gap)", flood},
		"an outage draws lookups": {"TestALargeFleetsLookups", lookups,
			"relay == nil && c.isInOutage()", "false", "the members got"},
		"a late answer puts a probe off": {"TestALargeFleetFallsBack", gateway,
			"(now, g.waitingSince())", "(now, g.askedAt)", "the stall"},
		"a wait ends with its caller": {"TestALargeFleetWithShortDeadlines", gateway,
			"if wasWaiting {", "if false {", "the requests served"},
		"a slow relay keeps the lookups": {"TestALargeFleetLeavesASlowRelay", lookups,
			"result.took > framePatience", "false", "a lookup waited"},
		"slow members keep the fleet": {"TestALargeFleetLeavesMembers", shield,
			"s.memberRoundTrip = now - sentAt", "", "the members' share"},
		"a revoked member's tag counts": {"TestNoRouteComesOver", lookups,
			"s.sessions.checkBelieved(leader)", "map[any]error{}[leader]", "through a relay"},
		"the shield is never lowered": {"TestALargeFleetFallsBack", shield,
			" && s.wonProbes < probesToFallBack", "", "the p99"},
		"the shield is not raised again": {"TestALargeFleetFallsBack", shield,
			"s.wonProbes = 0", "", flood},
		"all spare relays are in one zone": {"TestALargeFleetSendsTheMembersNothing", shield,
			"f.listing.Zone != current.listing.Zone", "false", "the stall"},
		"one roster ends the shield": {"TestARosterThatBrieflyLacks", shield,
			"now-r.shield.relaysListedAt > relayMemory", "true", flood},
		"a fleet is forgotten at once": {"TestARosterThatBrieflyLacks", shield,
			"now-p.at > fleetMemory", "true", flood},
		"a new gateway stays at its seed": {"TestALargeFleetStartsAt", gateway,
			"g.stats.Batches > 1", "false", flood},
		"a large fleet retries as often": {"TestALargeFleetWithoutRelays", gateway,
			"min(waited/4,", "min(0,", "retries a second"},
		"a lookup needs no turn": {"TestALargeFleetsLookups", lookups,
			"&& isHalfFull(keys)", "|| true", "the members got"},
		"an outage draws tunnels": {"TestALargeFleetsLookups", lookups,
			"c.sharing.inTouchAt < patience", "c.sharing.inTouchAt < -patience", "tunnels"},
		"each probe is copied to TCP": {"TestALargeFleetSeldomCopies", lookups,
			"!c.gateway.Shields(f)", "true", "a member got copies"},
		"the feed prefers no relay": {"TestALargeFleetTakesTheFeed", "client/feedsource.go",
			"return f.isShielded", "return false", "the members got"},
		"a handshake needs no turn": {"TestAFleetConnects", "client/fastlane/keeper.go",
			"if l.caller.Spread != nil {", "if false {", "attempts a second"},
		"a Router has one frame open": {"TestABusyGatewayCatchesUp", "client/lookupbatch.go",
			"1+b.helpers < maxOpenFrames", "false", "waited for over"},
		"a frame leaves no room for a ticket": {"TestALargeFleetsFull", "client/lookupbatch.go",
			"len(w.key) > maxSharedBytes", "len(w.key) > maxBatchedKeyBytes", "frames at members"},
		"each relay has all tunnels": {"TestManyRelaysShare", "internal/tso/frontend/tunnel.go",
			"max(fe.Relays(), 1)", "1", "tunnels a second"},
		"relays retry unpaced": {"TestManyRelaysRetry", "internal/tso/frontend/pollgap.go",
			"4*fe.pollGap()", "0", "polls a second"},
	} {
		t.Run(name, func(t *testing.T) {
			edit := mutant.Edit{File: m.file, Old: m.old, New: m.new}
			pkg := "github.com/ledgerline/meridian/" + path.Dir(m.file)
			mutant.Caught(t, pkg, m.run, m.says, edit)
		})
	}
}
