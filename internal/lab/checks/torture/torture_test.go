package torture

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

// logDir is a directory for a run. If the test fails, the end of each node's log is shown.
func logDir(t *testing.T) string {
	dir := t.TempDir()
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		paths, _ := filepath.Glob(filepath.Join(dir, "*", "log"))
		for _, path := range paths {
			log, _ := os.ReadFile(path)
			t.Logf("%s ends:\n%s", path, log[max(0, len(log)-8<<10):])
		}
	})
	return dir
}

func torture(t *testing.T, config Config) Report {
	config.Cluster.Dir = logDir(t)
	config.Progress = t.Output()
	report, err := Run(t.Context(), config)
	labtest.Must(t, err)
	t.Log("\n", report)
	return report
}

// The faults that change members or hold for long have a test of their own, since one of them could
// take up all of this test's time.
//
//suite:quiet
func TestShortTortureShowsNoViolation(t *testing.T) {
	var brief []string
	for _, f := range slices.Concat(machineFaults, groupFaults, storageFaults) {
		brief = append(brief, f.name)
	}
	for name, shape := range map[string]cluster.Config{
		"with storage nodes": {Members: 3, Relays: 1, Stores: 6},
		"five members":       {Members: 5, Relays: 2, TLS: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape.Binary = labtest.Binary(t)
			report := torture(t, Config{
				Cluster: shape, Duration: 15 * time.Second, Seed: uint64(shape.Members),
				Faults: brief,
			})
			if report.Violations > 0 || report.Operations == 0 {
				t.Fatalf("rerun with: meridian-lab torture --seed %d --members %d --relays %d "+
					"--stores %d --tls=%t --faults %s", report.Seed, shape.Members, shape.Relays,
					shape.Stores, shape.TLS, strings.Join(brief, ","))
			}
		})
	}
}

// Each mutant lacks one safeguard. A run ends at its first violation, so the duration only bounds
// the search.
func TestTortureCatchesMutants(t *testing.T) {
	for _, test := range []struct {
		name, fault, breaks string
		stores              int
		edits               []mutant.Edit
	}{{
		name:   "timestamps repeat",
		fault:  "freeze",
		breaks: "P1",
		edits: []mutant.Edit{{
			File: "internal/tso/oracle/oracle.go",
			Old:  "uint64(issued), uint64(last))",
			New:  "uint64(issued), uint64(last-1))",
		}},
	}, {
		name:   "the quorum check is skipped",
		fault:  "deposed-leader",
		breaks: "P1",
		edits: []mutant.Edit{{
			File: "internal/consensus/quorum/tally.go",
			Old:  "supporters >= majorityOf(voters)",
			New:  "supporters >= 1",
		}},
	}, {
		name: "a frontend prefetches", fault: "freeze", breaks: "P1",
		edits: []mutant.Edit{
			{
				File: "internal/consensus/quorum/serving.go",
				Old:  "Take(count,",
				New:  "Take(count+16,",
			},
			{
				File: "internal/tso/frontend/loop.go",
				Old:  "type loop struct {",
				New:  "type loop struct { spare uint32",
			},
			{
				File: "internal/tso/frontend/loop.go",
				Old:  "l.grant = *grant",
				New:  "l.grant, l.spare = *grant, 16",
			},
			{
				File: "internal/tso/frontend/loop.go",
				Old:  "serial, grant.Last,",
				New:  "serial, grant.Last-16,",
			},
			{
				File: "internal/tso/frontend/loop.go",
				Old:  "if _, ok := l.queue.Add(",
				New: `if count > 0 && count <= l.spare {
				l.spare -= count
				l.answer(&who, l.grant.Last-timestamp.Timestamp(l.spare))
			} else if _, ok := l.queue.Add(`,
			},
		},
	}, {
		name: "an old disk votes", fault: "forgotten-majority", breaks: "P7",
		edits: []mutant.Edit{{
			File: "internal/consensus/leadership/rejoin.go",
			Old:  "hasMarker bool) DiskState {",
			New:  "hasMarker bool) DiskState { marker, hasMarker = l.Stamp, true",
		}},
	}, {
		name:   "requests skip the epoch",
		fault:  "replay",
		breaks: "P3",
		stores: 4,
		edits: []mutant.Edit{{
			File: "internal/store/ranges.go",
			Old:  "version != r.Region.RegionEpoch.Version",
			New:  "false",
		}},
	}, {
		name:   "reads skip the quorum check",
		fault:  "range-leader-apart",
		breaks: "stale read",
		stores: 4,
		// A leader that is cut off from every node also misses its notaries' round, which a read
		// awaits twice. So the mutant lacks that too.
		edits: []mutant.Edit{
			{File: "internal/store/read.go", Old: " && r.Majority(q.counts)", New: ""},
			{File: "internal/store/read.go", Old: "!n.notaries.Passed(q.round)", New: "false"},
			{
				File: "internal/store/ranges.go",
				Old:  "!p.bans.Await(ctx, v.check, v.region)",
				New:  "false",
			},
		},
	}, {
		name:   "commands skip the epoch",
		fault:  "replay",
		breaks: "P3",
		stores: 4,
		edits: []mutant.Edit{{
			File: "internal/store/rangedesc/descriptor.go",
			Old:  "At(epoch *metapb.RegionEpoch) bool {",
			New:  "At(epoch *metapb.RegionEpoch) bool { return true",
		}},
	}, {
		name: "commands skip the fence", fault: "deposed-commands", breaks: "P3", stores: 4,
		edits: []mutant.Edit{
			{
				File: "internal/store/step.go",
				Old:  "case s.fence.Before(n.fence):",
				New:  "case false:",
			},
			{
				File: "internal/store/command.go",
				Old:  "if s.fence.Before(n.fence) {",
				New:  "if false {",
			},
		},
	}} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			report := torture(t, Config{
				Cluster: cluster.Config{
					Binary: mutant.Binary(t, test.edits...),
					Stores: test.stores,
				},
				Duration: labtest.Timeout,
				Seed:     1,
				Faults:   []string{test.fault},
			})
			if !slices.ContainsFunc(report.Problems, func(problem string) bool {
				return strings.HasPrefix(problem, test.breaks+":")
			}) {
				t.Fatalf("torture found no violation of %s", test.breaks)
			}
		})
	}
}

// A whole pass through the faults takes over ten minutes, so this draws one of each family.
//
//suite:quiet
func TestMemberChangesClonesAndHostilePeersShowNoViolation(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]string{
		"careless operator": "--stores 0 --faults init,recover,restore,replace-member,clone-member",
		"clones":            "--stores 4 --faults clone-hung-store,relapse,move,clock-leap",
		"hostile peers":     "--stores 3 --faults giant-write,false-handshake,false-report",
		"a lying relay":     "--stores 0 --faults false-timestamps",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flags += " --seed 1 --relays 1 --once --duration 10m --longest 0s"
			report := runCommand(t, labtest.Binary(t), flags)
			if report.Violations > 0 || report.Operations == 0 {
				t.Fatalf("rerun with: meridian-lab torture %s", flags)
			}
		})
	}
}
