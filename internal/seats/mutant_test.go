package seats_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachGuardIsMissedWhenTakenOut(t *testing.T) {
	const table = "internal/seats/table.go"
	const choose = "internal/seats/choose.go"
	for name, c := range map[string]struct {
		test string
		mutant.Mutant
	}{
		"the next seats have no say": {"TestAJointMajority", mutant.Mutant{
			File: "internal/seats/seats.go", Old: "a.Next.Majority(passes)", New: "true",
			Says: "misjudged",
		}},
		"any consent counts": {"TestAChangeWaits", mutant.Mutant{
			File: table, Old: "c.Version != r.Version ||", New: "", Says: "an old consent",
		}},
		"a change is not settled": {"TestAChangeWaits", mutant.Mutant{
			File: table, Old: " && in.IsSettled", New: "", Says: "did not wait",
		}},
		"an agreed change is amended": {"TestAChangeWaits", mutant.Mutant{
			File: table, Old: "r.Agreed || owner.Health == Gone", New: "owner.Health == Gone",
			Says: "did not wait",
		}},
		"a consent outlives its change": {"TestAnAmendedChange", mutant.Mutant{
			File: table, Old: "delete(t.consents, node)", New: "", Says: "never stop",
		}},
		"live notaries are excused": {"TestThePresentSeatsAreExcused", mutant.Mutant{
			File: table, Old: "consent.ByBoth ||", New: "consent.Version != 0 ||",
			Says: "with 1 notaries dead",
		}},
		"an unreachable node is nominated again": {"TestAnUnreachableNominee", mutant.Mutant{
			File: choose, Old: " || slices.Contains(c.unreachable, notary)", New: "",
			Says: "is still offered",
		}},
		"a silent notary stays until it is dead": {"TestANotaryThatNobodyHears", mutant.Mutant{
			File: choose, Old: "slices.Contains(c.unreachable, n.ID)",
			New: "(n.Health == Live && slices.Contains(c.unreachable, n.ID))", Says: "still among",
		}},
		"a drain does not wait": {"TestALeavingNotary", mutant.Mutant{
			File: table, Old: " && !isNeeded[n.ID]", New: "", Says: "it may go while",
		}},
		"there is no sixth seat": {"TestFourOfFive", mutant.Mutant{
			File: choose, Old: "len(best.Nodes()) == Spread", New: "false", Says: "keeps only 3",
		}},
		"labels are ignored": {"TestAMajorityOutlastsAnyZone", mutant.Mutant{
			File: choose, Old: `n.Zone != "" && n.Zone == other.Zone`, New: "false",
			Says: "has most of the seats",
		}},
		"another zone may have two seats": {"TestFourOfFive", mutant.Mutant{
			File: choose, Old: "f[otherTwiceFlaw+at] = 1", New: "_ = at", Says: "keeps only 3",
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.CaughtBy(t, "./internal/seats", c.test)
		})
	}
}
