package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/store/engine"
	"github.com/ledgerline/meridian/internal/store/rangedesc"
)

// An ordinary run has small values, and applies an entry in no time. So it never defers an entry or
// commits a batch early, and since every node comes back, it cannot tell whether a range needed
// them all. A strained run shrinks those bounds, makes entries costly, and may end with a node
// that stays dead. The shipped code has no hooks for that: strainEdits compiles them in.

// simStrained reaches those paths. It is off because it needs strainEdits, so only
// TestSimulatorUnderStrain turns it on. Its gain was not measured. See
// journal/bugs/early-commit.md.
var simStrained = flag.Bool("sim.strained", false, "for TestSimulatorUnderStrain alone")

const ciStrainedSeeds = 120

// The verdicts of the checks that need a hook.
const (
	unsafeCommit = "P4: a batch was committed at a point from which no replica may start"
	lostPiece    = "P4: a replica was deleted with the data of a range that counts on it"
)

// strain is what the edited code consults.
var strain struct {
	batchBytes, tableBytes, deferredBytes int
	logEntries, appendBytes               uint64

	beforeIterationEnds, beforeCommit func(*node)
	beforeDrop                        func(*node, *replica)
	// afterApply returns a time that the entry is said to have taken.
	afterApply func(*node, *replica, *raftpb.Entry) time.Duration
}

func strainEdits() []mutant.Edit {
	var edits []mutant.Edit
	for _, e := range []struct{ file, old, replacement string }{
		{"group.go", "> maxBatchBytes", "> strain.batchBytes"},
		{"group.go", "r.Base > maxLogEntries", "r.Base > strain.logEntries"},
		{"group.go", " maxAppendBytes,", " strain.appendBytes,"},
		{"engine/staging.go", "s.Batch.Len() < ChunkBytes",
			"s.Batch.Len() < *TableBytes || s.Batch.Empty()"},
		{"engine/staging.go", "const ChunkBytes", "var TableBytes *int; const ChunkBytes"},
		{"node.go", "type tick ",
			"func init() { engine.TableBytes = &strain.tableBytes }; type tick "},
		{"deferral.go", "> maxDeferredBytes", "> strain.deferredBytes"},
		{"deferral.go", "took = time.Since(began)",
			"began = began.Add(-strain.afterApply(n, r, entry)); took = time.Since(began)"},
		{"node.go", "func (n *node) endIteration() error {",
			"func (n *node) endIteration() error { strain.beforeIterationEnds(n)"},
		{"node.go", "func (n *node) commit() error {",
			"func (n *node) commit() error { strain.beforeCommit(n)"},
		{"replica.go", "func (n *node) dropReplica(r *replica) {",
			"func (n *node) dropReplica(r *replica) { strain.beforeDrop(n, r)"},
	} {
		file := "internal/store/" + e.file
		edits = append(edits, mutant.Edit{File: file, Old: e.old, New: e.replacement})
	}
	return edits
}

// strainedStates must each be reached by some strained run.
var strainedStates = []string{
	"entries are deferred",
	"a batch is committed early",
	"a node stops as a range changes",
	"a node stays dead",
}

// strainer is the part of the world that only a strained run has.
type strainer struct {
	w *world
	// everyEntryIsCostly makes each entry take a whole slice. Otherwise slowBy is how long a node
	// may take over one.
	everyEntryIsCostly bool
	slowBy             map[uint64]time.Duration
	// A node is stopped at one in so many changes, and one in so many messages is lost. 0 is never.
	stopOdds, lossOdds int
	// reshapes makes the planner split and merge far more often.
	reshapes bool
	// endsWithADeath says that every range must get by without the node at dead.
	endsWithADeath bool
	dead           *site
	// diesFirst has that node die before a move can make it attest the disks of the spare nodes.
	diesFirst bool
	// onChange, if not nil, is told of each change that a replica has applied.
	onChange func(*site, *replica, *rangedesc.Change)
	// committed has the changes that have been applied anywhere, by range ID, index and term.
	committed map[[3]uint64]bool
}

func newStrainer(w *world) *strainer {
	s := &strainer{
		w:                  w,
		everyEntryIsCostly: oneIn(3),
		slowBy:             map[uint64]time.Duration{},
		stopOdds:           oneOf(0, 10, 30, 100),
		lossOdds:           oneOf(0, 0, 0, 200, 30, 10),
		reshapes:           oneIn(2),
		endsWithADeath:     oneIn(2),
		committed:          map[[3]uint64]bool{},
	}
	strain.batchBytes = oneOf(maxBatchBytes, 600, 200)
	strain.tableBytes = oneOf(engine.ChunkBytes, 1)
	strain.deferredBytes = oneOf(maxDeferredBytes, maxDeferredBytes, 1500)
	strain.logEntries = oneOf[uint64](maxLogEntries, 30, 6)
	strain.appendBytes = oneOf[uint64](maxAppendBytes, maxAppendBytes, 100)
	strain.beforeIterationEnds = s.beforeIterationEnds
	strain.beforeCommit = s.auditCommit
	strain.beforeDrop = s.auditDrop
	strain.afterApply = s.afterApply
	w.note("the strain: a batch has %d bytes, and a log %d entries; a death at the end: %t",
		strain.batchBytes, strain.logEntries, s.endsWithADeath)
	return s
}

