package coordmetrics

import (
	"github.com/ledgerline/meridian/internal/api/metrics"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
)

// Links is the metrics of every frontend's links to the members. Every member has these
// measurements, but only the leader exports them: a member that is cut off would report every relay
// as lost.
func Links(survey func() linkmap.Survey, leads func() bool) metrics.Source {
	return func(s metrics.Sheet) {
		if !leads() {
			return
		}
		seen := survey()
		for _, f := range seen.Frontends {
			writeFrontend(s, f)
		}
		const help = "1 for each member, relay, " +
			"link or network that quorum checks show to be slow, lossy or silent."
		for _, f := range seen.Findings {
			s.Gauge("degraded", help, 1, "kind", f.Kind, "member", f.Member, "frontend", f.Frontend)
		}
		if len(seen.Findings) == 0 {
			s.Gauge("degraded", help, 0, "kind", linkmap.OfNetwork, "member", "", "frontend", "")
		}
		if c := seen.LastChange; c != nil {
			s.Gauge("leader_change_age_seconds", "How long ago leadership last moved, and why.",
				c.AgoSeconds, "from", c.From, "to", c.To, "kind", c.Kind, "reason", c.Reason)
		}
		if seen.Preferred != "" {
			s.Flag("preferred_member_leads", "Whether the member that the operator prefers leads.",
				seen.Preferred == seen.SeenBy, "member", seen.Preferred)
		}
	}
}

func writeFrontend(s metrics.Sheet, f linkmap.Frontend) {
	s.Flag("frontend_reporting", "Whether a frontend's reports reach the leader.", f.Reporting,
		"frontend", f.Name, "role", f.Role)
	if !f.Reporting {
		return
	}
	s.Gauge("frontend_timestamps_per_second", "The load that a frontend reports.",
		float64(f.TimestampsPerS), "frontend", f.Name)
	s.Flag("frontend_detour",
		"Whether a frontend also sends its quorum checks through another member, "+
			"to avoid a bad link.", f.Via != "",
		"frontend", f.Name)
	for _, l := range f.Links {
		labels := []string{"frontend", f.Name, "member", l.Member}
		if l.State != linkmap.Unknown {
			s.Flag("link_degraded", "Whether a link is slow, lossy or silent.",
				l.Degraded(), labels...)
		}
		if l.Measured() {
			s.Gauge("link_round_trip_seconds",
				"The mean round trip of a frontend's quorum-check polls to a member.",
				l.RoundTripMillis/1000, labels...)
			s.Gauge("link_loss_ratio",
				"The fraction of a frontend's quorum-check polls to a member that get no reply.",
				l.Loss, labels...)
		}
	}
}
