package groupsim

import (
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachMissingSafeguardIsCaught(t *testing.T) {
	const leadership = "internal/leadership/"
	noLease := []mutant.Edit{{File: leadership + "witness.go", Old: "now < s.leaseEnd", New: "true"}}
	noWitnesses := []mutant.Edit{{File: leadership + "witness.go", Old: "witnesses >= majorityOf(voters)", New: "witnesses >= 0"}}
	for name, c := range map[string]struct {
		edits    []mutant.Edit
		by, says string
	}{
		"starting below the old ceiling": {
			[]mutant.Edit{{File: leadership + "reign.go", Old: "oracle.New(before.Ceiling,", New: "oracle.New(0*before.Ceiling,"}},
			"TestStorms", "P1",
		},
		"serving above the durable ceiling": {
			[]mutant.Edit{{File: leadership + "reign.go", Old: "		n.proposeCeiling(ceiling)\n", New: "n.proposeCeiling(ceiling); n.reign.oracle.Raise(ceiling)\n"}},
			"TestSlowOrHungFollowerDisks", "above the committed ceiling",
		},
		"skipping the lease":                 {noLease, "TestALoneLeaseEnds", "P1"},
		"skipping the lease, in a storm":     {noLease, "TestStorms", "P"},
		"skipping the witnesses":             {noWitnesses, "TestALeaderThatWakes", "P1"},
		"skipping the witnesses, in a storm": {noWitnesses, "TestStorms", "P"},
		"not waiting out a lone lease": {
			[]mutant.Edit{{File: leadership + "reign.go", Old: "n.state.LeaseOnly &&", New: "false &&"}},
			"TestStorms", "P",
		},
		"prefetching in a door": {
			[]mutant.Edit{
				{File: "internal/batch/queue.go", Old: "	next.to = q.asked\n", New: "next.to = q.asked; next.Count += 100\n"},
				{File: "internal/batch/queue.go", Old: "position < asked.to;", New: "position < q.tail && next+3 <= last;"},
			},
			"TestStorms", "P1",
		},
		"voting with an old disk": {
			[]mutant.Edit{{File: leadership + "rejoin.go", Old: "case !marked || !l.founded():", New: "case !l.founded():"}},
			"TestStorms", "P",
		},
		"ignoring the mark": {
			[]mutant.Edit{{File: leadership + "rejoin.go", Old: "case marked && mark != l.Stamp", New: "case false && mark != l.Stamp"}},
			"TestAnOldDiskDoesNotElect", "a door answers",
		},
		"giving a name to two machines": {
			[]mutant.Edit{{File: leadership + "membership.go", Old: "used && old != addr", New: "used && false"}},
			"TestARemovedMemberCannotWitness", "P1",
		},
		"counting a restored disk as evidence": {
			[]mutant.Edit{{File: leadership + "rejoin.go", Old: " || l.Base.Generation != best.Generation", New: ""}},
			"TestARestoredDiskIsNoEvidence", "a door answers",
		},
		"admitting without a barrier": {
			[]mutant.Edit{{File: leadership + "rejoin.go", Old: "n.state.Index < b.index", New: "false"}},
			"TestADeposedLeaderAdmitsNobody", "caught up to the past",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if output := mutant.Caught(t, "./internal/lab/groupsim", c.by, c.edits...); !strings.Contains(output, c.says) {
				t.Errorf("it fails, but not with %q:\n%s", c.says, output)
			}
		})
	}
}
