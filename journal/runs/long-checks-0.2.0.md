# The long checks of 0.2.0

Installing, the data of earlier releases and the fuzzers passed. The race detector found one race. **Neither `make race` nor `make test`
on two cores ran to its end.** All ran on two to four crowded cores, but for the fuzzers, and before the last fixes.

| check | commit | result |
|---|---|---|
| `make check-install` | just before 9a3483d | Passed, in 14 minutes with cold builds. |
| The upgrade tests that need the real 0.1.0 or 0.1.1 | just before 3284d51 | Passed once each. The cases of 0.1.0 first failed to begin, since our clients do not talk to it under TLS. They now write before TLS is on. |
| `make fuzz` | 9a3483d | All 47 passed, in 7 minutes. Some had made under 2,000 runs, so 14 ran again for 40 s each, and passed. |
| `make race-torture`, seed 125065316 | 3284d51 | **Failed,** in 4 minutes. It found [session-published-early](../bugs/session-published-early.md). Payments also missed their minute once, with all four cores busy. We take that for starvation, and have not shown it. |
| `make race` | 5fbd497 | **Stopped** after 28 minutes and the 20 longest tests, with no race. `TestCrashInALargeIterationDoesNotLeaveAReplicaTwoChangesBehind` **timed out** halfway through applying 600 MB. |
| The same binaries, by package, for 400 s | 5fbd497 | 922 more tests passed, with no race. `store`, `kvapi` and `mvcc` did not finish. Left out were `lab`, `cli`, `cmd`, `check`, `examples`, `engine`, `client/gateway`, and tests of memory. |
| `make test` on two cores | 92fad4c | **Stopped** after an hour, at 1,471 of 1,742 tests. The rest were simulations, which other programs starved. One test [was wrong](../replaced-tests.md#the-work-gates-shares). |

## The layout of the modules

`go install PACKAGE@VERSION` refuses a `go.mod` with `replace` lines.

| option | outcome |
|---|---|
| One module | Not built. Every gateway would inherit the servers' requirements. |
| Require the client at a commit's pseudo-version | Not built. It needs no tag, but a stale pin would silently build an older client. |
| **Require the release's own tags, and join the modules in `go.work`** | Chosen. A clone needs no tag, but does not build with `GOWORK=off`. Installing by version needs all three tags. |
