//go:build clients

package agenttest

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// ledger checks P1 with no clock: each run of timestamps must be above all that had been entered
// when it was requested.
type ledger struct {
	t       testing.TB
	mu      sync.Mutex
	highest uint64
	runs    [][2]uint64
	calls   map[string]int
}

// source returns the first timestamp of each of some runs of count.
type source func(count int) ([]uint64, error)

func (l *ledger) take(who string, count int, get source) bool {
	l.mu.Lock()
	floor := l.highest
	l.mu.Unlock()
	firsts, err := get(count)
	if err != nil || len(firsts) == 0 || slices.Min(firsts) <= floor {
		l.t.Errorf("%s got %v after %d had been received: %v", who, firsts, floor, err)
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, first := range firsts {
		last := first + uint64(count) - 1
		l.runs = append(l.runs, [2]uint64{first, last})
		l.highest = max(l.highest, last)
	}
	l.calls[who]++
	return true
}

// awaitProgress returns once each of the callers has been served 200 times more.
func (l *ledger) awaitProgress(callers ...string) {
	calls := func(who string) int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.calls[who]
	}
	for _, who := range callers {
		target := calls(who) + 200
		labtest.Await(l.t, func() error {
			if calls(who) < target && !l.t.Failed() {
				return fmt.Errorf("%s is not being served", who)
			}
			return nil
		})
	}
}

func (l *ledger) checkUnique() {
	slices.SortFunc(l.runs, func(a, b [2]uint64) int { return cmp.Compare(a[0], b[0]) })
	for i := 1; i < len(l.runs); i++ {
		if l.runs[i][0] <= l.runs[i-1][1] {
			l.t.Fatalf("the runs %v and %v overlap", l.runs[i-1], l.runs[i])
		}
	}
}

func (d *driver) timestamps(count int) ([]uint64, error) {
	return d.numbers("timestamps", count, patience)
}

// Java and Python share an agent, Rust has its own, and Go has none. No call may fail.
func TestClientsKeepTheOrderThroughFailures(t *testing.T) {
	c := labtest.Start(t, cluster.Config{TLS: true})
	shared := startAgent(t, c)
	own := startAgent(t, c, "--state-dir", t.TempDir())
	direct := dialDirectly(t, c)
	l := &ledger{t: t, calls: map[string]int{}}

	var load sync.WaitGroup
	running, stop := context.WithCancel(t.Context())
	defer load.Wait()
	defer stop()
	keepTaking := func(who string, count int, get source) {
		load.Go(func() {
			for running.Err() == nil && l.take(who, count, get) {
				time.Sleep(time.Millisecond)
			}
		})
	}
	keepTaking("Go", 1, func(int) ([]uint64, error) {
		ts, err := direct.Timestamp(t.Context())
		return []uint64{uint64(ts)}, err
	})
	agents := map[string]*agentProcess{"Java": shared, "Python": shared, "Rust": own}
	for language, a := range agents {
		d := startDriver(t, language, a.socket)
		l.take(language, client.MaxCount, d.timestamps)
		for _, count := range []int{1, 1, 2, 100} {
			keepTaking(language, count, d.timestamps)
		}
		keepTaking(language, 1, func(int) ([]uint64, error) { return d.numbers("burst", 100) })
	}
	served := func() { l.awaitProgress("Go", "Java", "Python", "Rust") }

	served()
	failLeader(t, c, (*cluster.Node).Kill, served)
	failLeader(t, c, (*cluster.Node).Freeze, served)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		for _, a := range []*agentProcess{shared, own} {
			_ = a.end(signal)
			a.start()
		}
		served()
	}
	labtest.Must(t, shared.cmd.Process.Signal(syscall.SIGSTOP))
	l.awaitProgress("Go", "Rust")
	labtest.Must(t, shared.cmd.Process.Signal(syscall.SIGCONT))
	served()

	stop()
	load.Wait()
	l.checkUnique()
}

func TestClientsFindRoutesAndHoldSnapshotsInARealCluster(t *testing.T) {
	c := labtest.Start(t, cluster.Config{TLS: true, Stores: 3})
	router := dialDirectly(t, c).NewRouter()
	operate := func(args ...string) (string, error) {
		return labtest.Run(t, append(args, c.OperatorFlags()...)...)
	}
	labtest.Must(t, c.SetGCLifetime(labtest.Context(t), time.Hour))
	a := startAgent(t, c)
	var ts uint64
	for _, language := range languages {
		d := startDriver(t, language, a.socket)
		key := []byte(language + "/7")
		before := d.must("locate", hexKey(key), patience)
		labtest.Await(t, func() error {
			_, splitErr := operate("range", "split", "--key", string(key))
			route, err := router.Refresh(labtest.Context(t), keycodec.Encode(key))
			labtest.Must(t, err)
			got := d.must("relocate", hexKey(key))
			isSplit := string(route.Start) == string(keycodec.Encode(key))
			if !isSplit || got == before || got != describe(route) {
				return fmt.Errorf("%s has %s, and Go %s: %v",
					language, got, describe(route), splitErr)
			}
			return nil
		})

		// Each hold is older than the last, which the cluster remembers for a minute.
		firsts, err := d.timestamps(1)
		labtest.Must(t, err)
		ts = cmp.Or(ts, firsts[0]) - 1
		d.must("hold", ts)
		labtest.Await(t, func() error {
			report, err := operate("gc", "--json")
			if !strings.Contains(report, fmt.Sprint(ts)) {
				return fmt.Errorf("%s's hold at %d is not in %s: %v", language, ts, report, err)
			}
			return nil
		})
	}
}

func hexKey(key []byte) string { return fmt.Sprintf("x%x", key) }

// describe returns what a driver prints for a route.
func describe(r *client.Route) string {
	text := fmt.Sprintf("%d %d %d %d x%x x%x true",
		r.Cluster, r.Range, r.Epoch.Version, r.Epoch.ConfVer, r.Start, r.End)
	for _, replica := range r.Replicas {
		text += fmt.Sprintf(" %d/%d/%s", replica.ID, replica.Node, replica.Addr)
	}
	return text
}
