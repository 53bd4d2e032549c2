package clienttest

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestFaultsInARoutersUseOfTheFeedAreCaught(t *testing.T) {
	const (
		cache    = "client/routecache.go"
		source   = "client/feedsource.go"
		tests    = "TestTheFeedNever|TestAHeadCounts|TestNoFeedComes"
		goesBack = "went back"
	)
	for name, m := range map[string]mutant.Mutant{
		"the table passes floors": {
			File: cache, Old: "!paged.epoch().isAfter(entry.floor)", New: "false", Says: goesBack,
		},
		"an overtaken entry returns": {
			File: cache, Old: "return paged, outdates", New: "return paged, false", Says: goesBack,
		},
		"no floor stays on the left": {
			File: cache, Old: "bytes.Compare(old.Start, entry.Start) < 0", New: "false",
			Says: goesBack,
		},
		"no floor stays on the right": {
			File: cache, Old: "old.EndsAfter(entry.End)", New: "false", Says: goesBack,
		},
		"an eviction hides nothing": {
			File: cache, Old: "max(c.neededPoll, entry.poll+1)", New: "0", Says: goesBack,
		},
		"a young floor is swept": {
			File: cache, Old: "entry.poll >= c.wholePoll", New: "false", Says: goesBack,
		},
		"any role may sign": {
			File: source, Old: `of.Role != "member"`, New: `of.Role == ""`,
			Says: "of a relay",
		},
		"any authority may sign": {
			File: source, Old: "leaf.Verify(options)", New: "0, error(nil)",
			Says: "another authority",
		},
		"a revoked member may sign": {
			File: source, Old: "v.guard.check(signer)",
			New:  "v.checkChain([]*x509.Certificate{signer})",
			Says: "of a revoked member",
		},
		"an expired member may sign": {
			File: source, Old: " && time.Now().Before(leaf.NotAfter)", New: "",
			Says: "an expired member",
		},
		"a revoked member may serve": {
			File: source, Old: "err == nil && s.guard != nil", New: "false",
			Says: "revoked member's feed",
		},
	} {
		t.Run(name, func(t *testing.T) { m.CaughtBy(t, clientModule, tests) })
	}
}
