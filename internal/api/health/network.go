package health

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/api/words"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
)

// maxNamedFindings keeps a warning readable when hundreds of links are degraded.
const maxNamedFindings = 5

// relaysLost warns only from the leader's measurements. Without a leader, the member that was asked
// may itself be the one that is cut off.
func relaysLost(o *Overview, _ time.Time) string {
	var lost []string
	for _, f := range o.Network.Frontends {
		if f.Role == "relay" && !f.Reporting && o.Network.SeenBy == o.Leader {
			lost = append(lost, f.Addr)
		}
	}
	return about("relay", lost, "the leader gets no more reports from %s")
}

func linksDegraded(o *Overview, _ time.Time) string {
	isMember := map[string]bool{}
	for _, m := range o.Members {
		isMember[m.Name] = true
	}
	var texts []string
	for _, f := range o.Network.Findings {
		// Members that do not hear each other have warnings of their own.
		if f.State != linkmap.Silent || !isMember[f.Frontend] {
			texts = append(texts, f.Text)
		}
	}
	if more := len(texts) - maxNamedFindings; more > 0 {
		texts = append(texts[:maxNamedFindings], fmt.Sprintf("and %d more", more))
	}
	return strings.Join(texts, "; ")
}

// callsFail names the links that carry members' datagrams, but not their trial calls.
func callsFail(o *Overview, _ time.Time) string {
	var texts []string
	for _, m := range o.Members {
		if m.Status != nil && len(m.Status.CannotCall) > 0 {
			texts = append(texts, fmt.Sprintf("member %s hears %s, but its calls there fail",
				m.Name, strings.Join(m.Status.CannotCall, " and ")))
		}
	}
	return strings.Join(texts, "; ")
}

// noteBlockedDatagrams names the links whose quorum checks go over TCP.
func (o *Overview) noteBlockedDatagrams() {
	var links []string
	for _, f := range o.Network.Frontends {
		for _, l := range f.Links {
			if l.NoDatagrams {
				links = append(links, "from "+f.Name+" to "+l.Member)
			}
		}
	}
	if len(links) > 0 {
		o.Notes = append(o.Notes, fmt.Sprintf("TCP but no UDP gets through on the %s, so one lost "+
			"packet can hold up timestamps for 200 ms. Open the members' ports for UDP too.",
			words.List("link", links)))
	}
}

// noteUntrustedRelays explains why stock PD clients stay with the members although relays are
// running.
func (o *Overview) noteUntrustedRelays() {
	kept := 0
	for _, m := range o.Members {
		if m.Status != nil {
			kept += m.Status.KeptFromRelays
		}
	}
	isRelay := func(f linkmap.Frontend) bool { return f.Role == "relay" && f.Reporting }
	if kept == 0 || !slices.ContainsFunc(o.Network.Frontends, isRelay) {
		return
	}
	o.Notes = append(o.Notes, fmt.Sprintf("The members keep %s from the relays, because such "+
		"a client cannot start if it does not reach its relay, or detect one that lies. "+
		"If all clients reach the relays, and those are guarded as well as the members, "+
		"give every server --trust-relays.", words.Count(kept, "stock PD client")))
}

// OverloadedFrontend is a member or relay that has been so busy, for seconds, that it makes its
// gateways wait noticeably between requests.
type OverloadedFrontend struct {
	Addr string `json:"addr"`
	// IntervalMillis is the pause that it tells each gateway to leave between two requests.
	IntervalMillis float64 `json:"interval_ms"`
}

func overloadedAmong(frontends []fastlane.Frontend) (overloaded []OverloadedFrontend) {
	for _, frontend := range frontends {
		if frontend.Flags&fastlane.IsOverloaded != 0 {
			millis := float64(frontend.Interval()) / float64(time.Millisecond)
			overloaded = append(overloaded, OverloadedFrontend{frontend.Addr, millis})
		}
	}
	return overloaded
}

func frontendsOverloaded(o *Overview, _ time.Time) string {
	const mostNamed = 5
	var addrs []string
	var longestMillis float64
	for _, member := range o.Members {
		if member.Status == nil {
			continue
		}
		for _, frontend := range member.Status.Overloaded {
			addrs = append(addrs, frontend.Addr)
			longestMillis = max(longestMillis, frontend.IntervalMillis)
		}
	}
	if len(addrs) == 0 {
		return ""
	}
	slices.Sort(addrs)
	addrs = slices.Compact(addrs)
	names := strings.Join(addrs[:min(len(addrs), mostNamed)], ", ")
	if len(addrs) > mostNamed {
		names += fmt.Sprintf(" and %d more", len(addrs)-mostNamed)
	}
	const text = "gateways ask faster than %s can answer, so timestamps wait about %.0f ms longer"
	return fmt.Sprintf(text, names, longestMillis)
}
