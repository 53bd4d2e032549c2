package store

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// The usual storm keeps most ranges awake, and has the oldest format level in two runs of five. In
// these runs writes and commands are rare, so that ranges rest and elect in lists. An election is
// over within a few round trips, so its steps bring on writes and faults of their own.

var simResting = flag.Bool("sim.resting", false, "for TestSimulatorWithRestingRanges alone")

const (
	wonInAList   = "an election is won in a list"
	votedInAList = "a vote is cast in a list"
)

// restingStates are those that only these runs must reach.
var restingStates = []string{
	"a successor canvasses in a list", "a range is handed over in a list",
	"a list brings a term that was missed", "a fault meets an election in a list",
}

// stormAtRest adds the loss of a resting range's leader to the usual faults, and begins with it.
func (w *world) stormAtRest() {
	time.Sleep(2 * time.Duration(idleTicks) * tickInterval)
	go w.repeat(stormTime, func() { w.deal((*world).loseRestingLeader) })
	aWhile()
	w.storm(stormTime)
}

func (w *world) loseRestingLeader() {
	leaders := slices.DeleteFunc(w.activeSites(), func(s *site) bool {
		restsAndLeads := func(r *replica) bool { return r.leads() && r.group == nil }
		n := s.node()
		return n == nil || !slices.ContainsFunc(n.overlapping(nil, nil), restsAndLeads)
	})
	for _, s := range claim(1, leaders...) {
		mend := func() {}
		switch rand.IntN(3) {
		case 0:
			w.stop(s)
		case 1:
			mend = w.part([]*site{s}, except(w.sites, s))
		default:
			w.note("%s is paused", s)
			s.process.Pause()
			mend = s.process.Resume
		}
		time.Sleep(3*time.Second + rand.N(4*time.Second))
		mend()
		w.release(s)
	}
}

// restingWhim is mostly nothing, or a transfer.
func (w *world) restingWhim(routes []route) []*command {
	switch r := oneOf(routes...); rand.IntN(8) {
	case 0:
		return []*command{w.whim(routes)}
	case 1, 2, 3:
		return []*command{w.stamp(r, transfer(r, oneOf(r.Region.Peers...).StoreId))}
	}
	return nil
}

// meetElection is told of each state that a node logs.
func (w *world) meetElection(state string) {
	if !*simResting || !w.stormy || (state != wonInAList && state != votedInAList) || !oneIn(3) {
		return
	}
	w.reach("a fault meets an election in a list")
	go w.deal(func(*world) {
		time.Sleep(rand.N(2 * (w.networkDelay + w.diskDelay)))
		go w.judge.swap(oneOf(w.judge.registers...))
		oneOf((*world).restartSome, (*world).partition, (*world).resetConnections,
			(*world).isolateLeader, func(*world) { w.judge.burst() })(w)
	})
}

//suite:long
func TestSimulatorWithRestingRanges(t *testing.T) {
	seeds := *simSeeds
	if seeds == ciSeeds {
		seeds = ciStrainedSeeds
	}
	reached := simulate(t, seeded.Build(t, "./internal/store"), seeds, "-sim.resting")
	if reached == nil {
		return
	}
	for _, state := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%6d seeds: %s", reached[state], state)
	}
	if won := uint64(reached[wonInAList]); won <= seeds/2 {
		t.Errorf("only %d seeds of %d won an election in a list", won, seeds)
	}
	for _, state := range restingStates {
		if reached[state] == 0 {
			t.Errorf("no seed reached this state: %s", state)
		}
	}
}

func TestSimulatorCatchesMutantsOfElectionsInLists(t *testing.T) {
	const maxSeeds = 2000
	mutations := []simMutation{
		mutation("logs need not be alike", "none", lostWrite, "elector.go",
			"		view := e.view(r)\n		outcome",
			"if MUTATED { l.Last = r.Last }\nview := e.view(r)\noutcome"),
		mutation("a vote is not stored", "none", twoLeaders, "elector.go",
			"	r.saveProgress(n.disk)", "if !MUTATED { r.saveProgress(n.disk) }"),
	}
	var edits []mutant.Edit
	for _, m := range mutations {
		edit := m.edits[0]
		edit.File = "internal/store/" + edit.File
		edit.New = strings.ReplaceAll(edit.New, "MUTATED", `(*simMutant == "`+m.name+`")`)
		edits = append(edits, edit)
	}
	b := seeded.Build(t, "./internal/store", edits...)
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			flags := []string{"-sim.resting", "-sim.mutant=" + m.name, "-sim.damages=" + m.damages}
			if m.verdict == lostWrite {
				flags = append(flags, "-sim.clients-only")
			}
			expectVerdict(t, b, maxSeeds, flags, m.verdict)
		})
	}
}
