package gateways

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

// maxCalls frontends are asked at once.
const maxCalls = 32

// Fleet is the gateways that have lately reported to any frontend. Only our own client does so.
type Fleet struct {
	// Gateways are in order of name.
	Gateways []Gateway `json:"gateways"`
	// Unanswered has the addresses of the frontends whose gateways are not known.
	Unanswered []string `json:"unanswered_frontends,omitempty"`
}

// Gatherer asks all the frontends in a member's roster for their gateways.
type Gatherer struct {
	own *frontend.Frontend
	// frontends reaches members and relays.
	frontends http.RoundTripper
}

// NewGatherer returns the Gatherer of the member whose frontend is own.
func NewGatherer(own *frontend.Frontend, dialer port.Dialer) *Gatherer {
	dialer.Expect = []trust.Role{trust.Member, trust.Relay}
	return &Gatherer{own: own, frontends: dialer.HTTP()}
}

// All returns the gateways of the frontends that answer before ctx ends. known has the addresses of
// those that have lately been heard of. One that has left the roster is not asked, but is named,
// since it may be only cut off from this member and still have gateways.
func (g *Gatherer) All(ctx context.Context, known []string) Fleet {
	running := g.running()
	fleet, _ := g.gather(ctx, running, false)
	for _, addr := range known {
		if !slices.ContainsFunc(running, func(f fastlane.Frontend) bool { return f.Addr == addr }) {
			fleet.Unanswered = append(fleet.Unanswered, addr)
		}
	}
	return fleet
}

func (g *Gatherer) running() []fastlane.Frontend {
	return slices.DeleteFunc(g.own.Frontends(), func(f fastlane.Frontend) bool {
		return f.Flags&fastlane.IsDown != 0
	})
}

func (g *Gatherer) gather(
	ctx context.Context, running []fastlane.Frontend, isBrief bool,
) (fleet Fleet, answered []listing) {
	listings := make([]listing, len(running))
	failures := make([]error, len(running))
	var calls errgroup.Group
	calls.SetLimit(maxCalls)
	for i, f := range running {
		calls.Go(func() error {
			listings[i], failures[i] = g.ask(ctx, f.Addr, isBrief)
			return nil
		})
	}
	_ = calls.Wait() // The errors are in failures.
	fleet.Gateways = []Gateway{}
	for i, f := range running {
		if failures[i] != nil {
			fleet.Unanswered = append(fleet.Unanswered, f.Addr)
			continue
		}
		answered = append(answered, listings[i])
		for _, gateway := range listings[i].Rows.rows {
			fleet.Gateways = append(fleet.Gateways, gateway.heardFrom(f.Addr))
		}
	}
	fleet.Gateways = latestOfEach(fleet.Gateways)
	return fleet, answered
}

func (g *Gatherer) ask(ctx context.Context, addr string, isBrief bool) (listing, error) {
	if addr == g.own.Addr() {
		return localTo(g.own, isBrief), nil
	}
	path := LocalPath
	limit := limitOfAll
	if isBrief {
		path += "?brief"
		limit = limitOfBrief
	}
	answer := listing{Rows: boundedList{maxRows: limit.rows}}
	via := limited{g.frontends, limit.bytes}
	err := httpjson.Call(ctx, via, http.MethodGet, addr, path, nil, &answer)
	answer.Count = min(max(answer.Count, 0), limitOfAll.rows)
	return answer, err
}

// heardFrom names the frontend that has told of a gateway. That may be a relay which lies, so the
// texts are checked again.
func (g Gateway) heardFrom(addr string) Gateway {
	g.Frontend = addr
	for _, text := range []*string{&g.Source, &g.Name, &g.Zone, &g.Version} {
		*text = words.Printable(fmt.Sprintf("%.*s", fastlane.MaxGatewayName, *text))
	}
	return g
}

// latestOfEach keeps one row of a gateway that has just moved from one frontend to another. The
// source is part of a gateway's identity, so that it cannot replace another's row.
func latestOfEach(gateways []Gateway) []Gateway {
	byIdentity := func(a, b Gateway) int {
		return cmp.Or(
			cmp.Compare(a.Name, b.Name), cmp.Compare(a.Source, b.Source), cmp.Compare(a.ID, b.ID))
	}
	slices.SortFunc(gateways, func(a, b Gateway) int {
		return cmp.Or(byIdentity(a, b), cmp.Compare(a.AgeMillis, b.AgeMillis))
	})
	return slices.CompactFunc(gateways, func(a, b Gateway) bool { return byIdentity(a, b) == 0 })
}
