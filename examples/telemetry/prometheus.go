package telemetry

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/ledgerline/meridian/client"
)

// DialWithPrometheus is client.Dial, and registers the client's metrics. Call it once for each
// registry, because registering a metric twice panics.
func DialWithPrometheus(
	ctx context.Context, registry prometheus.Registerer, addrs []string, options ...client.Option,
) (*client.Client, error) {
	waits := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "meridian_client_wait_seconds",
		Help:    "How long the oldest request of each batch waited.",
		Buckets: waitBucketsSeconds,
	})
	requests := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "meridian_client_requests_total",
		Help: "Requests for timestamps that were answered.",
	})
	badProofs := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "meridian_client_bad_proofs_total",
		Help: "Answers from relays that the members had not granted.",
	})
	// The observer runs on the goroutine that reads answers, so it must be quick.
	observe := func(o client.Observation) {
		if o.Err == nil {
			waits.Observe(o.Wait.Seconds())
			requests.Add(float64(o.Requests))
		} else if errors.Is(o.Err, client.ErrBadProof) {
			badProofs.Inc()
		}
	}
	c, err := client.Dial(ctx, addrs, append(options, client.WithObserver(observe))...)
	if err != nil {
		return nil, err
	}

	registry.MustRegister(waits, requests, badProofs)
	register := promauto.With(registry)
	register.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "meridian_client_sessions",
		Help: "Frontends with which a session is up.",
	}, func() float64 { return float64(c.Stats().Sessions) })
	register.NewCounterFunc(prometheus.CounterOpts{
		Name: "meridian_client_retries_total",
		Help: "Messages that were sent because an answer was late.",
	}, func() float64 { return float64(c.Stats().Retries) })
	return c, nil
}
