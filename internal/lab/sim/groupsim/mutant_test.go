package groupsim

import (
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestEachMissingSafeguardIsCaught(t *testing.T) {
	const leadership = "internal/consensus/leadership/"
	const quorum = "internal/consensus/quorum/"
	noMandate := []mutant.Edit{{
		File: quorum + "serving.go",
		Old:  "now < s.MandateEnd",
		New:  "true",
	}}
	noQuorumCheck := []mutant.Edit{{
		File: quorum + "tally.go",
		Old:  "supporters >= majorityOf(voters)",
		New:  "supporters >= 0",
	}}
	for name, c := range map[string]struct {
		edits    []mutant.Edit
		by, says string
	}{
		"starting below the old ceiling": {
			[]mutant.Edit{{
				File: leadership + "leader.go",
				Old:  "oracle.New(max(before.Ceiling,",
				New:  "oracle.New(0*max(before.Ceiling,",
			}},
			"TestUpgradeStorms",
			"P1",
		},
		"founding below the old oracle": {
			[]mutant.Edit{{
				File: leadership + "origin.go",
				Old:  "if o.Timestamp != 0 {",
				New:  "if false {",
			}, {
				File: leadership + "origin.go",
				Old:  ".WithLead(o.LeadMillis)",
				New:  "",
			}},
			"TestAClusterBeginsAboveItsFloorAndKeepsTime",
			"P1|from where they should be",
		},
		"founding without a ceiling": {
			[]mutant.Edit{{
				File: leadership + "origin.go",
				Old:  "s.Ceiling = timestamp.At(o.Timestamp.Millis() + 1)",
				New:  "",
			}},
			"TestEveryLogHasACeilingAboveTheFloor",
			"ceiling is below the floor",
		},
		"deleting by the default rule after moving in": {
			[]mutant.Edit{{
				File: leadership + "origin.go",
				Old:  "if o != (Origin{}) {",
				New:  "if false {",
			}},
			"TestOnlyAClusterThatTakesOverADatabaseBeginsWithDeletionsHeld",
			"deletions are held: false",
		},
		"forgetting the lead of the old oracle": {
			[]mutant.Edit{{
				File: leadership + "lead.go",
				Old:  "shifted, l.AddedTo(millis))",
				New:  "shifted, millis)",
			}},
			"TestTimestampsThatAreAheadOfTheClocksDoNotRepeat/old_disks",
			"P1",
		},
		"recovering without the lead of the old oracle": {
			[]mutant.Edit{{
				File: "internal/recovery/plan.go",
				Old:  "clockMillis, state.FirstLead())",
				New:  "clockMillis, leadership.Lead{})",
			}, {
				File: "internal/recovery/plan.go",
				Old:  "max(clockMillis, withLeads(state, wallMillis))",
				New:  "max(clockMillis, wallMillis)",
			}},
			"TestTimestampsThatAreAheadOfTheClocksDoNotRepeat/recover",
			"P1|give a later time",
		},
		"recovering with only the lead that was left": {
			[]mutant.Edit{{
				File: leadership + "origin.go",
				Old:  "Lead{o.LeadMillis, o.Timestamp.Millis() + monthMillis}",
				New:  "Lead{s.Lead().millis, o.Timestamp.Millis() + monthMillis}",
			}},
			"TestALaterBackupIsRestoredAboveAnEarlierOnesLead",
			"P1",
		},
		"holding the lease above the durable ceiling": {
			[]mutant.Edit{{
				File: leadership + "horizon.go",
				Old:  "	return w.state.Ceiling\n",
				New:  "return w.state.Ceiling + timestamp.At(10_000)\n",
			}},
			"TestSlowOrHungFollowerDisks",
			"above the committed ceiling",
		},
		"serving above the durable ceiling": {
			[]mutant.Edit{{
				File: leadership + "leader.go",
				Old:  "		n.proposeCeiling(ceiling)\n",
				New:  "n.proposeCeiling(ceiling); n.leading.oracle.Raise(ceiling)\n",
			}},
			"TestSlowOrHungFollowerDisks",
			"above the committed ceiling",
		},
		"skipping the mandate": {noMandate, "TestALeaderWhoseDiskHangsLosesItsMandate",
			"a frontend answers"},
		"skipping the quorum check":             {noQuorumCheck, "TestALeaderThatWakes", "P1"},
		"skipping the quorum check, in a storm": {noQuorumCheck, "TestStorms", `P\d`},
		"prefetching in a frontend": {
			[]mutant.Edit{
				{
					File: "client/batch/queue.go",
					Old:  "	next.to = q.unsent\n",
					New:  "next.to = q.unsent; next.Count += 100\n",
				},
				{
					File: "client/batch/queue.go",
					Old:  "q.head); position < sent.to;",
					New:  "q.head); position < q.tail && next+3 <= last;",
				},
			},
			"TestStorms", "P1",
		},
		"voting with an old disk": {
			[]mutant.Edit{{
				File: leadership + "rejoin.go",
				Old:  "case !hasMarker:\n\t\treturn Unverified",
				New:  "case !hasMarker && l.Voter != 0:\n\t\treturn Verified",
			}},
			"TestStorms",
			`P\d`,
		},
		"ignoring the rollback marker": {
			[]mutant.Edit{{
				File: leadership + "rejoin.go",
				Old:  "case marker != l.Stamp && marker != l.PreviousStamp:",
				New:  "case false:",
			}},
			"TestAnOldDiskDoesNotElect",
			"a frontend answers",
		},
		"giving a name to two machines, and checking quorums by name": {
			[]mutant.Edit{
				{
					File: leadership + "membership.go",
					Old:  "used && old != addr",
					New:  "used && false",
				},
				{
					File: leadership + "peerlist.go",
					Old:  "known && addr != m.Addr",
					New:  "known && addr == \"\"",
				},
				{
					File: leadership + "quorumcheck.go",
					Old:  "From:    n.hardState.Voter,",
					New:  "From: n.id,",
				},
				{
					File: leadership + "quorumcheck.go",
					Old:  "voters[0] = n.hardState.Voter",
					New:  "voters[0] = n.id",
				},
				{
					File: leadership + "quorumcheck.go",
					Old:  "Len()] = m.Voter",
					New:  "Len()] = m.ID()",
				},
				{
					File: leadership + "holder.go",
					Old:  "From = n.hardState.Voter",
					New:  "From = n.id",
				},
				// A running clock would make up for all that.
				{
					File: quorum + "serving.go",
					Old:  "now >= s.SupportEnd",
					New:  "false",
				},
				{
					File: quorum + "putback.go",
					Old:  "timestamp.AreFarApart(",
					New:  "false && timestamp.AreFarApart(",
				},
			},
			"TestARemovedMemberCannotAnswerPolls", "P1",
		},
		"counting a restored disk as evidence": {
			[]mutant.Edit{{
				File: leadership + "regroup.go",
				Old:  " && e.last.Generation == other.last.Generation",
				New:  "",
			}},
			"TestARestoredDiskIsNoEvidence",
			"a frontend answers",
		},
		"leading on under a shared fence": {
			[]mutant.Edit{{
				File: leadership + "peer.go",
				Old:  "bothInClusters && n.sharesFence(m):",
				New:  "false:",
			}},
			"TestTwoLeadersUnderOneFence",
			"did not stop for the shared fence",
		},
		"admitting with any state": {
			[]mutant.Edit{{
				File: leadership + "rejoin.go",
				Old:  "listed && m.Voter == voter && !m.Returning",
				New:  "listed && m.Name != \"\"",
			}},
			"TestADeposedLeaderAdmitsNobody",
			"caught up to the past",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mutant.Caught(t, "./internal/lab/sim/groupsim", c.by, c.says, c.edits...)
		})
	}
}
