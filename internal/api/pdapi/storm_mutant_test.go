package pdapi_test

import (
	"path"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestMutantsOfTheGuardsAgainstStormsAreCaught(t *testing.T) {
	const (
		lookups   = "internal/api/pdapi/forwardlookups.go"
		tags      = "client/fastlane/relayedlookup.go"
		detours   = "client/detour.go"
		endorsers = "internal/revocation/endorse.go"
	)
	for name, m := range map[string]struct{ run, file, old, new, says string }{
		"frames are not merged": {"TestAFleetsLookups", lookups,
			"keys > maxForwardedKeys", "keys > 1", "dials and"},
		"departed callers are forwarded": {"TestAFleetsLookups", lookups,
			"if next.HasLeft() {", "if false {", "the leader got"},
		"a relay calls for each lookup": {"TestARelayMerges", lookups,
			"Add(gap - saved)", "Add(-saved)", "calls brought"},
		"a path that answers is raced": {"TestManyRelaysShare", "internal/api/pdapi/path.go",
			"!f.hasJustAnswered()", "true", "of calm drew"},
		"each relay races by itself": {"TestManyRelaysShare", "internal/api/pdapi/path.go",
			"f.sharedGap(raceGapPerRelay)", "f.sharedGap(0)", "an outage drew"},
		"one identity fills the common connection": {"TestAFleetShares",
			"internal/api/pdapi/forwardconns.go",
			"c.common[caller] == commonCalls", "false", "the common one"},
		"a tag is not checked": {"TestARelayCanPassOn", tags,
			"hmac.Equal(tag, tagged[len(routes):])", "tag != nil", "sent nothing"},
		"a ticket has no nonce": {"TestARelayCanPassOn", tags,
			"rand.Read(nonce[:])", "rand.Read(nil)", "an earlier answer"},
		"a tag leaves the routes out": {"TestARelayCanPassOn", tags,
			"mac.Write(routes)", "", "changed routes"},
		"a tag leaves the outcome out": {"TestARelayCanPassOn", tags,
			"mac.Write([]byte{outcome})", "", "a refusal as routes"},
		"a tag has no key": {"TestARelayCanPassOn", tags,
			"sha256.New, key)", "sha256.New, key[:0])", "its own tag"},
		"tunnels have no backoff": {"TestLateLookupsOpen", detours,
			"d.triesInVain++", "", "an outage caused"},
		"a busy leader draws tunnels": {"TestLateLookupsOpen", detours,
			"d.listedAt = time.Now()", "", "long waits caused"},
		"a member that answers probes draws tunnels": {"TestARouterTakesADetourAs",
			"client/sharing.go", "isCut = false", "", "silent: false"},
		"a relay that restarts is forgotten": {"TestARouterRemembersARelay", detours,
			"< relayMemory {", "<= 0 {", "it knows the relays"},
		"an admin goes to a relay": {"TestAnAdminIsSent", "internal/api/pdapi/steer.go",
			"if conn.needsMember && ", "if false && ", "sent to a relay"},
		"a refusal draws tunnels": {"TestLateLookupsOpen", "client/lookup.go",
			"r.detours.noteRefusal()", "", "refusals caused"},
		"searches for endorsers have no budget": {"TestAFleetsEndorsements", endorsers,
			"!e.searches.Allow()", "false", "gateways cost"},
		"late rosters end a working session": {"TestLateRosters", "client/fastlane/check.go",
			"(isSilent || isStuck)", "(isSilent || isStuck || true)", "has lasted 1s"},
		"a fleet does not back off": {"TestOnlyALargeFleet", "client/gateway/sessions.go",
			"!f.member && !isInTrouble", "!f.member", "a large one for"},
		"a backlog moves the lead": {"TestALeaderWithABacklog",
			"internal/consensus/linkmap/judge.go",
			"leastGain = busyMargin", "", "a load that follows"},
		"one collection moves the lead": {"TestALeaderWithABacklog",
			"internal/consensus/linkmap/judge.go",
			"patience = busyPatience", "", "a slow second"},
	} {
		t.Run(name, func(t *testing.T) {
			edit := mutant.Edit{File: m.file, Old: m.old, New: m.new}
			pkg := "github.com/ledgerline/meridian/" + path.Dir(m.file)
			mutant.Caught(t, pkg, m.run, m.says, edit)
		})
	}
}
