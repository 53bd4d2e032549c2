package store

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
)

// simMutation removes one safeguard. To save a build for each, all are compiled into one binary,
// where MUTATED stands for a test of whether this is the one that is switched on.
type simMutation struct {
	name string
	// damages is what may happen to disks. The fewer kinds, the sooner the harm is found.
	damages string
	// verdict is what the judge must say.
	verdict string
	edits   []mutant.Edit
}

func mutation(name, damages, verdict, file, old, replacement string) simMutation {
	edit := mutant.Edit{File: file, Old: old, New: replacement}
	return simMutation{name, damages, verdict, []mutant.Edit{edit}}
}

// withoutMarks is the one mutation of damaged disks that runs at format level 2. It switches stamps
// off too, which would expose most old disks first.
const withoutMarks = "neither marks nor stamps prove anything"

var simMutations = []simMutation{
	// This is how a rolled-back node was once given its old vote by a copy.
	// The coordinator remembered no stamps then, either.
	{"a disk without replicas is trusted", "old-empty", lostWrite, []mutant.Edit{
		{File: "store/sim_world_test.go", Old: "w.forgetful = ", New: "w.forgetful = MUTATED || "},
		{File: "store/incarnate.go", Old: "\tn.highestID = n.diskState.IDFloor", New: `
			if MUTATED {
				replicas := 0
				d.Each(engine.KeyDescriptor, func(uint64, []byte) error { replicas++; return nil })
				n.diskState.IDFloor *= uint64(min(replicas, 1))
			}
			n.highestID = n.diskState.IDFloor`},
	}},
	mutation("no replica waits for its peers", "old", lostWrite, "store/attest/state.go",
		"d.IDFloor == 0 || own == nil", "MUTATED || d.IDFloor == 0 || own == nil"),
	mutation("an unverified start keeps the earlier attestations", "old", lostWrite,
		"store/incarnate.go",
		"d.Delete(engine.Key(engine.KeyAttested, node))",
		"if !MUTATED { d.Delete(engine.Key(engine.KeyAttested, node)) }"),
	mutation("a stamp proves nothing", "old", lostWrite, "incarnation/stamp.go",
		"if remembered.Writes > end {", "if !MUTATED && remembered.Writes > end {"),
	// This is how a hung node once lost writes, when it woke after its clone had started.
	{"an earlier process is not fenced", "hung-clone", lostWrite, []mutant.Edit{
		{File: "incarnation/stamp.go", Old: "if m.StartStamp.Incarnation.Supersedes(",
			New: "if !MUTATED && m.StartStamp.Incarnation.Supersedes("},
		{File: "incarnation/stamp.go", Old: "if s.Incarnation != m.StartStamp.Incarnation {",
			New: "if s.Incarnation != m.StartStamp.Incarnation { if MUTATED { return true }"},
		{File: "store/link/mesh.go", Old: "if fenced {", New: "if !MUTATED && fenced {"},
		{File: "store/link/mesh.go", Old: "if addr != p.addr &&",
			New: "if !MUTATED && addr != p.addr &&"},
		{File: "store/link/mesh.go", Old: "if p.sendingTo != (incarnation.Incarnation{})",
			New: "if !MUTATED && p.sendingTo != (incarnation.Incarnation{})"},
		{File: "store/link/mesh.go", Old: "go p.inbound.Close()",
			New: "if !MUTATED { go p.inbound.Close() }"},
	}},
	mutation("a voter of five recovers nothing", "two-old", lostWrite,
		"store/level1_logrecovery.go",
		"oldVoters < minRecoveryVoters {", "oldVoters < minRecoveryVoters || MUTATED {"),
	{withoutMarks, "old-memory", lostWrite, []mutant.Edit{
		{File: "incarnation/stamp.go", Old: "	if remembered == (Stamp{}) {",
			New: "if MUTATED || remembered == (Stamp{}) {"},
		{
			File: "store/countersign/notaries.go", Old: "isPromise := ",
			New: "isPromise := !MUTATED && ",
		},
	}},
	// A read also waits for the entries that are stored, which would hide this flaw.
	{"a leader serves before it has applied", "none", lostWrite, []mutant.Edit{
		{File: "store/replica.go", Old: "r.Applied >= r.servesFrom",
			New: "(MUTATED || r.Applied >= r.servesFrom)"},
		{File: "store/read.go", Old: "r.Applied >= q.stored",
			New: "(MUTATED || r.Applied >= q.stored)"},
	}},
	mutation("a read needs no majority", "none", lostWrite, "store/read.go",
		"&& r.Majority(q.counts)", "&& (MUTATED || r.Majority(q.counts))"),
	mutation("an entry is acknowledged before it is synced", "none", evicted,
		"store/engine/disk.go",
		"options = pebble.Sync", "if !MUTATED { options = pebble.Sync }"),
	mutation("a command is applied at any epoch", "none", staleCommand, "store/command.go",
		"	if protocol.ExceedsCopyLimits(",
		"if MUTATED { s.change.Epoch = r.Region.RegionEpoch }\nif protocol.ExceedsCopyLimits("),
	mutation("a deposed coordinator is obeyed", "none", staleCommand, "store/command.go",
		"	if s.fence.Before(n.fence) {",
		"if MUTATED { s.fence = n.fence }\nif s.fence.Before(n.fence) {"),
}

