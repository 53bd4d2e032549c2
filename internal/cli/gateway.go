package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/ledgerline/meridian/internal/api/gateways"
	"github.com/ledgerline/meridian/internal/api/words"
)

type gatewayCmd struct {
	List gatewayListCmd `cmd:"" help:"List the gateways, with the waits that they measure."`
}

func (gatewayCmd) Help() string {
	return `Each gateway that uses Meridian's own client reports on itself every few seconds, and the
figures are of that time. Only its source and its frontend are not its own word. PD's clients and
those of release 0.2.0 do not report.

    meridian gateway list
    meridian gateway list --slowest --limit 10`
}

type gatewayListCmd struct {
	// Slowest finds the gateways that wait longest. It is off because a list by name keeps its
	// order, so turn it on when timestamps are slow. It gains no speed. See
	// journal/gateway-reports.md.
	Slowest bool `help:"Begin with the highest p99 wait, and not by name."`
	Limit   uint `placeholder:"N" help:"At most this many gateways."`
	operatorFlags
}

func (c gatewayListCmd) Run(ctx context.Context) error {
	var fleet gateways.Fleet
	if err := c.api.Get(ctx, gateways.Path, &fleet); err != nil {
		return err
	}
	if c.Slowest {
		slices.SortStableFunc(fleet.Gateways, func(a, b gateways.Gateway) int {
			return cmp.Compare(b.P99WaitMillis, a.P99WaitMillis)
		})
	}
	if c.Limit > 0 {
		fleet.Gateways = fleet.Gateways[:min(c.Limit, uint(len(fleet.Gateways)))]
	}
	return present(c.operatorFlags, fleet, printGateways)
}

func printGatewaySummary(s gateways.Summary) {
	if len(s.Slowest) == 0 {
		return
	}
	slowest := s.Slowest[0]
	fmt.Printf("\nThe typical p99 wait of %s is %s, and the highest is %s, at %q.\n",
		words.Count(s.Count, "gateway"), waitCell(s.TypicalP99Millis),
		waitCell(slowest.P99WaitMillis), slowest.Name)
}

func printGateways(fleet gateways.Fleet) {
	t := newTable("GATEWAY", "SOURCE", "ZONE", "VERSION", "FRONTEND", "REQUESTS/S",
		"MEDIAN", "P99", "LONGEST", "FAILING NODES")
	for _, g := range fleet.Gateways {
		var failing []string
		for _, f := range g.Failing {
			failing = append(failing, fmt.Sprint(f.Node))
		}
		t.row(g.Name, g.Source, g.Zone, g.Version, g.Frontend,
			humanize.CommafWithDigits(g.RequestsPerS, 1), waitCell(g.MedianWaitMillis),
			waitCell(g.P99WaitMillis), waitCell(g.LongestWaitMillis), strings.Join(failing, ","))
	}
	t.Flush()
	if len(fleet.Unanswered) > 0 {
		fmt.Fprintf(os.Stderr, "Any gateways of %s are missing. Each is down, cut off from the "+
			"member that was asked, or of release 0.2.0: see `meridian status`.\n",
			words.List("frontend", fleet.Unanswered))
	}
}

// waitCell is empty if no request has waited.
func waitCell(millis float64) string {
	if millis == 0 {
		return ""
	}
	return fmt.Sprintf("%.2f ms", millis)
}
