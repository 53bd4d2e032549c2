// Package metrics is /metrics for every kind of process. It counts nothing itself: each scrape reads
// what the process keeps anyway, so that no metric costs a timestamp anything.
package metrics

import (
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ledgerline/meridian/internal/door"
	"github.com/ledgerline/meridian/internal/trust"
)

// maxScrapes may be under way at once. Another is refused.
const maxScrapes = 4

// Source writes some metrics as they stand.
type Source func(Sheet)

// Describe declares nothing in advance: a member's metrics come and go with its leadership.
func (Source) Describe(chan<- *prometheus.Desc) {}

// Collect is part of prometheus.Collector.
func (s Source) Collect(metrics chan<- prometheus.Metric) { s(metrics) }

// Sheet takes one scrape's metrics. Names get the prefix "meridian_", and labels are pairs of name and value.
type Sheet chan<- prometheus.Metric

// Gauge writes a value that goes up and down.
func (s Sheet) Gauge(name, help string, value float64, labels ...string) {
	s.write(prometheus.GaugeValue, name, help, value, labels)
}

// Counter writes a total since the process started.
func (s Sheet) Counter(name, help string, value uint64) {
	s.write(prometheus.CounterValue, name, help, float64(value), nil)
}

// Flag writes 1 for true and 0 for false.
func (s Sheet) Flag(name, help string, set bool, labels ...string) {
	var value float64
	if set {
		value = 1
	}
	s.Gauge(name, help, value, labels...)
}

func (s Sheet) write(kind prometheus.ValueType, name, help string, value float64, pairs []string) {
	labels := prometheus.Labels{}
	for i := 0; i < len(pairs); i += 2 {
		labels[pairs[i]] = pairs[i+1]
	}
	// This fails only for a label that is not UTF-8, which a storage node could have sent.
	if metric, err := prometheus.NewConstMetric(prometheus.NewDesc("meridian_"+name, help, nil, labels), kind, value); err == nil {
		s <- metric
	}
}

// Handler serves the sources, with the Go runtime's and the process's own metrics, to anyone who may connect.
func Handler(id *trust.Identity, sources ...Source) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), certificate(id))
	for _, source := range sources {
		registry.MustRegister(source)
	}
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}

// Alone serves /metrics, /healthz and profiles for a relay or a storage node, which have no admin API.
func Alone(id *trust.Identity, source Source) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", Handler(id, source))
	mux.HandleFunc(ProfilesPattern, Profiles)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	return mux
}

func certificate(id *trust.Identity) Source {
	return func(s Sheet) {
		if id != nil {
			s.Gauge("certificate_expiry_timestamp_seconds", "When this process's certificate expires.", float64(id.Certificate().NotAfter.Unix()))
		}
	}
}

// Door is the metrics of a member's or a relay's door.
func Door(d *door.Door) Source {
	return func(s Sheet) {
		stats := d.Stats()
		s.Counter("door_timestamps_total", "Timestamps that this door gave its own clients.", stats.Timestamps)
		s.Counter("door_answers_total", "Requests that this door answered.", stats.Answers)
		s.Counter("door_refused_total", "Requests that were malformed, greedy, beyond the queue, or held for too long.", stats.Refused)
		s.Gauge("door_sessions", "Gateways and doors connected on the fast lane.", float64(stats.Sessions))
		s <- d.Waits()
	}
}
