package torture

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func torture(t *testing.T, config Config) Report {
	config.Cluster.Dir, config.Progress = t.TempDir(), t.Output()
	report, err := Run(t.Context(), config)
	labtest.Must(t, err)
	t.Log("\n", report)
	return report
}

func TestShortTortureShowsNoViolation(t *testing.T) {
	for name, shape := range map[string]cluster.Config{
		"with storage nodes": {Members: 3, Relays: 1, Stores: 6},
		"five members":       {Members: 5, Relays: 2, TLS: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shape.Binary = labtest.Binary(t)
			report := torture(t, Config{Cluster: shape, Duration: 15 * time.Second, Seed: uint64(shape.Members)})
			if report.Violations > 0 || report.Operations == 0 {
				t.Fatalf("rerun with: meridian torture --seed %d --members %d --relays %d --stores %d --tls=%t",
					report.Seed, shape.Members, shape.Relays, shape.Stores, shape.TLS)
			}
		})
	}
}

// Each mutant lacks one safeguard. A run ends at its first violation, so the duration only bounds the search.
func TestTortureCatchesMutants(t *testing.T) {
	for _, test := range []struct {
		name, fault, breaks string
		stores              int
		edits               []mutant.Edit
	}{{
		name: "timestamps repeat", fault: "freeze", breaks: "P1",
		edits: []mutant.Edit{{File: "internal/oracle/oracle.go", Old: "uint64(issued), uint64(last))", New: "uint64(issued), uint64(last-1))"}},
	}, {
		name: "witnesses are skipped", fault: "deposed-leader", breaks: "P1",
		edits: []mutant.Edit{{File: "internal/leadership/witness.go", Old: "witnesses >= majorityOf(voters)", New: "witnesses >= 1"}},
	}, {
		name: "a door prefetches", fault: "freeze", breaks: "P1",
		edits: []mutant.Edit{
			{File: "internal/leadership/witness.go", Old: "Take(count,", New: "Take(count+16,"},
			{File: "internal/door/loop.go", Old: "type loop struct {", New: "type loop struct { spare uint32"},
			{File: "internal/door/loop.go", Old: "l.grant = *grant", New: "l.grant, l.spare = *grant, 16"},
			{File: "internal/door/loop.go", Old: "serial, grant.Last,", New: "serial, grant.Last-16,"},
			{File: "internal/door/loop.go", Old: "if _, ok := l.queue.Add(", New: `if count > 0 && count <= l.spare {
				l.spare -= count
				l.answer(&who, l.grant.Last-oracle.Timestamp(l.spare))
			} else if _, ok := l.queue.Add(`},
		},
	}, {
		name: "an old disk votes", fault: "forgotten-majority", breaks: "P7",
		edits: []mutant.Edit{{
			File: "internal/leadership/rejoin.go",
			Old:  "marked bool) Standing {", New: "marked bool) Standing { mark, marked = l.Stamp, true",
		}},
	}, {
		name: "requests skip the epoch", fault: "replay", breaks: "P3", stores: 4,
		edits: []mutant.Edit{{File: "internal/store/ranges.go", Old: "version != r.Region.RegionEpoch.Version", New: "false"}},
	}, {
		name: "reads skip the witnesses", fault: "deposed-range-leader", breaks: "stale read", stores: 4,
		edits: []mutant.Edit{{File: "internal/store/read.go", Old: " && r.Majority(q.counts)", New: ""}},
	}, {
		name: "commands skip the epoch", fault: "replay", breaks: "P3", stores: 4,
		edits: []mutant.Edit{{File: "internal/store/shape/shape.go", Old: "At(epoch *metapb.RegionEpoch) bool {", New: "At(epoch *metapb.RegionEpoch) bool { return true"}},
	}, {
		name: "commands skip the fence", fault: "deposed-commands", breaks: "P3", stores: 4,
		edits: []mutant.Edit{
			{File: "internal/store/step.go", Old: "case s.fence.Before(n.fence):", New: "case false:"},
			{File: "internal/store/command.go", Old: "if s.fence.Before(n.fence) {", New: "if false {"},
		},
	}} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			report := torture(t, Config{
				Cluster:  cluster.Config{Binary: mutant.Binary(t, test.edits...), Stores: test.stores},
				Duration: labtest.Patience, Seed: 1, Faults: []string{test.fault},
			})
			if !slices.ContainsFunc(report.Problems, func(problem string) bool { return strings.HasPrefix(problem, test.breaks+":") }) {
				t.Fatalf("torture found no violation of %s", test.breaks)
			}
		})
	}
}
