package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
)

type memberPreferCmd struct {
	Member string   `arg:"" optional:"" help:"The member that should lead."`
	Zones  []string `placeholder:"ZONE" help:"The zones in which the leader should be, the best first."`
	// None lets the quality of the links alone choose the leader again. It is off because the
	// command is for naming a member, so turn it on only to undo that. Nothing was measured, and
	// there is no journal entry.
	None bool `help:"Withdraw the preference."`
	operatorFlags
}

func (memberPreferCmd) Help() string {
	return `Leadership moves to the member within seconds. It moves away while the member is down,
slow or losing packets, and returns afterwards. A long but steady round trip does not move it away.
'meridian status' shows the preference.

With --zones, a failover follows the same order. A member in any other zone leads only while no
member in these zones can.

    meridian member prefer b
    meridian member prefer --zones east,west
    meridian member prefer --none`
}

func (c memberPreferCmd) Run(ctx context.Context) error {
	request := admin.Preference{Member: c.Member, Zones: strings.Join(c.Zones, ",")}
	namesBoth := request.Member != "" && request.Zones != ""
	if namesBoth || c.None != (request == admin.Preference{}) {
		return cmdline.BadInput(errors.New("give either a member's name, or --zones, or --none"))
	}
	order, err := zone.ParseOrder(request.Zones)
	if err != nil {
		return cmdline.BadInput(fmt.Errorf("--zones: %w", err))
	}
	return act(ctx, c.operatorFlags, "/api/prefer", request, func(p admin.Preference) {
		switch {
		case p.Zones != "":
			fmt.Printf("The leader will be in %s, and elsewhere only while no member there can "+
				"lead.\n", order.Join(", else in "))
		case p.Member == "":
			fmt.Println("No member is preferred, and the leader stays where it is.")
		default:
			fmt.Printf("Member %s will lead whenever it is healthy.\n", p.Member)
		}
	})
}

func printLeadership(o health.Overview) {
	if c := o.Network.LastChange; c != nil {
		ago := time.Duration(c.AgoSeconds) * time.Second
		fmt.Printf("Leadership last moved from %s to %s, %v ago: %s.\n",
			c.From, c.To, ago, c.Reason)
	}
	printLeaderZones(o)
	preferred := o.Network.Preferred
	isPreferred := func(m health.Member) bool { return m.Name == preferred }
	switch {
	case preferred == "":
		// No member is preferred, which is the default and needs no mention.
	case preferred == o.Leader:
		fmt.Printf("Member %s is the preferred leader, and leads.\n", preferred)
	case slices.ContainsFunc(o.Members, isPreferred):
		fmt.Printf("Member %s is the preferred leader, and will lead once it has been healthy "+
			"for a while.\n", preferred)
	default:
		fmt.Printf(
			"The preferred leader, %s, is no longer a member: see `meridian member prefer`.\n",
			preferred)
	}
}

func printLeaderZones(o health.Overview) {
	order := o.Network.PreferredZones
	if len(order) == 0 {
		return
	}
	fmt.Printf("The members' leader should be in %s.", order.Join(", else in "))
	for _, m := range o.Members {
		if m.Name == o.Leader && m.Status != nil {
			fmt.Printf(" It is in %s.", cmp.Or(m.Status.Zone, "no zone"))
		}
	}
	fmt.Println()
}

// printFrontends prints a row for each frontend, with the round trip and the packet loss of its
// quorum checks to each member.
func printFrontends(o health.Overview) {
	headings := []any{"FRONTEND", "ROLE", "TIMESTAMPS/S"}
	for _, m := range o.Members {
		headings = append(headings, "TO "+m.Name+": RTT, LOSS")
	}
	t := newTable(append(headings, "NOTE")...)
	defer t.Flush()
	for _, f := range o.Network.Frontends {
		cells := []any{f.Name, f.Role, humanize.Comma(int64(f.TimestampsPerS))}
		for _, m := range o.Members {
			cells = append(cells, linkCell(f, m.Name))
		}
		var note string
		if !f.Reporting {
			cells[2] = "unknown"
			ago := (time.Duration(f.HeardAgoMillis) * time.Millisecond).Round(time.Second)
			note = fmt.Sprintf("no report to %s for %v", o.Network.SeenBy, ago)
		} else if f.Via != "" {
			note = "also polls through " + f.Via
		}
		t.row(append(cells, note)...)
	}
}

func linkCell(f linkmap.Frontend, member string) string {
	i := slices.IndexFunc(f.Links, func(l linkmap.LinkView) bool { return l.Member == member })
	switch {
	case f.Name == member:
		return ""
	case i < 0 || f.Links[i].State == linkmap.Unknown:
		return "unknown"
	case f.Links[i].State == linkmap.Silent:
		return "SILENT"
	}
	l := f.Links[i]
	cell := fmt.Sprintf("%.1f ms, %.0f%%", l.RoundTripMillis, 100*l.Loss)
	if l.NoDatagrams {
		cell += " TCP ONLY"
	}
	if l.Degraded() {
		cell += " " + strings.ToUpper(string(l.State))
	}
	return cell
}
