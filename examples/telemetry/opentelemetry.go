package telemetry

import (
	"context"
	"errors"

	"go.opentelemetry.io/otel/metric"

	"github.com/ledgerline/meridian/client"
)

// DialWithOpenTelemetry is client.Dial, and reports the client's metrics to a meter.
func DialWithOpenTelemetry(
	ctx context.Context, meter metric.Meter, addrs []string, options ...client.Option,
) (*client.Client, error) {
	waits, waitsErr := meter.Float64Histogram("meridian.client.wait",
		metric.WithDescription("How long the oldest request of each batch waited."),
		metric.WithUnit("s"),
		metric.WithExplicitBucketBoundaries(waitBucketsSeconds...))
	requests, requestsErr := meter.Int64Counter("meridian.client.requests",
		metric.WithDescription("Requests for timestamps that were answered."))
	badProofs, badProofsErr := meter.Int64Counter("meridian.client.bad_proofs",
		metric.WithDescription("Answers from relays that the members had not granted."))
	sessions, sessionsErr := meter.Int64ObservableGauge("meridian.client.sessions",
		metric.WithDescription("Frontends with which a session is up."))
	retries, retriesErr := meter.Int64ObservableCounter("meridian.client.retries",
		metric.WithDescription("Messages that were sent because an answer was late."))
	err := errors.Join(waitsErr, requestsErr, badProofsErr, sessionsErr, retriesErr)
	if err != nil {
		return nil, err
	}

	// The observer runs on the goroutine that reads answers, so it must be quick. One answer serves
	// many requests, so it belongs to no caller's context.
	observe := func(o client.Observation) {
		if o.Err == nil {
			waits.Record(context.Background(), o.Wait.Seconds())
			requests.Add(context.Background(), int64(o.Requests))
		} else if errors.Is(o.Err, client.ErrBadProof) {
			badProofs.Add(context.Background(), 1)
		}
	}
	c, err := client.Dial(ctx, addrs, append(options, client.WithObserver(observe))...)
	if err != nil {
		return nil, err
	}

	collect := func(_ context.Context, observer metric.Observer) error {
		stats := c.Stats()
		observer.ObserveInt64(sessions, int64(stats.Sessions))
		observer.ObserveInt64(retries, int64(stats.Retries))
		return nil
	}
	if _, err := meter.RegisterCallback(collect, sessions, retries); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}
