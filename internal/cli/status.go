package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

type statusCmd struct {
	// Strict lets a script stop at a warning. It is off because a cluster with warnings may still
	// serve. Turn it on before a step that needs full health, such as the next restart of an
	// upgrade. Nothing was measured. See journal/status.md for what a status rests on.
	Strict bool `help:"Exit with 5 if there is any warning."`
	operatorFlags
}

func (statusCmd) Help() string {
	return `Any one member can answer, even without a majority. The exit code is 3 if no ` +
		`leader answers,
or timestamps are refused.

The first word is the verdict:

    HEALTHY      everything is served, and there is no warning
    DEGRADED     everything is served, but a warning needs attention
    UNKNOWN      there is no evidence of whether something is served
    IMPAIRED     timestamps are served, but some keys are not
    UNAVAILABLE  timestamps are refused: no member leads, or the leader may not serve

Each range is counted as served, unavailable or unknown. The first two need evidence from the
storage nodes, and the output says how old that evidence may be.

    meridian status --addr 10.0.0.1:2379,10.0.0.2:2379
    meridian status --json | jq -r .leader`
}

var verdictColours = map[health.Verdict]colour{
	health.Healthy:     green,
	health.Degraded:    yellow,
	health.Unknown:     red,
	health.Impaired:    red,
	health.Unavailable: red,
}

func (c statusCmd) Run(ctx context.Context) error {
	var o health.Overview
	if err := c.api.Get(ctx, "/api/overview", &o); err != nil {
		return err
	}
	c.noteOwnCertificate(&o)
	switch err := present(c.operatorFlags, o, printOverview); {
	case err != nil:
		return err
	case o.Verdict == health.Unavailable:
		return cmdline.Unavailable(errors.New(o.Summary))
	case o.Leader == "":
		return cmdline.Unavailable(errors.New("no leader answers"))
	case c.Strict && len(o.Warnings) > 0:
		return cmdline.WithExitCode(errors.New(words.Count(len(o.Warnings), "warning")),
			cmdline.ExitWarnings)
	}
	return nil
}

// noteOwnCertificate is for the one certificate that no server watches.
func (c statusCmd) noteOwnCertificate(o *health.Overview) {
	id, _ := c.Identity() // It has been loaded once, and is nil without TLS.
	if expiry := id.Expiry(); id != nil && time.Now().After(expiry.Renewal.Due) {
		o.Notes = append(o.Notes, fmt.Sprintf("Your own certificate ends soon, at %s. Run "+
			"`meridian cert issue` into its directory.", expiry.At.Format(time.RFC3339)))
	}
	if err := id.UnreadableAuthorities(); err != nil {
		o.Notes = append(o.Notes, fmt.Sprintf("For this command, %v.", err))
	}
}

func printOverview(o health.Overview) {
	fmt.Printf("%s: %s.\n",
		verdictColours[o.Verdict].paint(strings.ToUpper(string(o.Verdict))), o.Summary)
	if o.Leader != "" {
		fmt.Println(survival(o))
	}
	if len(o.Warnings) > 0 {
		fmt.Println()
	}
	for _, w := range o.Warnings {
		fmt.Printf("%s %s\n    to do: %s\n", verdictColours[w.Verdict].paint("!"), w.Text, w.Remedy)
	}
	for _, note := range o.Notes {
		fmt.Printf("\nNote: %s\n", note)
	}
	fmt.Println()
	printMembers(o.Members)
	if o.FormatLevel != 0 {
		fmt.Printf("The members use format level %d.\n", o.FormatLevel)
	}
	printLeadership(o)
	if len(o.Network.Frontends) > 0 {
		fmt.Println()
		printFrontends(o)
	}
	printGatewaySummary(o.Gateways)
	if len(o.Zones) > 0 && o.Census != nil {
		fmt.Println()
		printZones(o.Zones)
	}
	if c := o.Census; c != nil && c.Stores > 0 {
		fmt.Println()
		t := newTable()
		t.row("Storage", fmt.Sprintf("%s in %s, %s used of %s",
			words.Count(c.Stores, "node"), words.Count(c.Racks, "rack"), words.Size(c.UsedBytes),
			words.Size(c.CapacityBytes)))
		t.row("Data", fmt.Sprintf("%s in %s", words.Size(c.Bytes), words.Count(c.Ranges, "range")))
		t.row("Ranges", describeAvailability(c))
		t.row("Moving", activity(c.Progress))
		t.Flush()
	}
	if o.Census != nil {
		printKeepers(o.Census.Keepers)
		printPromises(o.Census.Promises)
	}
}

