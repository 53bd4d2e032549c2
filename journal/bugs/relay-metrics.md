# relay-metrics: a relay could switch off the leader's metrics

**Status:** fixed.

**How it showed.** A relay announced itself by the name of a member, and sent a report. The leader's
`/metrics` then answered 500. All alerts on ranges and nodes rest on those metrics.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A member's series are labelled with its name, and a relay's with whatever it announces. Two
series with the same labels made the whole scrape fail.

**Fix.** A relay that announces a member's name is shown with the word "relay" before it, so it cannot
take over that member's series. And a repeated series, from any source, is now left out of the scrape
instead of failing it.

**Second reader.** The change was read, and nothing was found.

**Cost.** None.

**Tests.** `TestARelayCannotSwitchOffTheLeadersMetrics` in `internal/lab/checks/safety`.
