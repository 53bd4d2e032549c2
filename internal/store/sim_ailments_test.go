package store

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/machine"
)

// A storm mends its faults before it is judged, so it cannot show that a node which half works
// costs more than a dead one. Here each seed is played with one node dead, and then with each
// ailment in its place. Nothing is mended, and all must meet the same demands.

// simAilment replaces the storm. It is off because it needs strainEdits, so only
// TestSimulatorWithAnAilingNode turns it on. Nothing was measured. See
// journal/half-working-nodes.md.
var simAilment = flag.String("sim.ailment", "", "for TestSimulatorWithAnAilingNode alone")

const (
	ciAilingSeeds = 8
	// noticeTime is how long the cluster has to notice, and longestStall how long a key may then
	// go without a write.
	noticeTime   = 15 * time.Second
	longestStall = 3 * time.Second

	countsAsSound = "an ailing node's replica counts as sound"
	stallsService = "an ailing node keeps a range from serving"
)

var ailments = map[string]func(*world, *site){
	"dead": (*world).cutPower,
	"hung": func(_ *world, s *site) {
		s.diskFault = func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				select {}
			}
			return nil
		}
	},
	"slow": func(_ *world, s *site) {
		s.diskFault = func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(5 * time.Second)
			}
			return nil
		}
	},
	"full": func(_ *world, s *site) {
		s.failTables(errorfs.OpFileWrite, syscall.ENOSPC)
		go s.node().disk.DB.Flush()
	},
	"unreadable": func(_ *world, s *site) {
		s.failTables(errorfs.OpFileReadAt, syscall.EIO)
		go func(db *pebble.DB) {
			_ = db.Flush()
			dump(db, nil, nil)
		}(s.node().disk.DB)
	},
	"deleted": func(w *world, s *site) {
		w.must(s.node().disk.DB.Flush())
		dump(s.node().disk.DB, nil, nil) // Pebble keeps open the tables that it has read.
		dir := s.disk.PathJoin("data", currentDir)
		names, err := s.disk.List(dir)
		w.must(err)
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				w.must(s.disk.Remove(s.disk.PathJoin(dir, name)))
			}
		}
		// Otherwise the copy of the disk that follows an exit would have the files again.
		w.must((&machine.Machine{FS: s.disk}).SyncDir(dir))
	},
	"unapplied": func(w *world, s *site) {
		// It stands for a node that returns to a long log, which leads nothing.
		w.kill(s)
		time.Sleep(longestStall)
		for range 5 {
			w.demandWrites()
		}
		w.strainer.slowBy[s.nodeID] = 20 * applySlice
		w.start(s)
	},
}

func (s *site) failTables(kind errorfs.OpKind, err error) {
	s.diskFault = func(op errorfs.Op) error {
		if op.Kind == kind && strings.HasSuffix(op.Path, ".sst") {
			time.Sleep(tickInterval) // Otherwise endless retries would take no simulated time.
			return err
		}
		return nil
	}
}

// playAilment takes the place of the storm, and of the wait for a recovery.
func (w *world) playAilment(name string) {
	*w.strainer = strainer{w: w, slowBy: w.strainer.slowBy, committed: w.strainer.committed}
	strain.deferredBytes = maxDeferredBytes
	strain.logEntries = maxLogEntries
	strain.appendBytes = maxAppendBytes
	w.steering++
	w.stormy = true
	for _, k := range w.judge.registers {
		go w.repeat(500*time.Millisecond, func() { go w.judge.read(k) })
	}
	time.Sleep(noticeTime) // The nodes get their notaries.
	w.demandWrites()
	time.Sleep(rand.N(10 * time.Second)) // The ranges may quiesce.

	victim := w.siteRunning(oneOf(votersOf(oneOf(w.routes()...))...).StoreId)
	w.note("%s is %s", victim, name)
	victim.suspect = true
	ailments[name](w, victim)
	// The planner may not have heard of the trouble, or be an operator.
	go w.repeat(time.Second, func() {
		for _, r := range w.routes() {
			if r.PeerOn(victim.nodeID) != nil {
				w.send(w.stamp(r, transfer(r, victim.nodeID)))
			}
		}
	})
	unnoticed := slices.DeleteFunc(w.routes(), func(r route) bool {
		return r.PeerOn(victim.nodeID) == nil
	})
	within(noticeTime, func() bool {
		unnoticed = slices.DeleteFunc(unnoticed, func(r route) bool {
			now := w.withUnheard(w.ranges[r.Region.Id])
			return slices.Contains(slices.Concat(now.down, now.pending), victim.nodeID)
		})
		return false
	})
	if len(unnoticed) > 0 {
		w.judge.fail(countsAsSound, "%s, in range %d", victim, unnoticed[0].Region.Id)
	}
	for range 10 {
		w.demandWrites()
		time.Sleep(rand.N(time.Second))
	}
}

// demandWrites writes every key once.
func (w *world) demandWrites() {
	var writers sync.WaitGroup
	for _, k := range w.judge.registers {
		writers.Go(func() {
			before := k.latest
			if !within(longestStall, func() bool { w.judge.swap(k); return k.latest != before }) {
				w.judge.fail(stallsService, "key %q cannot be written", k.key)
			}
		})
	}
	writers.Wait()
}

// The mutants share the binary, and each takes one ailment's remedy away.
func TestSimulatorWithAnAilingNode(t *testing.T) {
	mutations := map[string]struct{ verdict, file, old, replacement string }{
		"hung": {countsAsSound, "suspects.go", "n.peers.suspicion.IsOverdue(", "KEPT && OLD"},
		"full": {countsAsSound, "engine/disk.go",
			"exitOnFaults(options, exit)", "if KEPT { OLD }"},
		"deleted":   {countsAsSound, "engine/inventory.go", "v.neededNow()[path]", "KEPT && OLD"},
		"unapplied": {stallsService, "step.go", "s.awaitsApplying(g)", "KEPT && OLD"},
	}
	edits := append(strainEdits(),
		mutant.Edit{File: "internal/store/engine/faults.go",
			Old: "type Exit ", New: "var Mutant *string; type Exit "},
		mutant.Edit{File: "internal/store/store.go",
			Old: "type server ", New: "func init() { engine.Mutant = simMutant }; type server "})
	for name, m := range mutations {
		chosen := "*simMutant"
		if strings.HasPrefix(m.file, "engine/") {
			chosen = "*Mutant"
		}
		fill := strings.NewReplacer("KEPT", fmt.Sprintf("%s != %q", chosen, name), "OLD", m.old)
		edits = append(edits, mutant.Edit{
			File: "internal/store/" + m.file, Old: m.old, New: fill.Replace(m.replacement),
		})
	}
	b := seeded.Build(t, "./internal/store", edits...)
	seeds := *simSeeds
	if seeds == ciSeeds {
		seeds = ciAilingSeeds
	}
	for _, name := range slices.Sorted(maps.Keys(ailments)) {
		t.Run(name, func(t *testing.T) {
			flags := []string{"-sim.strained", "-sim.ailment=" + name}
			simulate(t, b, seeds, flags...)
			m, hasMutant := mutations[name]
			if !hasMutant || *simTrace {
				return
			}
			const maxSeeds = 100
			expectVerdict(t, b, maxSeeds, append(flags, "-sim.mutant="+name), m.verdict)
		})
	}
}
