// Package telemetry shows how a gateway exports its Meridian client's metrics, to Prometheus or to
// OpenTelemetry. Copy the file for the one that you use. The code is not part of the client's
// module, so that no gateway inherits a metrics library from it.
//
// The client has two hooks. An observer is called after each answer, and suits a histogram. Stats
// is read when the metrics are collected, so it still tells what is going on while no answers come.
//
// Alert on any bad proof, which means that a relay has lied, and on having no sessions.
package telemetry

// waitBucketsSeconds reach from a round trip within a rack to a long outage.
var waitBucketsSeconds = []float64{
	0.00025, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 5,
}
