package coordmetrics

import (
	"github.com/ledgerline/meridian/internal/api/metrics"
	"github.com/ledgerline/meridian/internal/tso/frontend"
)

// Frontend is the metrics of a member's or a relay's frontend.
func Frontend(d *frontend.Frontend) metrics.Source {
	return func(s metrics.Sheet) {
		stats := d.Stats()
		s.Counter("frontend_timestamps_total",
			"Timestamps that this frontend gave its own clients.", stats.Timestamps)
		s.Counter("frontend_answers_total", "Requests that this frontend answered.", stats.Answers)
		s.Counter("frontend_refused_total",
			"Requests refused because they were malformed, exceeded their client's share, "+
				"found the queue full, or waited too long.",
			stats.Refused)
		s.Counter("frontend_xdp_requests_total",
			"Requests that were read through AF_XDP, which --xdp turns on.", stats.ThroughXDP)
		s.Gauge("frontend_interval_seconds",
			"The pause that gateways are told to leave between requests. Above 0, "+
				"the frontend is applying backpressure.",
			stats.Interval.Seconds())
		s.Gauge("frontend_sessions",
			"Gateways and frontends connected with Meridian's own protocol, the fast lane.",
			float64(stats.Sessions))
		s.Gauge("frontend_ticket_sessions",
			"Those of the sessions that a ticket has opened, and that need no connection.",
			float64(stats.Ticketed))
		s.Gauge("frontend_usual_round_trip_seconds",
			"The least round trip of the last 30 to 60 minutes to a majority of the members.",
			d.UsualRoundTrip().Seconds())
		s <- d.Waits()
		s <- d.GatewayWaits()
	}
}