// storm is the faults of a strained run.
func (s *strainer) storm() {
	w := s.w
	if oneIn(2) {
		go w.repeat(3*time.Second, func() {
			s.slowBy[oneOf(w.sites...).nodeID] = oneOf(0, 0, applySlice/2, 6*applySlice)
		})
	}
	go w.repeat(oneOf(300*time.Millisecond, time.Minute), w.trimLogs)
	if oneIn(2) {
		go w.deal(func(*world) { s.longOutage() })
	}
	if !s.endsWithADeath {
		w.storm(stormTime)
		return
	}
	// A damaged disk or an unverified start may rightly wait for the dead node, so there is none.
	outages := []simFault{
		(*world).restartSome, (*world).pauseOne, (*world).partition, (*world).cutOneWay,
		(*world).cutOffCoordinator, (*world).resetConnections, (*world).changeCoordinator,
		(*world).isolateLeader,
	}
	gap := oneOf(2*time.Second, 5*time.Second, 15*time.Second)
	go w.repeat(gap, func() { go w.deal(oneOf(outages...)) })
	lasts := rand.N(stormTime)
	if s.diesFirst {
		lasts = 0
	}
	time.Sleep(lasts)
	s.killForGood()
	if s.diesFirst || oneIn(2) {
		time.Sleep(stormTime - lasts) // The planner goes on moving replicas.
	}
	w.calm()
}

// losePowerOnce gives every disk an unverified start, which is over before the storm begins. Nodes
// that share no range by then have not attested each other.
func (s *strainer) losePowerOnce() {
	w := s.w
	w.restartAll()
	isOver := func() bool { return w.faultsUnderWay == 0 && w.isWhole() && w.replicasAgree() }
	time.Sleep(time.Second)
	if !within(2*time.Minute, isOver) {
		w.judge.fail(stuck, "a new cluster did not come back from a power cut")
	}
	s.diesFirst = oneIn(2)
}

func (s *strainer) siteOf(n *node) *site {
	if i := slices.IndexFunc(s.w.sites, func(at *site) bool { return at.node() == n }); i >= 0 {
		return s.w.sites[i]
	}
	return nil
}

func (s *strainer) losesMessage() bool { return s.w.stormy && s.lossOdds > 0 && oneIn(s.lossOdds) }

func (s *strainer) beforeIterationEnds(n *node) {
	if len(n.deferrals.queue) > 0 {
		s.w.reach("entries are deferred")
		time.Sleep(rand.N(10 * time.Millisecond))
		n.Machine.Now() // A process that has been killed meanwhile goes no further.
	}
}

func (s *strainer) afterApply(n *node, r *replica, entry *raftpb.Entry) time.Duration {
	if p, _ := proposalIn(entry); p.Change != nil {
		s.committed[[3]uint64{r.id(), entry.GetIndex(), entry.GetTerm()}] = true
		s.noteChange(s.siteOf(n), r, p.Change)
	}
	switch {
	case !s.w.stormy:
		return 0
	case s.everyEntryIsCostly:
		return applySlice
	case s.slowBy[n.id] > 0:
		time.Sleep(rand.N(s.slowBy[n.id]))
		n.Machine.Now()
	}
	return 0
}

// noteChange may stop a node just as a range changes, when some of its replicas have the entry and
// have not applied it.
func (s *strainer) noteChange(at *site, r *replica, change *rangedesc.Change) {
	w := s.w
	if at == nil || !w.stormy {
		return
	}
	if s.onChange != nil {
		s.onChange(at, r, change)
	}
	if s.stopOdds == 0 || !oneIn(s.stopOdds) {
		return
	}
	for _, victim := range claim(1, oneOf(at, oneOf(w.sites...))) {
		go w.deal(func(*world) {
			time.Sleep(rand.N(2 * (w.diskDelay + w.networkDelay)))
			if victim.node() != nil {
				w.reach("a node stops as a range changes")
				w.stop(victim)
			}
			aWhile()
			w.release(victim)
		})
	}
}

// longOutage keeps a node down for much of the storm. It may begin as another node applies a split
// or a merge.
func (s *strainer) longOutage() {
	w := s.w
	time.Sleep(rand.N(stormTime / 2))
	for _, victim := range claim(1, w.sites...) {
		kind := oneOf(rangedesc.Split, rangedesc.Absorb)
		isTime := oneIn(3)
		s.onChange = func(at *site, _ *replica, change *rangedesc.Change) {
			isTime = isTime || (change.Kind == kind && at != victim)
		}
		for end := time.Now().Add(5 * time.Second); !isTime && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
		w.note("%s is killed for long", victim)
		if !victim.process.ended {
			w.kill(victim)
		}
		within(stormTime/2, func() bool { return !w.stormy })
		w.release(victim)
	}
}

