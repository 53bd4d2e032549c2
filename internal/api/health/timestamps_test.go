package health

import (
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestTimestampsAreJudgedOnlyByEvidence(t *testing.T) {
	stop := func(o *Overview, members ...int) {
		for _, m := range o.Members {
			m.Status.Leader = ""
		}
		for _, i := range members {
			o.Members[i].Status = nil
			o.Members[i].stopped = true
		}
	}
	for name, c := range map[string]struct {
		inject func(*Overview)
		want   availability.Availability
	}{
		"an old majority is at its horizon, beside a silent member": {func(o *Overview) {
			o.Members[0].Status.Horizon = leadership.AtHorizon
			o.Members[4].Status = nil
		}, availability.Unknown},
		"a majority is stopped, and a silent member may have been recovered": {func(o *Overview) {
			stop(o, 0, 1, 2)
			o.Members[4].Status = nil
		}, availability.Unknown},
		"a member knows of one that was not asked": {func(o *Overview) {
			stop(o, 0, 1, 2)
			o.Members[4].Status.Members = []leadership.MemberStatus{{Name: "f"}}
		}, availability.Unknown},
		"a leader grants nothing": {func(*Overview) {}, availability.Unknown},
		"the holder of the lease serves through an election": {func(o *Overview) {
			stop(o, 0)
			o.gotTimestamp = true
		}, availability.Served},
		"a majority is stopped, and the others answer": {
			func(o *Overview) { stop(o, 0, 1, 2) }, availability.Unavailable},
	} {
		o := healthyOverview()
		o.gotTimestamp = false
		c.inject(o)
		o.findLeader()
		o.evaluate(today)
		verdict := Unknown
		if c.want == availability.Unavailable {
			verdict = Unavailable
		}
		if o.Timestamps != c.want || o.Verdict != verdict {
			t.Errorf("%s: timestamps are %s, and the verdict is %s", name, o.Timestamps, o.Verdict)
		}
	}
}

func TestStorageNodesAreNotBlamedForAMembersSlowDisk(t *testing.T) {
	for _, horizon := range []leadership.HorizonState{leadership.AtHorizon, leadership.InReserve} {
		for down, isNeeded := range []bool{false, false, true} {
			o := healthyOverview()
			o.Members[0].Status.Horizon = horizon
			o.gotTimestamp = horizon == leadership.InReserve
			o.Members[1].Status.Sick = true
			for i := range down {
				o.Members[2+i].Status = nil
				o.Members[2+i].stopped = true
			}
			o.findLeader()
			o.evaluate(today)
			first := o.Warnings[0]
			said := strings.Join([]string{o.Summary, first.Text, first.Remedy}, "; ")
			blamesNodes := regexp.MustCompile("(few|start the|for the) storage").MatchString(said)
			if strings.Contains(first.Text, "member b") != isNeeded || blamesNodes == isNeeded {
				t.Errorf("with %d of five members down, it says: %s", down, said)
			}
		}
	}
}

func TestARecoveredLeaderIsBelievedWhateverItsTerm(t *testing.T) {
	o := healthyOverview()
	recovered := o.Members[3].Status
	recovered.Members = o.Members[0].Status.Members
	recovered.Leader = "d"
	recovered.Generation = 2
	recovered.Term = 5
	o.findLeader()
	if o.Leader != "d" {
		t.Errorf("the old leader %s is believed", o.Leader)
	}
}

func TestMutantsOfTheVerdictOnTimestamps(t *testing.T) {
	const file = "internal/api/health/timestamps.go"
	for name, m := range map[string]mutant.Mutant{
		"a silent member": {
			File: file, Old: "return !m.stopped", New: "return false", Says: "at its horizon",
		},
		"the trial request": {
			File: file, Old: "case o.gotTimestamp:", New: "case o.expectsTimestamps():",
			Says: "grants nothing",
		},
		"a member's slow disk": {
			File: "internal/api/health/roll.go",
			Old:  "!m.Learner && hasSlowDisk(m, time.Time{})", New: "false",
			Says: "of five members",
		},
		"the generation": {
			File: "internal/api/health/overview.go",
			Old:  "leader.fence().Before(m.Status.fence())", New: "leader.Term < m.Status.Term",
			Says: "the old leader",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.CaughtBy(t, "./internal/api/health",
				"TestTimestampsAreJudged|TestARecoveredLeader|TestStorageNodesAreNotBlamed")
		})
	}
}
