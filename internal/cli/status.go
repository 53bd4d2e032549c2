package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/planner"
)

type statusCmd struct {
	Strict bool `help:"Exit with 5 if there is any warning."`
	operatorFlags
}

func (statusCmd) Help() string {
	return `Any one member can answer, also without a majority. The exit code is 3 if none leads.

    meridian status --addr 10.0.0.1:2379,10.0.0.2:2379
    meridian status --json | jq -r .leader`
}

var verdictColours = map[admin.Verdict]colour{admin.Healthy: green, admin.Degraded: yellow, admin.Impaired: red, admin.Unavailable: red}

func (c statusCmd) Run(ctx context.Context) error {
	var o admin.Overview
	if err := c.api.Get(ctx, "/api/overview", &o); err != nil {
		return err
	}
	switch err := present(c.operatorFlags, o, printOverview); {
	case err != nil:
		return err
	case o.Verdict == admin.Unavailable:
		return Unavailable(errors.New("no member leads"))
	case c.Strict && len(o.Warnings) > 0:
		return exitError{errors.New(admin.Count(len(o.Warnings), "warning")), exitWarnings}
	}
	return nil
}

func printOverview(o admin.Overview) {
	fmt.Printf("%s: %s.\n", verdictColours[o.Verdict].paint(strings.ToUpper(string(o.Verdict))), o.Summary)
	if o.Leader != "" {
		fmt.Println(survival(o))
	}
	if len(o.Warnings) > 0 {
		fmt.Println()
	}
	for _, w := range o.Warnings {
		fmt.Printf("%s %s\n    to do: %s\n", verdictColours[w.Verdict].paint("!"), w.Text, w.Remedy)
	}
	fmt.Println()
	printMembers(o.Members)
	if c := o.Census; c != nil && c.Stores > 0 {
		fmt.Println()
		t := newTable()
		t.row("Storage", fmt.Sprintf("%s in %s, %s used of %s",
			admin.Count(c.Stores, "node"), admin.Count(c.Racks, "rack"), admin.Size(c.UsedBytes), admin.Size(c.CapacityBytes)))
		t.row("Data", fmt.Sprintf("%s in %s", admin.Size(c.Bytes), admin.Count(c.Ranges, "range")))
		t.row("Moving", activity(c.Progress))
		t.Flush()
	}
}

func survival(o admin.Overview) string {
	var can, cannot []string
	add := func(survives bool, yes, no string) {
		if survives {
			can = append(can, yes)
		} else {
			cannot = append(cannot, no)
		}
	}
	add(o.Survives.Members > 0, "any "+admin.Count(o.Survives.Members, "member"), "a member")
	if o.Ranges > 0 {
		add(o.Survives.Stores > 0, "any "+admin.Count(o.Survives.Stores, "storage node"), "a storage node")
		add(o.Survives.Rack, "any 1 rack of storage nodes", "a rack")
	}
	var sentences []string
	if len(can) > 0 {
		sentences = append(sentences, "It can still lose: "+strings.Join(can, "; ")+".")
	}
	if len(cannot) > 0 {
		sentences = append(sentences, "It cannot afford to lose: "+strings.Join(cannot, "; ")+".")
	}
	return strings.Join(sentences, "\n")
}

func activity(p planner.Progress) string {
	text := "nothing"
	if p.Moves > 0 {
		text = admin.Count(p.Moves, "range")
	}
	if p.BytesPerS > 0 {
		text += fmt.Sprintf(", copying at up to %s/s", admin.Size(p.BytesPerS))
	}
	if p.TimeLeft > 0 {
		text += fmt.Sprintf("; %s and about %v to go", admin.Size(p.BytesLeft), p.TimeLeft)
	}
	return text
}
