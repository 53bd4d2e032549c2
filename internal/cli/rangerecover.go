package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/rebuild"
)

const (
	rangeRecoverPath = "/api/ranges/recover"
	// recoverEvery is the pause between attempts, each of which asks every storage node.
	recoverEvery = time.Second
	// recoverTimeout is how long the attempts may go on without rebuilding anything. It has room
	// for a change of leader and a storage node's restart.
	recoverTimeout = 2 * time.Minute
)

type rangeRecoverCmd struct {
	Nodes []rangemap.NodeID `arg:"" optional:"" name:"node" help:"The nodes whose disks are lost. By default, all that are silent."`
	// DryRun shows the loss at no risk. It is off because the command asks before it acts anyway.
	// Turn it on to rehearse, or in a script. Nothing was measured. See journal/range-recover.md.
	DryRun bool `help:"Only list what would be rebuilt."`
	// AcceptTotalLoss brings keys back into service that may have no current replica, so there is
	// no gain to measure. It is off because they begin empty or out of date, for good. Turn it on
	// only once none of their disks can return. See journal/range-recover.md.
	AcceptTotalLoss bool              `help:"Go on even if some keys may have no current replica left."`
	SwitchedOff     []rangemap.NodeID `placeholder:"NODE" help:"Lost nodes whose machines you have seen to be off or destroyed. The command says when it needs this."`
	yesFlag
	operatorFlags
}

func (rangeRecoverCmd) Help() string {
	return `This command can lose acknowledged writes. Use it only if the nodes' disks are lost for
good. If a node can come back with its disk, bring it back instead: that loses nothing. Nodes that
are only cut off or suspended stop serving the keys before those are rebuilt. For that, the command
waits for 45 to 60 s after it has given them up. A repeated run may wait again.

Each span of keys that has no majority becomes a new range, made from its best surviving replica.
That replica may lack the last acknowledged writes, so check those spans afterwards. The lost nodes
can never return. Every other storage node must answer, since it may hold a better replica. If the
command is interrupted, run it again.

If some keys may have no up-to-date replica left, the command changes nothing, unless you add
--accept-total-loss. Those keys then begin empty, or from an outdated replica if there is one.

A lost node that was only suspended is stopped by its notaries when it wakes. If too many of those
are lost as well, the command changes nothing until you have switched that machine off, and named
it with --switched-off.

    meridian range recover --dry-run
    meridian range recover 4 7`
}

func (c rangeRecoverCmd) Run(ctx context.Context) error {
	request := rebuild.Request{Nodes: c.Nodes, DryRun: true, AcceptTotalLoss: c.AcceptTotalLoss}
	request.SwitchedOff = c.SwitchedOff
	var plan admin.RangeRecovery
	if err := c.api.Post(ctx, rangeRecoverPath, request, &plan); err != nil {
		return err
	}
	if c.DryRun || plan.Done {
		return present(c.operatorFlags, plan, func(plan admin.RangeRecovery) {
			printRecoveryPlan(os.Stdout, plan)
		})
	}
	// The plan is shown in any case. If the command is killed, it is the only list of the losses.
	planOutput := os.Stdout
	if c.JSON {
		planOutput = os.Stderr
	}
	printRecoveryPlan(planOutput, plan)
	if slices.ContainsFunc(plan.Spans, isTotalLoss) && !c.AcceptTotalLoss {
		return cmdline.Refused(errors.New("nothing was changed, since some keys may have no " +
			"current replica: bring back one of their nodes, or add --accept-total-loss"))
	}
	if len(plan.MustBeOff) > 0 {
		return cmdline.Refused(errors.New("nothing was changed, since " +
			rebuild.AskToSwitchOff(plan.MustBeOff, c.SwitchedOff)))
	}
	err := c.confirm(ctx, "Give up %s for good, and rebuild %s?",
		lostNodes(plan), words.Count(len(plan.Spans), "span"))
	if err != nil {
		return err
	}
	request.Nodes = plan.Lost
	request.DryRun = false
	request.Generation = plan.Generation
	request.AcceptTotalLoss = slices.ContainsFunc(plan.Spans, isTotalLoss)
	request.Consent = plan.Consent
	result, err := c.rebuild(ctx, request, plan)
	// An unfinished run lists its keys too, since the next will not find those that it has rebuilt.
	printErr := present(c.operatorFlags, result, func(result admin.RangeRecovery) {
		printRecovered(result, plan)
	})
	if err != nil {
		// Do not wrap the cause with %w. Its exit code could mean "nothing was changed", which may
		// no longer be true.
		return fmt.Errorf("the recovery is not finished, so run the command again: %v", err)
	}
	return printErr
}