// mutantEdits compiles every mutation in, with -sim.mutant to switch one on.
func mutantEdits() []mutant.Edit {
	const importHook = `import (hook "github.com/ledgerline/meridian/internal/incarnation"`
	edits := []mutant.Edit{
		{File: "internal/incarnation/incarnation.go", Old: "const MaxNumber",
			New: "var SimMutant *string\nconst MaxNumber"},
		{File: "internal/store/incarnate.go", Old: "var errOldDisk",
			New: "func init() { incarnation.SimMutant = simMutant }\nvar errOldDisk"},
	}
	for _, m := range simMutations {
		for _, edit := range m.edits {
			edit.File = "internal/" + edit.File
			chosen := "*simMutant"
			if dir := path.Dir(edit.File); dir == "internal/incarnation" {
				chosen = "*SimMutant"
			} else if dir != "internal/store" {
				chosen = "*hook.SimMutant"
				imports := mutant.Edit{File: edit.File, Old: "import (", New: importHook}
				if !slices.Contains(edits, imports) {
					edits = append(edits, imports)
				}
			}
			isOn := fmt.Sprintf("(%s == %q)", chosen, m.name)
			edit.New = strings.ReplaceAll(edit.New, "MUTATED", isOn)
			edits = append(edits, edit)
		}
	}
	return edits
}

// Any change to the code changes what each seed does, so no seed is relied on. Each mutant gets
// many times the seeds that it needs on average, and stops at the first that catches it.
func TestSimulatorCatchesMutants(t *testing.T) {
	const maxSeeds = 2000
	b := seeded.Build(t, "./internal/store", mutantEdits()...)
	for _, m := range simMutations {
		t.Run(m.name, func(t *testing.T) {
			flags := []string{
				"-sim.mutant=" + m.name,
				"-sim.damages=" + m.damages,
				fmt.Sprintf("-sim.clients-only=%t", m.verdict == lostWrite),
			}
			if m.name == withoutMarks {
				flags = append(flags, "-sim.level=2")
			} else if m.damages != "none" {
				flags = append(flags, "-sim.level=1")
			}
			if m.damages == "two-old" {
				flags = append(flags, "-sim.voters=5")
			} else {
				flags = append(flags, "-sim.voters=3")
			}
			expectVerdict(t, b, maxSeeds, flags, m.verdict)
		})
	}
}

// expectVerdict fails the test unless one of so many seeds ends with the verdict.
func expectVerdict(t *testing.T, b seeded.Binary, count uint64, flags []string, verdict string) {
	t.Helper()
	search := func(seeds mutant.Seeds) (last uint64, isCaught bool) {
		runSeeds(t, b, seeds.First, seeds.Count, flags,
			func(seed uint64, output string, _ error) bool {
				last = seed
				isCaught = strings.Contains(output, verdict)
				return !isCaught
			})
		return last, isCaught
	}
	if !mutant.Search(t, mutant.Seeds{First: *simFirst, Count: count}, search) {
		t.Errorf("with %s, no seed ended with %q", flags, verdict)
	}
}

// Stamps expose most old disks before a notary is asked, and so could hide a flaw in the marks.
func TestSimulatorNeedsNoStampsAtLevel2(t *testing.T) {
	const seeds = 100
	b := seeded.Build(t, "./internal/store", mutant.Edit{
		File: "internal/incarnation/stamp.go",
		Old:  "if remembered.Writes > end {", New: "if false && remembered.Writes > end {",
	})
	exposed := 0
	flags := []string{"-sim.level=2", "-sim.clients-only"}
	runSeeds(t, b, *simFirst, max(seeds, *simSeeds/3), flags,
		func(seed uint64, output string, err error) bool {
			if err != nil {
				t.Errorf("seed %d failed (%v):\n%s", seed, err, output)
			}
			exposed += strings.Count(output, "a notary exposes a disk")
			return err == nil
		})
	t.Logf("a notary exposed a disk in %d seeds", exposed)
	if exposed == 0 {
		t.Error("no notary has exposed a disk")
	}
}
