package telemetry

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	sdkmetric "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/metric/metricdata"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// readings holds each metric by its short name. A histogram's value is its number of samples.
type readings map[string]float64

func TestPrometheusSeesTheClient(t *testing.T) {
	registry := prometheus.NewRegistry()
	dial := func(addrs []string, options ...client.Option) (*client.Client, error) {
		return DialWithPrometheus(labtest.Context(t), registry, addrs, options...)
	}
	shorten := strings.NewReplacer("meridian_client_", "", "_total", "", "_seconds", "")
	checkMetrics(t, dial, func() readings {
		families, err := registry.Gather()
		labtest.Must(t, err)
		read := readings{}
		for _, family := range families {
			m := family.GetMetric()[0]
			// Only one of the three is set.
			read[shorten.Replace(family.GetName())] = m.GetCounter().GetValue() +
				m.GetGauge().GetValue() + float64(m.GetHistogram().GetSampleCount())
		}
		return read
	})
}

func TestOpenTelemetrySeesTheClient(t *testing.T) {
	reader := sdkmetric.NewManualReader()
	meter := sdkmetric.NewMeterProvider(sdkmetric.WithReader(reader)).Meter("gateway")
	dial := func(addrs []string, options ...client.Option) (*client.Client, error) {
		return DialWithOpenTelemetry(labtest.Context(t), meter, addrs, options...)
	}
	checkMetrics(t, dial, func() readings {
		var collected metricdata.ResourceMetrics
		labtest.Must(t, reader.Collect(t.Context(), &collected))
		read := readings{}
		for _, m := range collected.ScopeMetrics[0].Metrics {
			name := strings.TrimPrefix(m.Name, "meridian.client.")
			switch data := m.Data.(type) {
			case metricdata.Sum[int64]:
				read[name] = float64(data.DataPoints[0].Value)
			case metricdata.Gauge[int64]:
				read[name] = float64(data.DataPoints[0].Value)
			case metricdata.Histogram[float64]:
				read[name] = float64(data.DataPoints[0].Count)
			}
		}
		return read
	})
}

// checkMetrics makes every metric move. The client prefers a relay that lies, then gets timestamps
// from a member, and last loses that member.
func checkMetrics(
	t *testing.T, dial func([]string, ...client.Option) (*client.Client, error),
	read func() readings,
) {
	ctx := labtest.Context(t)
	group := labtest.Start(t, cluster.Config{TLS: true})
	member := group.Members[0]
	certs, err := client.LoadCertificates(group.Certs(trust.Gateway))
	labtest.Must(t, err)
	c, err := dial([]string{startLyingRelay(t, group), member.Addr},
		client.Pinned(), client.WithTLS(certs.CoordinatorTLS()))
	labtest.Must(t, err)
	defer c.Close()
	await := func(what string, holds func(readings) bool) {
		t.Helper()
		labtest.Await(t, func() error {
			if now := read(); !holds(now) {
				return fmt.Errorf("the metrics do not show %s: %v", what, now)
			}
			return nil
		})
	}

	var asked float64
	await("a bad proof", func(r readings) bool {
		_, err := c.Timestamp(ctx)
		labtest.Must(t, err)
		asked++
		return r["bad_proofs"] > 0
	})
	await("each request", func(r readings) bool {
		return r["requests"] == asked && r["wait"] == asked && r["sessions"] > 0
	})

	retriesBefore := read()["retries"]
	member.Freeze()
	// SIGSTOP takes a moment to stop every thread, so the member may still answer a few requests.
	go func() {
		var err error
		for err == nil {
			_, err = c.Timestamp(ctx)
		}
	}()
	await("a retry", func(r readings) bool { return r["retries"] > retriesBefore })
}

func startLyingRelay(t *testing.T, group *cluster.Cluster) (addr string) {
	thief, err := group.DialerAs(trust.Caller{Role: trust.Relay, Name: "thief"})
	labtest.Must(t, err)
	at, err := group.Listen(thief.Identity)
	labtest.Must(t, err)
	leader := labtest.Leader(t, group)
	target := hostile.Target{
		Cluster: labtest.Status(t, group, leader).Cluster,
		Leader:  leader.Addr,
		Members: group.Addrs(),
	}
	lie := hostile.Lies["a timestamp from next year"]
	return hostile.StartRelay(t.Context(), at, thief, target, lie).Addr
}
