package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/recovery"
)

// generationFlags are taken by the commands that start a new generation.
type generationFlags struct {
	Stores []string `placeholder:"HOST:PORT" help:"Storage nodes to ask too, if none that is on record is left."`
	DryRun bool     `help:"Print the plan, and change nothing."`
	yesFlag
}

// agree shows a plan to whoever must confirm it, and asks.
func (f generationFlags) agree(ctx context.Context, plan recovery.Plan) error {
	if !f.Yes {
		printPlan(os.Stderr, plan)
	}
	return f.confirm(ctx, "This ends the old group for good. Go on?")
}

func printPlan(out io.Writer, p recovery.Plan) {
	fmt.Fprintf(out, "Cluster %d, generation %d, from %s as of %s.\n", p.Cluster, p.Generation, p.Source, p.SourceTime.Format(time.RFC3339))
	fmt.Fprintf(out, "Heard from %s and %s.\n", admin.Count(p.Members, "member"), admin.Count(p.Nodes, "storage node"))
	fmt.Fprintf(out, "Timestamps start above %d (%s), and IDs above %d.\n\nNot guaranteed:\n",
		p.Timestamp, time.UnixMilli(p.Timestamp.Millis()).UTC().Format(time.RFC3339), p.ID)
	for _, caveat := range p.Caveats {
		fmt.Fprintf(out, "  - %s\n", caveat)
	}
	fmt.Fprintln(out)
}

type recoverCmd struct {
	operatorFlags
	generationFlags
}

func (recoverCmd) Help() string {
	return `First start every member and storage node that is left, as before. The new generation takes the best log among them, and works out its own floors for time and IDs. It is refused while the group has a leader.

    meridian recover --addr 10.0.0.1:2379 --dry-run
    meridian recover --addr 10.0.0.1:2379`
}

func (c recoverCmd) Run(ctx context.Context) error {
	request := admin.Recover{DryRun: c.DryRun, Members: c.Addr, Nodes: c.Stores}
	if !c.DryRun && !c.Yes {
		var plan recovery.Plan
		if err := c.api.Post(ctx, "/api/recover", admin.Recover{DryRun: true, Members: c.Addr, Nodes: c.Stores}, &plan); err != nil {
			return err
		}
		if err := c.agree(ctx, plan); err != nil {
			return err
		}
	}
	// The member surveys afresh, however long the question was left open.
	return act(ctx, c.operatorFlags, "/api/recover", request, func(plan recovery.Plan) {
		if c.DryRun || c.Yes {
			printPlan(os.Stdout, plan)
		}
		if !c.DryRun {
			fmt.Println("The group serves again. Each lost member gets its vote back once it is started as before, even with an empty directory; " +
				"or use `meridian member replace`. Do that soon, and take a backup.")
		}
	})
}
