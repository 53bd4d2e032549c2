# recover-beside-live: `recover` starts a second group beside a majority that the operator can reach

**Status:** fixed.

**How it showed.** One member and one storage node were cut off from the rest, which served on. The
operator took that for a loss, and ran `meridian recover` against that member, from a machine that
reached all of them. 3,978 timestamps were then out of order, and after `meridian range recover` a write
was lost.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Only the member that is asked surveys the others (`internal/cli/recover.go`). What the
operator's own machine can see is not used.

**Fix.** The command now asks every member and storage node from its own machine too, and is refused by
the same rule as on the member: if any reaches a leader, or if a majority runs with verified disks. It
asks again after the operator has confirmed. `--ignore-store` and the revocations in the members' logs
apply. `restore` has always asked from the operator's machine. `init` founds a cluster with another ID,
and only once every listed member has answered that it is empty.

The command does not ask gateways or relays, and they carry no notice of a new generation. So if only
they reach the old majority, this is still [recover-unreached-majority](recover-unreached-majority.md).

**Cost.** `recover` waits once more for members and storage nodes that are silent, at 4 s for each round
of asking, and twice if it prompts. It is now refused if only the operator's machine reaches a verified
majority; stop those members first.

**Second reader.** Torture ran the command twice, interrupted, and on every machine at once, beside
frozen members and cut-off storage nodes. It always had its effect, and a needless one was refused.
The check is in the command, so the command of 0.1.0, or a direct call of the API, does not make it.

**Tests.** `TestRecoverDoesNotStartASecondGroupBesideOneThatTheOperatorCanReach` and
`TestRecoverHeedsAStorageNodeThatOnlyTheOperatorReaches` in `internal/lab/checks/safety`. Two tests that
need a second group [now cut the operator off too](../replaced-tests.md).
