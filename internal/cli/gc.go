package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/cmdline"
)

type gcCmd struct {
	Show    gcShowCmd    `cmd:"" default:"withargs" help:"Show the safe point, and who holds it back."`
	Set     gcSetCmd     `cmd:"" help:"Set how long old versions are kept."`
	Off     gcOffCmd     `cmd:"" help:"Stop the safe point where it is."`
	Hold    gcHoldCmd    `cmd:"" help:"Keep a snapshot readable, as for a backup of the data."`
	Release gcReleaseCmd `cmd:"" help:"End such a hold."`
}

func (gcCmd) Help() string {
	return `Old versions are deleted once the safe point has passed them. That stays one lifetime
behind the present, and below every running transaction and every hold.

    meridian gc
    meridian gc set --lifetime 4h
    meridian gc hold nightly 471695224012800000 --for 6h`
}

type gcShowCmd struct{ operatorFlags }

func (c gcShowCmd) Run(ctx context.Context) error {
	return show(ctx, c.operatorFlags, "/api/gc", printGC)
}

type gcSetCmd struct {
	Lifetime *time.Duration `placeholder:"TIME" help:"How long every snapshot stays readable."`
	MaxHold  *time.Duration `placeholder:"TIME" help:"How much longer a running transaction can keep its snapshot."`
	operatorFlags
	yesFlag
}

func (c gcSetCmd) Run(ctx context.Context) error {
	if c.Lifetime == nil && c.MaxHold == nil {
		return cmdline.BadInput(errors.New("give --lifetime or --max-hold"))
	}
	if err := c.confirmShortening(ctx); err != nil {
		return err
	}
	change := admin.GCChange{Lifetime: c.Lifetime, MaxHold: c.MaxHold}
	return act(ctx, c.operatorFlags, "/api/gc", change, printGC)
}

// confirmShortening asks before a change that deletes versions which would otherwise be kept.
func (c gcSetCmd) confirmShortening(ctx context.Context) error {
	if c.Lifetime != nil && *c.Lifetime <= 0 {
		return cmdline.BadInput(
			errors.New("--lifetime must be positive: to stop, run `meridian gc off`"))
	}
	var present admin.GC
	if err := c.api.Get(ctx, "/api/gc", &present); err != nil {
		return err
	}
	var effects string
	if c.Lifetime != nil && (!present.IsOn() || *c.Lifetime < present.Lifetime) {
		effects += fmt.Sprintf("Versions that were replaced over %v ago will be deleted. ",
			*c.Lifetime)
	}
	if c.MaxHold != nil && *c.MaxHold >= 0 && *c.MaxHold < present.MaxHold {
		effects += fmt.Sprintf("Transactions that outlast the lifetime by over %v will fail. ",
			*c.MaxHold)
	}
	if effects == "" {
		return nil
	}
	return c.confirm(ctx, "%sGo on?", effects)
}

type gcOffCmd struct{ operatorFlags }

func (c gcOffCmd) Run(ctx context.Context) error {
	change := admin.GCChange{Lifetime: new(time.Duration)}
	return act(ctx, c.operatorFlags, "/api/gc", change, printGC)
}

type gcHoldCmd struct {
	Name      string        `arg:"" help:"A name for the hold. Use it again to renew or move the hold."`
	Timestamp uint64        `arg:"" help:"The snapshot's timestamp, as from 'meridian timestamp'."`
	For       time.Duration `required:"" placeholder:"TIME" help:"How long the hold lasts."`
	operatorFlags
}

func (c gcHoldCmd) Run(ctx context.Context) error {
	hold := admin.GCHoldRequest{
		Service: c.Name, Timestamp: timestamp.Timestamp(c.Timestamp), For: c.For,
	}
	return act(ctx, c.operatorFlags, "/api/gc/hold", hold, printGC)
}

type gcReleaseCmd struct {
	Name string `arg:"" help:"The hold's name."`
	operatorFlags
}

func (c gcReleaseCmd) Run(ctx context.Context) error {
	var present admin.GC
	if err := c.api.Get(ctx, "/api/gc", &present); err != nil {
		return err
	}
	isNamed := func(hold admin.GCHold) bool { return hold.IsService && hold.Holder == c.Name }
	if !slices.ContainsFunc(present.Holds, isNamed) {
		return cmdline.BadInput(
			fmt.Errorf("no service has a hold named %q: see `meridian gc`", c.Name))
	}
	return act(ctx, c.operatorFlags, "/api/gc/release", admin.GCRelease{Service: c.Name}, printGC)
}

func printGC(state admin.GC) {
	if state.IsOn() {
		fmt.Printf("Lifetime    %v, and up to %v more for a running transaction\n",
			state.Lifetime, state.MaxHold)
	} else {
		fmt.Println("Lifetime    none: old versions are kept until `meridian gc set --lifetime 4h`")
	}
	fmt.Println("Safe point ", withTime(state.SafePoint))
	fmt.Println("Cleared    ", withTime(state.Cleared))
	if state.HeldBy != "" {
		fmt.Println("Held back  ", state.HeldBy)
	}
	if state.HeldBy != "" && state.Overdue > 0 {
		fmt.Println("Overdue    ", state.Overdue.Round(time.Second))
	}
	if len(state.Holds) == 0 {
		return
	}
	fmt.Println()
	holds := newTable("HOLDER", "AT", "ENDS")
	for _, hold := range state.Holds {
		ends := "with its transaction"
		if hold.HasLapsed {
			ends = "has lapsed: its snapshot was collected, so release it"
		} else if hold.Left != nil {
			ends = "in " + hold.Left.String()
		} else if hold.IsService {
			ends = "when it is released"
		}
		holds.row(hold.Holder, withTime(hold.Timestamp), ends)
	}
	holds.Flush()
}

func withTime(ts timestamp.Timestamp) string {
	if ts == 0 {
		return "none yet"
	}
	return fmt.Sprintf("%d (%s)", ts, ts.Time().UTC().Format(time.RFC3339))
}
