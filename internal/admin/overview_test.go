package admin

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/planner"
)

var today = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// sound is five members, led by a, over data with nothing wrong.
func sound() *Overview {
	o := &Overview{Census: &Census{Stores: 6, Ranges: 10, Safety: Safety{SpareVoters: 1}, Ailing: map[planner.Cause][]atlas.NodeID{}}}
	var heard []leadership.MemberStatus
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		heard = append(heard, leadership.MemberStatus{Name: name, Up: true})
		status := leadership.Status{Name: name, Leader: "a", Cluster: 1, Term: 7, Standing: leadership.Current}
		o.Members = append(o.Members, Member{Name: name, Status: &Status{Status: status}})
	}
	o.Members[0].Status.Members = heard
	return o
}

func TestEveryWarningIsRaisedByItsFaultAlone(t *testing.T) {
	ailing := func(state planner.Cause) func(*Overview) {
		return func(o *Overview) { o.Census.Ailing[state] = []atlas.NodeID{3} }
	}
	faults := map[string]struct {
		strike  func(*Overview)
		verdict Verdict
		spare   int
	}{
		"no-leader":               {func(o *Overview) { o.Members[0].Status.Leader = "" }, Unavailable, 0}, // The others still name it.
		"ranges-without-majority": {func(o *Overview) { o.Census.NoMajority = 1 }, Impaired, 2},
		"member-down":             {func(o *Overview) { o.Members[1].Status = nil }, Degraded, 1},
		"member-cut-off":          {func(o *Overview) { o.Members[0].Status.Members[2].Up = false }, Degraded, 1},
		"member-waiting":          {func(o *Overview) { o.Members[1].Status.Standing = leadership.Lost }, Degraded, 1},
		"member-sick":             {func(o *Overview) { o.Members[1].Status.Sick = true }, Degraded, 1},
		"member-learning":         {func(o *Overview) { o.Members[4].Learner = true }, Degraded, 1},
		"no-census":               {func(o *Overview) { o.Census, o.censusErr = nil, errors.New("busy") }, Degraded, 2},
		"nodes-silent":            {ailing(planner.Silent), Degraded, 2},
		"nodes-lost":              {ailing(planner.Lost), Degraded, 2},
		"disks-full":              {ailing(planner.DiskFull), Degraded, 2},
		"nodes-slow":              {ailing(planner.Slow), Degraded, 2},
		"nodes-flapping":          {ailing(planner.Flapping), Degraded, 2},
		"nodes-in-maintenance":    {ailing(planner.InMaintenance), Degraded, 2},
		"ranges-short":            {func(o *Overview) { o.Census.Short = 1 }, Degraded, 2},
		"ranges-blocked":          {func(o *Overview) { o.Census.Progress.Blocked = 1 }, Degraded, 2},
		"ranges-unreported":       {func(o *Overview) { o.Census.Gaps = 1 }, Degraded, 2},
		"ranges-misplaced":        {func(o *Overview) { o.Census.Progress.Misplaced = 1 }, Degraded, 2},
		"writes-ahead":            {func(o *Overview) { o.Census.Ahead = []atlas.NodeID{1} }, Degraded, 2},
		"paused":                  {func(o *Overview) { o.Census.Paused = true }, Degraded, 2},
		"clock-skew":              {func(o *Overview) { o.Members[0].Status.Members[3].SkewMillis = -6000 }, Degraded, 2},
		"certificate-expiring":    {func(o *Overview) { o.Members[2].Status.CertificateExpires = today.AddDate(0, 0, 13) }, Degraded, 2},
	}
	for _, w := range warnings {
		o, fault := sound(), faults[w.code]
		if fault.strike == nil {
			t.Errorf("%s has no fault here", w.code)
			continue
		}
		fault.strike(o)
		o.findLeader()
		o.judge(today)
		if len(o.Warnings) != 1 || o.Warnings[0].Code != w.code || o.Verdict != fault.verdict || o.Survives.Members != fault.spare {
			t.Errorf("%s: %s, can lose %d members, warnings %v", w.code, o.Verdict, o.Survives.Members, o.Warnings)
		}
	}
}

func TestOfTwoWhoThinkTheyLeadTheLaterIsBelieved(t *testing.T) {
	o := sound()
	o.Members[3].Status.Leader, o.Members[3].Status.Term = "d", 8
	if o.findLeader(); o.Leader != "d" || o.Term != 8 {
		t.Errorf("%s leads in term %d", o.Leader, o.Term)
	}
}

func TestWhatARangeCanSurvive(t *testing.T) {
	nodes := presences{1: {up, 1}, 2: {up, 2}, 3: {up, 3}, 4: {up, 1}, 5: {up, 2}, 6: {planner.Silent, 3}}
	on := func(ids ...atlas.NodeID) (replicas []atlas.Replica) {
		for _, id := range ids {
			replicas = append(replicas, atlas.Replica{Node: id})
		}
		return replicas
	}
	for name, c := range map[string]struct {
		replicas []atlas.Replica
		want     Safety
	}{
		"three racks":           {on(1, 2, 3), Safety{SpareVoters: 1}},
		"two in one rack":       {on(1, 2, 4), Safety{SpareVoters: 1, RackBound: 1}},
		"five in three racks":   {on(1, 2, 3, 4, 5), Safety{SpareVoters: 2}},
		"a silent node":         {on(1, 2, 6), Safety{Short: 1, RackBound: 1}},
		"a learner is no voter": {slices.Concat(on(1, 6), []atlas.Replica{{Node: 2, Learner: true}}), Safety{NoMajority: 1}},
		"a dead replica":        {slices.Concat(on(1, 2), []atlas.Replica{{Node: 3, DownSeconds: 9}}), Safety{Short: 1, RackBound: 1}},
		"a replica far behind":  {slices.Concat(on(1, 2), []atlas.Replica{{Node: 3, Pending: true}}), Safety{Short: 1, RackBound: 1}},
	} {
		var got Safety
		if got.add(nodes.weigh(&atlas.Range{Replicas: c.replicas}), true); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