func printKeepers(keepers []health.Keeper) {
	var listed []string
	for _, k := range keepers {
		listed = append(listed, fmt.Sprintf("%d (%s)", k.ID, k.State))
	}
	if len(listed) > 0 {
		fmt.Printf("\nKeepers of the roll, without data: %s\n", strings.Join(listed, ", "))
	}
}

// printPromises takes one line if they all hold.
func printPromises(promises []health.Promise) {
	if len(promises) == 0 {
		return // An earlier release does not say.
	}
	if !slices.ContainsFunc(promises, func(p health.Promise) bool { return !p.Holds }) {
		fmt.Println("\nEvery promise that depends on the nodes holds with these.")
		return
	}
	fmt.Println()
	t := newTable("PROMISE (see docs/writing-a-node.md)", "HOLDS WITH THESE NODES")
	defer t.Flush()
	for _, p := range promises {
		verdict := "yes"
		if len(p.Lacking) > 0 {
			verdict = "no: undeclared by " + words.Count(len(p.Lacking), "node")
		} else if !p.Holds {
			verdict = "no: there is no roll (see docs/recovery.md)"
		}
		t.row(p.Text, verdict)
	}
}

// survival says which further failures the cluster can survive, which it cannot, and which are not
// known.
func survival(o health.Overview) string {
	var can, cannot []string
	add := func(survives bool, yes, no string) {
		if survives {
			can = append(can, yes)
		} else {
			cannot = append(cannot, no)
		}
	}
	add(o.Survives.Members > 0, "any "+words.Count(o.Survives.Members, "member"), "a member")
	if o.Survives.StoresKnown {
		add(o.Survives.Stores > 0,
			"any "+words.Count(o.Survives.Stores, "storage node"), "a storage node")
		// Which racks the members are in is not recorded.
		rack := "any 1 rack that holds at most " + words.Count(o.Survives.Members, "member")
		add(o.Survives.Rack, rack, "a rack")
	} else if o.Keys == availability.Unavailable {
		cannot = append(cannot, "a storage node", "a rack")
	}
	if zones := oneZoneOf(o, health.Survivable); zones != "" {
		can = append(can, zones)
	}
	if zones := oneZoneOf(o, health.Unsurvivable); zones != "" {
		cannot = append(cannot, zones)
	}
	var sentences []string
	if len(can) > 0 {
		sentences = append(sentences, "It can still lose: "+strings.Join(can, "; ")+".")
	}
	if len(cannot) > 0 {
		sentences = append(sentences, "It cannot afford to lose: "+strings.Join(cannot, "; ")+".")
	}
	hasStorage := o.Census == nil || o.Stores > 0
	if hasStorage && !o.Survives.StoresKnown && o.Keys != availability.Unavailable {
		sentences = append(sentences,
			"It is not known whether it can lose a storage node or a rack.")
	}
	if zones := oneZoneOf(o, health.UnknownLoss); zones != "" {
		sentences = append(sentences, "It is not known whether it can lose "+zones+".")
	}
	return strings.Join(sentences, "\n")
}

func describeAvailability(c *health.Census) string {
	age := time.Duration(c.EvidenceAgeMillis) * time.Millisecond
	return fmt.Sprintf("%s served, %s unavailable, %s unknown, on evidence up to about %v old",
		humanize.Comma(int64(c.Served)), humanize.Comma(int64(c.Unavailable)),
		humanize.Comma(int64(c.Unknown)), age.Round(time.Second))
}

// activity describes what the planner is moving, and how long that should take.
func activity(p planner.Progress) string {
	text := "nothing"
	if p.Moves > 0 {
		text = words.Count(p.Moves, "range")
	}
	if p.BytesPerS > 0 {
		text += fmt.Sprintf(", copying at up to %s/s", words.Size(p.BytesPerS))
	}
	switch {
	case p.TimeLeft > 0:
		text += fmt.Sprintf("; %s to go, which takes %v at the recent rate of %s/s",
			words.Size(p.BytesLeft), p.TimeLeft, words.Size(p.FinishedBytesPerS))
	case p.BytesLeft > 0 && p.Moves > 0 && p.FinishedBytesPerS == 0:
		text += fmt.Sprintf("; %s to go, and no estimate until a copy has finished",
			words.Size(p.BytesLeft))
	}
	return text
}
