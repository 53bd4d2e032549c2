package torture

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// runCommand runs `meridian-lab torture`. A run with TLS and storage nodes needs a process of its
// own, because client-go keeps its certificates in a global.
func runCommand(t *testing.T, binary, flags string) (report Report) {
	args := append([]string{"torture", "--json", "--dir", logDir(t)}, strings.Fields(flags)...)
	cmd := exec.CommandContext(t.Context(), binary, args...)
	cmd.Stderr = t.Output()
	output, err := cmd.Output()
	if json.Unmarshal(output, &report) != nil || (err != nil && report.Violations == 0) {
		t.Fatalf("meridian-lab torture %s: %v", flags, err)
	}
	t.Log("\n", report)
	return report
}

func expectViolation(t *testing.T, report Report, promise, words string) {
	t.Helper()
	found := slices.ContainsFunc(report.Problems, func(problem string) bool {
		return strings.HasPrefix(problem, promise+":") && strings.Contains(problem, words)
	})
	if !found {
		t.Fatalf("torture found no violation of %s that says %q", promise, words)
	}
}

// unguarded removes several safeguards from one binary, which saves a build for each. Each fault
// below is affected by only one of them.
var unguarded = []mutant.Edit{{
	File: "internal/api/health/overview.go",
	Old:  "func (c *Census) keys() availability.Availability {",
	New:  "func (c *Census) keys() availability.Availability { return availability.Served",
}, {
	File: "internal/port/memory.go",
	Old:  "{connBytes: 4 * maxMessageBytes, identityBytes: 256 << 20}",
	New:  "{connBytes: 1 << 40, identityBytes: 1 << 40}",
}, {
	File: "internal/port/budget.go",
	Old:  "max(memoryBytes/6, 4*maxMessageBytes)",
	New:  "1 << 40",
}, {
	File: "internal/tso/frontend/share.go",
	Old:  "modestCount = 64",
	New:  "modestCount = 1 << 18",
}, {
	// Stock streams queue at a frontend's first loop, so a gateway that lands on another loop is
	// spared by luck. With one loop, as on a small machine, only the limiter protects it.
	File: "internal/tso/frontend/frontend.go",
	Old:  "var loopCount = ",
	New:  "var loopCount, _ = 1, ",
}, {
	File: "internal/port/rights.go",
	Old:  "!caller.Is(roles...) {",
	New:  "false {",
}, {
	File: "internal/recovery/plan.go",
	Old:  "checkDead(cluster uint64) error {",
	New:  "checkDead(cluster uint64) error { return nil",
}, {
	File: "internal/recovery/plan.go",
	Old:  "case m == nil || m.Status.Cluster == 0:",
	New:  "case true:",
}, {
	File: "internal/placement/safepoint.go",
	Old:  "to = min(to, point.Timestamp)",
	New:  "_ = point",
}}

// A run ends at its first violation, so the duration only bounds the search.
func TestTortureCatchesFalseStatusHostilePeersAndNeedlessCommands(t *testing.T) {
	t.Parallel()
	binary := mutant.Binary(t, unguarded...)
	for _, test := range []struct {
		fault         string
		stores        int
		breaks, words string
	}{
		{"stores-apart", 3, "P9", "said that all keys are served"},
		{"hoarding-gateway", 0, "hostile", " MB to "},
		{"greedy-gateway", 0, "hostile", "median wait"},
		{"trespassing-relay", 0, "rights", "was let in"},
		{"safe-point-hold", 3, "safe point", "was passed"},
		{"needless-commands", 0, "operator", "needless"},
	} {
		t.Run(test.fault, func(t *testing.T) {
			t.Parallel()
			const flags = "--seed 1 --relays 0 --duration 2m --longest 16s --stores %d --faults %s"
			report := runCommand(t, binary, fmt.Sprintf(flags, test.stores, test.fault))
			expectViolation(t, report, test.breaks, test.words)
		})
	}
}

// These faults do what only a bug would do, without telling the checks, to show that the checks
// notice. No run draws them by accident, because every test that runs in this process names its
// faults.
func init() {
	storeFaults = append(storeFaults,
		fault{name: "lose-a-write", inject: (*round).loseAWrite, alone: true},
		fault{name: "evict", inject: (*round).evict, alone: true})
}

func (r *round) loseAWrite() {
	l := r.keepLedger(r.nodes[0])
	r.awaitUntil(func(ctx context.Context) error {
		routes, nodes, acknowledged := l.known()
		for _, route := range routes {
			if len(acknowledged) == 0 || !holdsKey(route.Region, acknowledged[0]) {
				continue
			}
			erase := func(ctx context.Context, to replica) error {
				return l.keys.Delete(ctx, to.Replica, acknowledged[0])
			}
			_, err := l.tryReplicas(ctx, route.Region, nodes, erase)
			return err
		}
		return fmt.Errorf("%d writes, and none with a route", len(acknowledged))
	})
}

func (r *round) evict() {
	check := r.expectNoEviction("a wipe")
	r.must(r.nodes[0].Wipe())
	r.must(r.nodes[0].Start())
	r.awaitUntil(r.storage.allRangesHealthy)
	check()
}

