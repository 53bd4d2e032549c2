package failover

import (
	"cmp"
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/lab/bench/load"
)

const (
	panelWidth   = 280.0
	panelHeight  = 190.0
	panelsPerRow = 3
	marginLeft   = 52.0
	marginTop    = 28.0
	plotWidth    = panelWidth - marginLeft - 12
	plotHeight   = panelHeight - marginTop - 32
	headerHeight = 44.0

	// The vertical axis is logarithmic, from 0.1 ms to 10 s.
	lowestDecade = -1
	decades      = 5

	// chartLeadIn is how much of the time before a fault is drawn.
	chartLeadIn = 500 * time.Millisecond

	// These colours are legible on both a light and a dark page.
	chartStyle = `text{font:11px system-ui,sans-serif;fill:#7d8590}.title{font-size:13px;font-weight:600}` +
		`line{stroke:#7d8590;stroke-opacity:.25}.strike{stroke-opacity:1;stroke-dasharray:3 3}` +
		`polyline{fill:none;stroke-width:2;stroke-linejoin:round}polyline.p99{stroke:#2f81f7}polyline.worst{stroke:#e3742f}` +
		`tspan.p99{fill:#2f81f7}tspan.worst{fill:#e3742f}rect{fill:#7d8590;fill-opacity:.12}`
)

// Chart draws an SVG with one panel for each kind of fault that took a node away or made one sick.
// A panel shows the gateways' waits through the worst fault of that kind.
func (r Report) Chart(conditions string) string {
	outages := slices.DeleteFunc(slices.Clone(r.Kinds), func(o Outcome) bool {
		return !kindNamed(o.Kind).outage()
	})
	rows := (len(outages) + panelsPerRow - 1) / panelsPerRow
	var svg strings.Builder
	fmt.Fprintf(&svg,
		`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %[1]g %[2]g" width="%[1]g" height="%[2]g">`+"\n",
		panelWidth*panelsPerRow, headerHeight+panelHeight*float64(rows))
	fmt.Fprintf(&svg, "<style>%s</style>\n", chartStyle)
	svg.WriteString(
		`<text class="title" x="8" y="16">The <tspan class="worst">longest</tspan> and the ` +
			`<tspan class="p99">p99</tspan> wait for a timestamp, in each 100 ms around the worst fault of its kind</text>` + "\n")
	fmt.Fprintf(&svg, `<text x="8" y="33">%s</text>`+"\n", html.EscapeString(conditions))
	for i, o := range outages {
		fmt.Fprintf(&svg, `<g transform="translate(%g %g)">`+"\n",
			marginLeft+panelWidth*float64(i%panelsPerRow),
			headerHeight+marginTop+panelHeight*float64(i/panelsPerRow))
		o.draw(&svg)
		svg.WriteString("</g>\n")
	}
	return svg.String() + "</svg>\n"
}

func (o Outcome) draw(svg *strings.Builder) {
	worst := slices.MaxFunc(o.Faults, func(a, b Fault) int {
		return cmp.Compare(a.StallMs, b.StallMs)
	})
	held := worst.MendedAt.Sub(worst.At)
	after := held
	if worst.Sick != nil {
		after += reactionTime // Some waits end only with the fault.
	}
	x := func(since time.Duration) float64 {
		return plotWidth * float64(since+chartLeadIn) / float64(chartLeadIn+after)
	}
	y := func(ms float64) float64 {
		return plotHeight * (1 - min(max((math.Log10(ms)-lowestDecade)/decades, 0), 1))
	}

	fmt.Fprintf(svg, `<text class="title" y="-10">%s: %.0f ms</text>`+"\n",
		strings.ReplaceAll(o.Kind, "-", " "), worst.StallMs)
	if worst.Sick != nil {
		fmt.Fprintf(svg, `<rect x="%.1f" width="%.1f" height="%g"/>`+"\n",
			x(0), x(held)-x(0), plotHeight)
		fmt.Fprintf(svg, `<text x="%.1f" y="%g">p99 %.1f ms, against %.1f ms</text>`+"\n",
			x(0)+4, plotHeight-4, worst.Sick.During.P99Ms, worst.Sick.Quiet.P99Ms)
	}
	labels := [decades + 1]string{"0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s"}
	for decade, label := range labels {
		fmt.Fprintf(svg,
			`<line x2="%g" y1="%.1[2]f" y2="%.1[2]f"/><text x="-6" y="%.1[2]f" dy="4" text-anchor="end">%[3]s</text>`+"\n",
			plotWidth, y(math.Pow10(lowestDecade+decade)), label)
	}
	step := max(chartLeadIn, (after / 3).Round(time.Second))
	for at := time.Duration(0); at <= after; at += step {
		fmt.Fprintf(svg, `<text x="%.1f" y="%g" text-anchor="middle">%g s</text>`+"\n",
			x(at), plotHeight+16, at.Seconds())
	}
	fmt.Fprintf(svg, `<line class="strike" x1="%.1[1]f" x2="%.1[1]f" y2="%[2]g"/>`+"\n",
		x(0), plotHeight)

	curve := func(class string, ms func(load.Moment) float64) {
		fmt.Fprintf(svg, `<polyline class="%s" points="`, class)
		for _, m := range load.Between(o.moments, worst.At.Add(-chartLeadIn), worst.At.Add(after)) {
			if m.Count > 0 {
				fmt.Fprintf(svg, "%.1f,%.1f ", x(m.End().Sub(worst.At)), y(ms(m)))
			}
		}
		svg.WriteString(`"/>` + "\n")
	}
	curve("worst", func(m load.Moment) float64 { return m.WorstMs })
	curve("p99", func(m load.Moment) float64 { return m.P99Ms })
}
