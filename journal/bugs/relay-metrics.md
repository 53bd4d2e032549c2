# relay-metrics: a relay switches off the leader's metrics

**Status:** open.

**How it showed.** A relay announced itself by the name of a member, and sent a report. The leader's
`/metrics` then answered 500. All alerts on ranges and nodes rest on those metrics.

**Cause.** A member's series are labelled with its name, and a relay's with whatever it announces
(`internal/api/metrics/links.go`). Two series with the same labels make the whole scrape fail.

**What may fix it.** Keep the labels of relays apart from those of members.

**Tests.** `TestARelayCannotSwitchOffTheLeadersMetrics` in
`internal/lab/checks/safety/stolen_relay_test.go` is marked as expected to fail.
