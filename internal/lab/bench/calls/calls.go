// Package calls times what one user calls, on an otherwise idle cluster of real processes under
// TLS, and checks each answer. Run makes one call at a time. Caller is one gateway in which many
// goroutines block on timestamps. InZones spreads the cluster over zones.
package calls

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// patience bounds the start of a cluster, and the timing of each kind of call.
	patience = 3 * time.Minute
	// Each kind of call is repeated for timeEach, and at least minCalls times.
	timeEach = time.Second
	minCalls = 3
)

// Timing is how long one kind of call took.
type Timing struct {
	Call    string  `json:"call"`
	Count   int     `json:"count"`
	P50Ms   float64 `json:"p50_ms"`
	P99Ms   float64 `json:"p99_ms"`
	WorstMs float64 `json:"worst_ms"`
}

func (t Timing) String() string {
	return fmt.Sprintf("%-26s %5d times, p50 %8.2f, p99 %8.2f ms",
		t.Call, t.Count, t.P50Ms, t.P99Ms)
}

func timingOf(call string, took ...time.Duration) Timing {
	slices.Sort(took)
	at := func(percent int) float64 {
		return float64(took[min(len(took)*percent/100, len(took)-1)].Microseconds()) / 1000
	}
	return Timing{call, len(took), at(50), at(99), at(100)}
}

// call is one kind of call. Its do fails if the answer is wrong.
type call struct {
	name string
	do   func(context.Context) error
}

func (c call) measure(ctx context.Context, length time.Duration) (Timing, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var took []time.Duration
	for first := time.Now(); len(took) < minCalls || time.Since(first) < length; {
		began := time.Now()
		if err := c.do(ctx); err != nil {
			return Timing{}, fmt.Errorf("%s: %w", c.name, err)
		}
		took = append(took, time.Since(began))
	}
	return timingOf(c.name, took...), nil
}

// Run starts a cluster, and times each kind of call on it. If one fails, it returns those before.
func Run(ctx context.Context, config cluster.Config) (timings []Timing, err error) {
	err = onCluster(ctx, config, func(c *cluster.Cluster, gateway *client.Client) error {
		admin := operator{cluster: c, binary: config.Binary}
		if err := admin.awaitServed(ctx); err != nil {
			return err
		}
		app, err := openApplication(ctx, c, gateway, config.Ranges)
		if err != nil {
			return err
		}
		defer app.close()
		for _, each := range slices.Concat(app.calls(), admin.calls()) {
			timing, err := each.measure(ctx, timeEach)
			if err != nil {
				return err
			}
			timings = append(timings, timing)
		}
		stages, err := admin.restore(ctx, app)
		timings = append(timings, stages...)
		return err
	})
	return timings, err
}

// onCluster calls use with a new cluster, and a gateway's client of it.
func onCluster(
	ctx context.Context, config cluster.Config, use func(*cluster.Cluster, *client.Client) error,
) (err error) {
	config.TLS = true
	config.Dir, err = os.MkdirTemp("", "meridian-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(config.Dir)
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	c, err := cluster.Start(starting, config)
	if err != nil {
		return err
	}
	defer c.Close()
	certs, err := client.LoadCertificates(c.Certs(trust.Gateway))
	if err != nil {
		return err
	}
	gateway, err := client.Dial(starting, c.Addrs(), client.WithTLS(certs.CoordinatorTLS()))
	if err != nil {
		return err
	}
	defer gateway.Close()
	return use(c, gateway)
}
