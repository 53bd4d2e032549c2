package gateways

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ledgerline/meridian/internal/tso/frontend"
)

const (
	// A zone's loss can make a whole fleet name failing nodes, and `meridian status` needs only
	// examples. A frontend gives it maxTroubled, of which one certificate on one host has only
	// maxPerSource, so that a liar with many sessions cannot hide the others.
	maxTroubled  = 256
	maxPerSource = 8
	// maxSlowest of the gateways with the longest waits are named.
	maxSlowest = 5
)

// Summary is the fleet in brief. It costs a frontend one walk over its sessions.
type Summary struct {
	Count int `json:"count"`
	// TypicalP99Millis is the median of the gateways' p99 waits. It is 0 if none has asked lately.
	TypicalP99Millis float64 `json:"typical_p99_wait_ms"`
	// Slowest begins with the highest p99 wait.
	Slowest []Gateway `json:"slowest"`
	// Troubled has examples of those that name a failing node, or whose certificate ends soon.
	Troubled   []Gateway `json:"-"`
	Unanswered []string  `json:"unanswered_frontends,omitempty"`
}

// listing is one frontend's answer. Asked in brief, it has rows only for a Summary's examples.
type listing struct {
	Count            int         `json:"count"`
	TypicalP99Millis float64     `json:"typical_p99_wait_ms"`
	Rows             boundedList `json:"gateways"`
}

func (g *Gateway) isTroubled() bool { return len(g.Failing) > 0 || !g.CertificateEnds.IsZero() }

func slowestFirst(a, b Gateway) int { return cmp.Compare(b.P99WaitMillis, a.P99WaitMillis) }

// briefOf describes only the examples, since a frontend can have 100,000 reports.
func briefOf(reports []frontend.GatewayReport) (brief listing) {
	var waits []time.Duration
	var slowest []Gateway
	bySource := map[string]int{}
	for _, report := range reports {
		brief.Count++
		wait := report.SlowWait()
		if wait > 0 {
			waits = append(waits, wait)
		}
		isTroubled := len(report.Failing) > 0 || !report.CertificateEnds.IsZero()
		switch {
		case isTroubled && bySource[report.Source] < maxPerSource &&
			len(brief.Rows.rows) < maxTroubled:
			bySource[report.Source]++
			brief.Rows.rows = append(brief.Rows.rows, describe(report))
		case len(slowest) < maxSlowest || millis(wait) > slowest[maxSlowest-1].P99WaitMillis:
			slowest = append(slowest, describe(report))
			slices.SortFunc(slowest, slowestFirst)
			slowest = slowest[:min(len(slowest), maxSlowest)]
		}
	}
	brief.Rows.rows = append(brief.Rows.rows, slowest...)
	slices.Sort(waits)
	if len(waits) > 0 {
		brief.TypicalP99Millis = millis(waits[(len(waits)-1)/2])
	}
	return brief
}

// Summary is of the frontends that answer before ctx ends.
func (g *Gatherer) Summary(ctx context.Context) Summary {
	fleet, briefs := g.gather(ctx, g.running(), true)
	s := Summary{Slowest: []Gateway{}, Unanswered: fleet.Unanswered}
	for _, brief := range briefs {
		s.Count += brief.Count
	}
	s.TypicalP99Millis = medianOf(briefs)
	slices.SortStableFunc(fleet.Gateways, slowestFirst)
	for _, gateway := range fleet.Gateways {
		if gateway.isTroubled() {
			s.Troubled = append(s.Troubled, gateway)
		}
		if len(s.Slowest) < maxSlowest && gateway.P99WaitMillis > 0 {
			s.Slowest = append(s.Slowest, gateway)
		}
	}
	return s
}

// medianOf weighs each frontend's median by its gateways.
func medianOf(briefs []listing) (millis float64) {
	briefs = slices.DeleteFunc(briefs, func(b listing) bool { return b.TypicalP99Millis <= 0 })
	slices.SortFunc(briefs, func(a, b listing) int {
		return cmp.Compare(a.TypicalP99Millis, b.TypicalP99Millis)
	})
	above := 0
	for _, brief := range briefs {
		above += brief.Count
	}
	below := 0
	for _, brief := range briefs {
		below += brief.Count
		above -= brief.Count
		if below >= above {
			return brief.TypicalP99Millis
		}
	}
	return 0
}
