# unwrapped-pd: PD's unwrapped Go client was served, and could return wrong timestamps

**Status:** fixed. This reverses the decision of [stock-client](../stock-client.md) to leave it to a warning.

**Found by** an audit of the defaults, by a model.

**How it showed.** After a call with a deadline, PD's client returned 0 or an old timestamp, with no error.

**Cause.** The bug is that client's. `WrapPD` avoids it, but no server could tell whether it was used.

**Fix.** `stockclient.Dial` dials, marks and wraps. With `admit_unwrapped_pd` and `admit_client_go` off, members and relays refuse
timestamps to callers of grpc-go without the mark. Only a founding turns the first setting off by itself.

| option | result |
|---|---|
| Refuse from format level 2, as with `client-go`. | Weighed. Clusters of commit 92fad4cc are at that level, and would stop serving at the upgrade. |
| Keep the setting in the policy's record. | Weighed. Earlier releases rewrite that without it. |
| Ask the leader for the setting. | Weighed. Timestamps need no leader's placement, and must not begin to. |
| **A record of its own. Each frontend asks all members, and keeps the newest log's answer.** | Built. |

**A wrong try.** The first version looked for the record among placement's own, and never found it. A change of any other setting then
admitted the client. The test of a rollback showed that.

**Cost.** A Go program that calls `Tso` by itself looks the same, and needs `stockclient.Mark`. An unmarked request costs one atomic load. A frontend
that has had one asks each member twice a second from then on. A relay's first unmarked request waits for one member's answer.
A member or relay of an earlier release serves everybody.

**Tests.** `TestANewClusterRefusesTimestampsToPDsUnwrappedClient` and `TestAnUpgradedClusterServesPDsUnwrappedClientUntilItIsToldNotTo` in
`internal/lab/checks/txntest`, and `TestARelayFollowsTheNewestRulingThatItHasHeard` in `internal/api/pdapi`.

## An upgraded cluster served it for good

The fix above left every cluster that an earlier release had founded as open as before, with only a note in `status`. Finalizing level 3 now turns the setting off (`placement.EndsUnwrappedPD`).

| what the log holds | finalizing |
|---|---|
| The setting is off. | Goes on. |
| It is on, and an operator has named it in `settings set` on this release. | Goes on, and leaves it on. |
| It is on, also in a record of the policy that 0.2.0 has written. | Asks. Release 0.2.0 writes that copy at any change of the policy, so it may be a choice or an accident. |
| It is on, but in no such record, so nobody has ever set it. This release notes that when it rewrites the policy, or a mere `pause` would raise the question. | Turns it off, unless such a caller was served in the last 5 minutes. |

The word of a use needs no new message. A frontend that has met an unmarked stream already asks every member for its ruling twice a second, and the question now names the last use. A relay of 0.2.0 cannot, so its question itself counts as one.
One request in each half second leaves the shortcut in order to be noted.

Two designs were not built. To ask whenever the setting is on would need no word from frontends, but would stop every such upgrade for a question that the cluster can answer. To finalize without an operator after a week would end the rollback unasked.

A program that takes a timestamp only once a night is not seen, and is refused afterwards, with the remedy. So is one whose only frontend has restarted along with every member since its last call. A restore that finalizes again by itself leaves the setting as the backup had it, and `status` says so.

**Tests.** The three that begin with `TestFinalizing` in `txntest`, each with a mutant.
