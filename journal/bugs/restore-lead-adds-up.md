# restore-lead-adds-up: restores in quick succession made timestamps go back, with every clock right

**Status:** fixed. It came with the fix of [restore-floor](restore-floor.md).

**How it showed.** Five restores, 10 s apart, put timestamps 33 s ahead of the clocks. Every machine then rebooted, and
after one more restore timestamps went back by 13 to 19 s. Under TLS, the eighth or tenth restore was refused.

**Found by** a tester, on real processes. A second reader had suspected the refusal.

**Cause.** Timestamps stand at a recovery's floor for 10 s. A storage node reports that floor, and the next floor is
10 s above the report. A restore that hears of no timestamp starts only 10 s above the wall clocks.

**Fix.** The report cannot be discounted, since slow clocks give the same picture. So the command lets the added time
pass before the group starts (`waitForClocks` in `internal/recovery/plan.go`).

**What failed.** The first fix waited only once the lead would pass 40 s. That ended the refusal, and left the wrong
timestamps.

**Cost.** Up to 13 s, in a recovery that follows another within 10 s, or whose clocks are up to 20 s behind.

**Second reader.** Restores, recoveries, restarts and power cuts were mixed in quick succession, with and without
TLS. No timestamp went back, but the lead still crept up, to 10.9 s after nine recoveries that each had a restart
behind them. An election can hold up a node's reading of the oracle for 2 s, which the node adds to it, and the wait
was cut off at 10 s. It may now last 13 s, and the same run stays below 10 s (`TestALateReadingOfTheOracleAddsNoLead`).

**Tests.** `TestRestoresInQuickSuccessionDoNotAddUpToARefusal` in that package, and
`TestRestoresInQuickSuccessionKeepTimestampsNearTheClock` in `internal/lab/checks/safety`, which is heavy.