// killForGood may pick a leader whose last change only some of the others have heard of.
func (s *strainer) killForGood() {
	w := s.w
	mend := func() {}
	if !s.diesFirst && oneIn(2) {
		s.onChange = func(at *site, r *replica, _ *rangedesc.Change) {
			if s.dead == nil && r.leads() && oneIn(2) && len(claim(1, at)) == 1 {
				s.dead = at
				deaf := slices.DeleteFunc(slices.Clone(w.sites), func(*site) bool {
					return oneIn(3)
				})
				mend = w.part([]*site{at}, deaf)
			}
		}
		within(10*time.Second, func() bool { return s.dead != nil })
		time.Sleep(rand.N(500 * time.Millisecond))
	}
	for ; s.dead == nil; time.Sleep(10 * time.Millisecond) {
		for _, victim := range claim(1, w.sites...) {
			s.dead = victim
		}
	}
	w.note("%s is killed, and stays dead", s.dead)
	w.reach("a node stays dead")
	if !s.dead.process.ended {
		w.kill(s.dead)
	}
	mend()
}

// auditCommit checks a batch that is about to be committed, since a crash may come right after.
func (s *strainer) auditCommit(n *node) {
	if n.disk.Batch.Len() > strain.batchBytes && len(n.groups.ready) > 0 {
		s.w.reach("a batch is committed early")
	}
	for r := range n.groups.awake {
		var stored progress
		n.disk.GetNumbers(engine.Key(engine.KeyProgress, r.id()), stored.numbers()...)
		if stored != r.progress {
			s.w.judge.fail(unsafeCommit, "node %d stores %+v for range %d, which is at %+v",
				n.id, stored, r.id(), r.progress)
		}
		if overdueChange(r.group.entriesAfter(r.Applied)) != 0 {
			s.w.judge.fail(unsafeCommit, "node %d is two changes of members behind in range %d",
				n.id, r.id())
		}
	}
}

// auditDrop checks a replica that is about to be deleted or replaced.
func (s *strainer) auditDrop(n *node, r *replica) {
	for _, split := range n.pendingSplits(r) {
		if !s.committed[[3]uint64{r.id(), split.index, split.term}] {
			continue
		}
		for _, piece := range split.pieces {
			routed := s.w.ranges[piece.Region.Id]
			if routed.Peer(piece.PeerOn(n.id).Id) != nil {
				s.w.judge.fail(lostPiece, "node %d drops range %d before it has split off %s",
					n.id, r.id(), describeShape(piece))
			}
		}
	}
}

func TestSimulatorUnderStrain(t *testing.T) {
	seeds := *simSeeds
	if seeds == ciSeeds {
		seeds = ciStrainedSeeds
	}
	b := seeded.Build(t, "./internal/store", strainEdits()...)
	seedsReaching := simulate(t, b, seeds, "-sim.strained")
	for _, state := range strainedStates {
		t.Logf("%6d seeds: %s", seedsReaching[state], state)
		if seedsReaching != nil && seeds >= ciStrainedSeeds && seedsReaching[state] == 0 {
			t.Errorf("no seed reached this state: %s", state)
		}
	}
}

// Each of these is a rule as release 0.1.0 had it. As in TestSimulatorCatchesMutants, they share
// one binary, and no seed is relied on.
func TestStrainedSimulatorCatchesMutants(t *testing.T) {
	const maxSeeds = 2000
	mutations := []struct{ name, verdict, file, old string }{
		{"early-commit", unsafeCommit, "group.go", "lastMembershipChange(m.Entries) != 0"},
		{"skipped-split", lostPiece, "pendingsplit.go", "committed != 0"},
		{"move-beside-dead", stuck, "step.go", "!o.Majority("},
	}
	edits := append(strainEdits(), mutant.Edit{
		File: "internal/store/pendingsplit.go", Old: "if len(splits) == 0",
		New: `if *simMutant == "skipped-split" || len(splits) == 0`,
	})
	for _, m := range mutations {
		unlessChosen := fmt.Sprintf("*simMutant != %q && %s", m.name, m.old)
		edits = append(edits,
			mutant.Edit{File: "internal/store/" + m.file, Old: m.old, New: unlessChosen})
	}
	b := seeded.Build(t, "./internal/store", edits...)
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			flags := []string{"-sim.strained", "-sim.voters=3", "-sim.mutant=" + m.name}
			if m.file == "step.go" {
				flags = append(flags, "-sim.level=1") // Only there does a replica wait for a peer.
			}
			expectVerdict(t, b, maxSeeds, flags, m.verdict)
		})
	}
}
