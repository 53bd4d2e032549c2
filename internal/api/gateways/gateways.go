// Package gateways tells operators what the gateways say of themselves. Each frontend holds the
// latest reports of its own gateways, and serves them at LocalPath. A member gathers them from all
// frontends when it is asked, so nothing is sent while nobody looks.
//
// Gateways and relays may lie, so all of it is only advice. See journal/gateway-reports.md.
package gateways

import (
	"net/http"
	"time"

	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

const (
	// Path is where a member serves a Fleet.
	Path = "/api/gateways"
	// LocalPath is where a member or a relay serves its own gateways to members. With the parameter
	// "brief", it serves only what a Summary needs.
	LocalPath = "/api/gateways/local"
)

// Gateway is one gateway's latest report. All but the first three fields are its own word.
type Gateway struct {
	// Source is its certificate and its host, as its frontend sees them.
	Source    string `json:"source"`
	Frontend  string `json:"frontend"`
	AgeMillis int64  `json:"age_ms"`

	ID           uint64  `json:"id,string"`
	Name         string  `json:"name"`
	Zone         string  `json:"zone"`
	Version      string  `json:"version"`
	RequestsPerS float64 `json:"requests_per_s"`
	// These are since its report before. If no request was answered, the p99 is the wait so far.
	MedianWaitMillis  float64 `json:"median_wait_ms"`
	P99WaitMillis     float64 `json:"p99_wait_ms"`
	LongestWaitMillis float64 `json:"longest_wait_ms"`

	// CertificateEnds is zero unless the renewal of its certificate is overdue.
	CertificateEnds time.Time `json:"certificate_ends,omitzero"`

	Failing []FailingNode `json:"failing_nodes,omitempty"`
}

// FailingNode is a storage node that has answered none of a gateway's latest calls.
type FailingNode struct {
	Node  uint64 `json:"node"`
	Calls uint32 `json:"calls"`
	// ForMillis is from the first of those calls to the last, and AgoMillis from the last to now.
	ForMillis int64 `json:"for_ms"`
	AgoMillis int64 `json:"ago_ms"`
}

// Local serves LocalPath.
func Local(fe *frontend.Frontend) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if caller := trust.CallerFrom(r.Context()); !caller.Is(trust.Member, trust.Admin) {
			httpjson.WriteError(w, httpjson.Errorf(http.StatusForbidden,
				"%s may not list gateways: use a certificate with the role admin", caller))
			return
		}
		httpjson.WriteJSON(w, http.StatusOK, localTo(fe, r.URL.Query().Has("brief")))
	})
}

func localTo(fe *frontend.Frontend, isBrief bool) (all listing) {
	if isBrief {
		return briefOf(fe.GatewayReports())
	}
	for _, report := range fe.GatewayReports() {
		all.Rows.rows = append(all.Rows.rows, describe(report))
	}
	return all
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func describe(r frontend.GatewayReport) Gateway {
	g := Gateway{
		Source: r.Source, AgeMillis: r.Age.Milliseconds(),
		ID: r.ID, Name: r.Name, Zone: r.Zone, Version: r.Version,
		RequestsPerS:      float64(r.Requests) / max(r.Period, time.Millisecond).Seconds(),
		MedianWaitMillis:  millis(r.MedianWait),
		P99WaitMillis:     millis(r.SlowWait()),
		LongestWaitMillis: millis(r.LongestWait),
		CertificateEnds:   r.CertificateEnds,
	}
	for _, failing := range r.Failing {
		g.Failing = append(g.Failing, FailingNode{
			Node: failing.Node, Calls: failing.Calls,
			ForMillis: failing.For.Milliseconds(), AgoMillis: (failing.Ago + r.Age).Milliseconds(),
		})
	}
	return g
}