// rebuild repeats the request until the leader says that it is done. It returns every span that any
// answer has listed, and not only those marked as rebuilt, because an attempt whose answer was lost
// may have rebuilt some.
func (c rangeRecoverCmd) rebuild(
	ctx context.Context, request rebuild.Request, plan admin.RangeRecovery,
) (admin.RangeRecovery, error) {
	result := admin.RangeRecovery{Lost: plan.Lost, Spans: plan.Spans}
	result.Locked = plan.Locked
	result.Unsearched = plan.Unsearched
	listed := map[string]bool{}
	for _, span := range plan.Spans {
		listed[lossName(span)] = true
	}
	var lastWait time.Duration
	var lastRefusal string
	for progressedAt := time.Now(); ; time.Sleep(recoverEvery) {
		var answer admin.RangeRecovery
		err := c.api.Post(ctx, rangeRecoverPath, request, &answer)
		if answer.NeedsConsent {
			err = checkWithinPlan(plan, answer)
			if err == nil {
				request.Consent = answer.Consent
			}
			answer.Spans = nil // None was rebuilt.
		}
		for _, span := range answer.Spans {
			if name := lossName(span); !listed[name] {
				listed[name] = true
				result.Spans = append(result.Spans, span)
			}
		}
		result.Locked = appendNew(result.Locked, answer.Locked)
		result.Unsearched = appendNew(result.Unsearched, answer.Unsearched)
		result.Rebuilt = result.Rebuilt || answer.Rebuilt || answer.Done
		result.Done = answer.Done
		// A wait or a rebuild shows that some attempt has given them up, even an unseen one.
		result.GaveUp = result.GaveUp || answer.GaveUp || answer.Wait > 0 || answer.Rebuilt
		switch {
		case answer.Done:
			return result, nil
		case ctx.Err() != nil:
			return result, errors.New("it was interrupted")
		case err != nil && httpjson.StatusOf(err) == http.StatusBadRequest:
			return result, err
		case answer.Wait > 0 || (answer.Rebuilt && len(answer.Spans) > 0):
			progressedAt = time.Now()
		case time.Since(progressedAt) > recoverTimeout && err != nil:
			return result, err
		case time.Since(progressedAt) > recoverTimeout:
			return result, errors.New("some keys still have no route: see `meridian status`")
		}
		if err != nil && ExitCode(err) == cmdline.ExitRefused && err.Error() != lastRefusal {
			lastRefusal = err.Error()
			fmt.Fprintf(os.Stderr, "Held up: %s.\n", lastRefusal)
		}
		if answer.GaveUp {
			fmt.Fprintf(os.Stderr, "Gave up %s for good. Rebuilding the keys.\n", lostNodes(answer))
		}
		// A new leader begins the wait again.
		if answer.Wait > lastWait {
			fmt.Fprintf(os.Stderr, "Waiting %v, so that lost nodes which still run stop serving.\n",
				answer.Wait.Round(time.Second))
			if answer.TimedBy != 0 {
				fmt.Fprintf(os.Stderr, "Node %d times this wait. If it takes much longer, stop "+
					"that node, or revoke its certificate.\n", answer.TimedBy)
			}
		}
		if err == nil {
			lastWait = answer.Wait
		}
	}
}

// checkWithinPlan refuses a total loss that the operator has not confirmed.
func checkWithinPlan(plan, answer admin.RangeRecovery) error {
	span := rebuild.Unplanned(partsOf(plan), partsOf(answer))
	if span == nil {
		return nil
	}
	return cmdline.Refused(fmt.Errorf("the keys %s would lose more than the plan said: "+
		"bring back one of their nodes, or check a new plan", keytext.Span(span.Start, span.End)))
}

func partsOf(answer admin.RangeRecovery) (parts []rebuild.Part) {
	for _, span := range answer.Spans {
		part := rebuild.Part{TotalLoss: span.TotalLoss}
		part.Span = pdext.Span{Start: span.Start, End: span.End}
		if span.Node != 0 {
			part.Source = &pdext.Survivor{Node: span.Node, Range: span.Range}
		}
		parts = append(parts, part)
	}
	return parts
}

