// Package conform is `meridian-lab conform`. It runs four copies of anyone's storage node beside a
// real coordinator, and finds out which of a node's duties it keeps.
//
// A wiretap stands between the two, and sends the commands that a coordinator would send only by
// accident. No check takes mere silence for a refusal: a stale command is followed by a valid one,
// and only if that alone takes effect was the stale one refused. So a slow machine can make a check
// time out, but cannot make an honest node seem to obey. journal/conformance.md has the options.
package conform

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/api/words"
)

// Config says which node to test, and how.
type Config struct {
	// Command starts one node. See Placeholders.
	Command []string
	// Dir is empty, and takes every process's disk and log.
	Dir string
	// Binary is meridian-lab, and by default the running one.
	Binary string
	// Only has the names of the checks to make, and is empty for all.
	Only []string
	// StartWithin is how long the nodes have to register, and Patience how long they have for
	// anything else that a check asks of them.
	StartWithin, Patience time.Duration
	// Progress is told of each check as it begins.
	Progress io.Writer
}

// Verdict is the outcome of a check.
type Verdict string

const (
	Kept      Verdict = "kept"
	Broken    Verdict = "broken"
	Unchecked Verdict = "unchecked"
)

// Result is one check's. Why is empty if the duty was kept.
type Result struct {
	Name string `json:"name"`
	// Promise is the one of docs/promises.md that rests on the duty, if any does.
	Promise string  `json:"promise,omitempty"`
	Duty    string  `json:"duty"`
	Verdict Verdict `json:"verdict"`
	Why     string  `json:"why,omitempty"`
}

// Report is the outcome of a run.
type Report struct {
	Results   []Result `json:"checks"`
	Kept      int      `json:"kept"`
	Broken    int      `json:"broken"`
	Unchecked int      `json:"unchecked"`
	// Beyond has what no run can show.
	Beyond []string `json:"never_checked"`
}

var beyond = []string{
	"the data: this test reads and writes no key, so it sees no lost write and no missed lock",
	"that a quorum check really asks a majority, and that a fence outlasts a restart",
	"merges, TLS, old disks (P7), the roll and `range recover`",
}

// check is one duty of a node. It may assume that all nodes run, and that every range is whole.
type check struct {
	name, promise, duty string
	run                 func(*trial) error
}

// The first two checks set the scene for the others, and so are always made.
const sceneChecks = 2

var checks = []check{
	{"join", "", "it registers, and sends heartbeats", (*trial).join},
	{"place", "P4", "a range gets three voters", (*trial).place},
	{"copy-budget", "P6", "a copy keeps to its granted rate", (*trial).copyBudget},
	{"split", "", "a range splits at a given key", (*trial).split},
	{"transfer", "", "a range's leader hands over", (*trial).transfer},
	{"old-epoch", "P3", "a command for an old epoch is refused", (*trial).oldEpoch},
	{"failover", "P5", "a new leader of the coordinator hears of every range", (*trial).failover},
	{"old-fence", "P3", "a deposed leader's command is refused", (*trial).oldFence},
	{"majority", "P4", "a command that would cost the majority is refused", (*trial).majority},
	{"serving", "P9", "a range without a majority is not called served", (*trial).serving},
	{"restart", "P4", "a killed node returns as itself, with its replicas", (*trial).restart},
	{"repair", "P6", "a dead node's replicas are replaced", (*trial).repair},
	{"collection", "", "it searches for locks, so that garbage is collected", (*trial).collection},
	{"restore", "P3", "a restored coordinator hears of every range", (*trial).restore},
}

// Names lists the checks, in their order.
func Names() (names []string) {
	for _, c := range checks {
		names = append(names, c.name)
	}
	return names
}

// Check refuses a Config that cannot be run.
func (c Config) Check() error {
	for _, name := range c.Only {
		if !slices.Contains(Names(), name) {
			return fmt.Errorf("there is no check %q: choose among %s", name,
				strings.Join(Names(), ", "))
		}
	}
	if c.StartWithin < time.Second || c.Patience < time.Second {
		return errors.New("--start-within and --patience must be a second or more")
	}
	return checkCommand(c.Command)
}

func (c Config) chooses(name string) bool {
	return len(c.Only) == 0 || slices.Contains(c.Only, name)
}

// cannotTell is the error of a check that has found neither way.
type cannotTell struct{ error }

// Run makes the checks. It fails only if the coordinator does not start, or ctx ends. No process is
// left when it returns.
func Run(ctx context.Context, config Config) (Report, error) {
	report := Report{Beyond: beyond}
	t, err := newTrial(ctx, config)
	if err != nil {
		return report, err
	}
	defer t.close()
	var obstacle error
	for i, c := range checks {
		isChosen := config.chooses(c.name)
		if !isChosen && i >= sceneChecks {
			continue
		}
		if obstacle == nil && i >= sceneChecks {
			if err := t.mend(); err != nil {
				obstacle = cannotTell{fmt.Errorf("the cluster did not come to rest: %w", err)}
			}
		}
		err := obstacle
		if obstacle == nil {
			fmt.Fprintf(config.Progress, "checking that %s\n", c.duty)
			err = t.make(c, isChosen)
		}
		if ctx.Err() != nil {
			return report, context.Cause(ctx)
		}
		if err != nil && obstacle == nil && i < sceneChecks {
			obstacle = cannotTell{fmt.Errorf("it needs the check %s to pass", c.name)}
		}
		report.add(c, err)
	}
	return report, nil
}

func (r *Report) add(c check, err error) {
	result := Result{Name: c.name, Promise: c.promise, Duty: c.duty}
	switch {
	case err == nil:
		result.Verdict = Kept
		r.Kept++
	case errors.As(err, new(cannotTell)):
		result.Verdict = Unchecked
		result.Why = err.Error()
		r.Unchecked++
	default:
		result.Verdict = Broken
		result.Why = err.Error()
		r.Broken++
	}
	r.Results = append(r.Results, result)
}

func (r Report) String() string {
	var text strings.Builder
	for _, result := range r.Results {
		verdict := string(result.Verdict)
		if result.Verdict == Broken {
			verdict = "BROKEN"
		}
		fmt.Fprintf(&text, "%-10s %-12s %-3s %s\n",
			verdict, result.Name, result.Promise, result.Duty)
		for line := range strings.Lines(result.Why) {
			fmt.Fprintf(&text, "%28s%s\n", "", words.Printable(strings.TrimSpace(line)))
		}
	}
	fmt.Fprintf(&text, "\n%d kept, %d broken, %d unchecked. It never checks:\n",
		r.Kept, r.Broken, r.Unchecked)
	for _, each := range r.Beyond {
		fmt.Fprintf(&text, "  - %s\n", each)
	}
	return text.String()
}