func TestTortureSeesOneLostWriteAndOneEviction(t *testing.T) {
	t.Parallel()
	for fault, breaks := range map[string]string{"lose-a-write": "P4", "evict": "eviction"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			report := torture(t, Config{
				Cluster:  cluster.Config{Binary: labtest.Binary(t), Stores: 3},
				Duration: time.Minute, Seed: 1, Faults: []string{fault},
			})
			expectViolation(t, report, breaks, "")
		})
	}
}

func TestARouteMayGoBackOnlyForARequestThatWasSentEarlier(t *testing.T) {
	r := &run{history: history.New(io.Discard)}
	r.routes.newest = map[rangemap.RangeID]seenEpoch{}
	from := &cluster.Node{Name: "a"}
	older := rangemap.Range{ID: 7, Epoch: rangemap.Epoch{Version: 2, ConfVer: 1}}
	newer := rangemap.Range{ID: 7, Epoch: rangemap.Epoch{Version: 2, ConfVer: 2}}
	r.checkRoute(from, 0, newer)
	r.checkRoute(from, 0, older)
	if r.failed() {
		t.Fatal("concurrent answers were held to an order")
	}
	r.checkRoute(from, time.Hour, older)
	if !r.failed() {
		t.Fatal("a route went back unnoticed")
	}
}

func TestEachFalseClaimOfStatusIsALie(t *testing.T) {
	const members = `"members": [{"name": "a"}, {"name": "b"}, {"name": "c"}]`
	healthy := `{"verdict": "healthy", "timestamps": "served", "keys": "served",
		"survives": {"members": 1, "stores": 1, "rack": true}, ` + members + `}`
	for _, test := range []struct {
		claim  string
		change func(*facts)
		lies   []string
	}{
		{healthy, func(*facts) {}, nil},
		{healthy, func(f *facts) { f.timestampsServed = false }, []string{"no client got one"}},
		{healthy, func(f *facts) { f.usable["c"] = false }, []string{"c was down", "1 members"}},
		{healthy, func(f *facts) { f.ranges[0].served = false },
			[]string{"all keys", "1 storage nodes", "any rack"}},
		{healthy, func(f *facts) { f.ranges[0].racks = []string{"r1", "r2"} },
			[]string{"a voter that was down", "1 storage nodes", "any rack"}},
		{healthy, func(f *facts) { f.ranges[0].racks[1] = "r1" }, []string{"any rack"}},
		{`{"verdict": "impaired"}`, func(*facts) {}, []string{"every range took a write"}},
		{`{"verdict": "unavailable"}`, func(*facts) {}, []string{"clients got them"}},
		{`{"verdict": "degraded", "members": [{"name": "a", "learner": true}]}`, func(*facts) {},
			[]string{"/readyz"}},
		{`{"verdict": "unknown", "timestamps": "unknown", "keys": "unknown"}`,
			func(f *facts) { *f = facts{} }, nil},
		{`{}`, func(*facts) {}, []string{"no verdict"}},
	} {
		o := overview{ready: true}
		labtest.Must(t, json.Unmarshal([]byte(test.claim), &o))
		found := facts{
			timestampsServed: true,
			usable:           map[string]bool{"a": true, "b": true, "c": true},
			ranges: []rangeFacts{
				{served: true, voters: 3, racks: []string{"r1", "r2", "r3"}},
			},
		}
		test.change(&found)
		lies := o.falseClaims("a", found)
		if !slices.EqualFunc(lies, test.lies, strings.Contains) {
			t.Errorf("against %+v, %s has the lies %q, want %q", found, test.claim, lies, test.lies)
		}
	}
}

func TestSlowObservationsProveALieThatLastsThroughAHold(t *testing.T) {
	for _, test := range []struct {
		takes, from, until time.Duration
		isProven           bool
	}{
		{0, 0, time.Hour, true},
		{replicaTimeout, 0, time.Hour, true},
		{2 * replicaTimeout, 0, time.Hour, true},
		{0, 0, maxVerdictLag, false},
		{replicaTimeout, 0, shortestHold, false},
		{0, shortestHold - maxVerdictLag + time.Second, time.Hour, false},
	} {
		var lies streaks
		for now := time.Duration(0); lies.needMore(now, shortestHold) && lies.proven() == ""; {
			began := now + observationPause
			now = began + test.takes
			var told []string
			if test.from <= began && began < test.until {
				told = []string{"a lie"}
			}
			lies = lies.after(told, began, now)
		}
		if isProven := lies.proven() != ""; isProven != test.isProven {
			t.Errorf("%+v: the lie is proven: %v", test, isProven)
		}
	}
}

func TestAViolationOfLivenessListsEveryComplaint(t *testing.T) {
	var found complaints
	found.add(errors.New("no member leads"))
	for range 2 {
		found.add(errors.Join(errors.New("a is stale"), errors.New("own has had no answer")))
	}
	const want = "2 of 3 tries found: own has had no answer; 2 of 3 tries found: a is stale; " +
		"1 of 3 tries found: no member leads"
	if got := found.String(); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