// lossName is the same for two spans only if they have the same keys, and lose as much.
func lossName(span admin.DeadSpan) string {
	return fmt.Sprint(keytext.Span(span.Start, span.End), span.TotalLoss, span.Node == 0)
}

// appendNew appends the items that do not print like one that the list has.
func appendNew[T any](list, items []T) []T {
	listed := map[string]bool{}
	for _, item := range list {
		listed[fmt.Sprint(item)] = true
	}
	for _, item := range items {
		if !listed[fmt.Sprint(item)] {
			list = append(list, item)
		}
	}
	return list
}

func isTotalLoss(span admin.DeadSpan) bool { return span.TotalLoss }

func lostNodes(plan admin.RangeRecovery) string {
	if len(plan.Lost) == 0 {
		return "the removed nodes"
	}
	return words.List("node", plan.Lost)
}

func printRecoveryPlan(w io.Writer, plan admin.RangeRecovery) {
	switch {
	case plan.Done:
		fmt.Fprintln(w,
			"No range needs it: every key has a majority of replicas that are not lost.")
		return
	case len(plan.Spans) == 0:
		fmt.Fprintln(w, "No keys need rebuilding, but some have yet to elect a leader and "+
			"report, or an interrupted run has yet to clean up.")
		return
	}
	fmt.Fprintf(w, "Without %s, these keys have no majority:\n\n", lostNodes(plan))
	printDeadSpans(w, plan.Spans)
	printDependents(w, plan.Locked, plan.Unsearched)
	fmt.Fprintln(w, "\nA transaction that wrote to these keys may be left half done.")
	fmt.Fprintln(w, "A lost node that is only cut off or suspended is given up too, with the "+
		"writes that it alone has.")
	if slices.ContainsFunc(plan.Spans, isTotalLoss) {
		fmt.Fprintln(w, "Keys that may have no current replica need --accept-total-loss.")
	}
	if len(plan.MustBeOff) > 0 {
		fmt.Fprintf(w, "You must switch off %s first, and say so with --switched-off.\n",
			words.List("node", plan.MustBeOff))
	}
}

func printDeadSpans(w io.Writer, spans []admin.DeadSpan) {
	t := newTableOn(w, "KEYS", "REBUILT FROM", "WHAT IS LOST")
	defer t.Flush()
	for _, span := range spans {
		source := fmt.Sprintf("range %d on node %d", span.Range, span.Node)
		loss := "perhaps the last writes"
		switch {
		case span.Node == 0:
			source = "nothing"
			loss = "ALL DATA: the keys begin empty"
		case span.TotalLoss:
			loss = "ALL WRITES since that replica left its range, if it has left"
		case span.Behind:
			loss = "all writes since that replica fell behind"
		}
		if span.Learner {
			source += ", a learner"
		}
		t.row(keytext.Span(span.Start, span.End), source, loss)
	}
}

func printDependents(w io.Writer, locked []keytext.Key, unsearched []admin.Unsearched) {
	if len(locked) > 0 {
		fmt.Fprintln(w, "\nThese other keys may lose a write too, since they have a lock whose "+
			"primary key is in those spans:")
	}
	for _, key := range locked {
		fmt.Fprintf(w, "    \"%s\"\n", key)
	}
	for _, u := range unsearched {
		fmt.Fprintf(w, "\nNode %d did not finish its search for locks, so any of its keys in %s "+
			"may lose a write too.\n", u.Node, keytext.Span(u.From, nil))
	}
}

// printRecovered reports a run. The result's lists begin with those of the plan, which were shown
// before the command began, so it lists only the rest.
func printRecovered(result, plan admin.RangeRecovery) {
	if unplanned := result.Spans[len(plan.Spans):]; len(unplanned) > 0 {
		fmt.Println("These keys turned out to need it too:")
		printDeadSpans(os.Stdout, unplanned)
	}
	printDependents(os.Stdout,
		result.Locked[len(plan.Locked):], result.Unsearched[len(plan.Unsearched):])
	if !result.Done {
		return
	}
	fmt.Printf("Rebuilt %s, and every key has a route.\n", words.Count(len(result.Spans), "span"))
	fmt.Println(
		"Each new range has only one replica: " +
			"`meridian status` shows when the others have been added.")
	fmt.Println("Check the keys above against your own records, and take a `meridian backup`.")
}
