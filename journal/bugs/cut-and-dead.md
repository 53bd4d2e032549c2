# cut-and-dead: a range with one dead node and one that is cut off is never repaired

**Status:** fixed.

**How it showed.** One of a range's nodes was dead, and another reached its peers but not the
coordinator. The third became the range's leader. Its reports were rejected, and the dead replica was
never replaced, although there were nodes to spare. That breaks P6.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A new leader's report needs the word of a second replica
(`internal/placement/corroborate.go`), and the coordinator could reach none.

**Fix.** After about 100 ms the coordinator also sends its question to the reporter, which passes it to
the range's other nodes. One that is cut off signs the routes that it holds with its certificate's key
(`internal/store/confirmation.go`), and the reporter passes that back. The coordinator checks the
certificate as it would in a handshake, and counts the word as that node's own answer. The rule itself
has not changed, so a route still needs two certificates.

**What failed.** A trial patch believed the leader alone once the other voters were silent. That trusts
one certificate. And `SameRoute` lets a term of 0 match every term, so a first draft would have let a
leader get one signature that backs any term.

**Cost.** Two new kinds of message between nodes, and field 7105 of a report. Older releases ignore them,
so the fix needs the coordinator's leader and both nodes to be new. A report that waits for over 100 ms
causes one more question at each try, and a message to each peer. A node that has not heard the present
generation cannot confirm anything. The planner's simulator still does not model corroboration.

**Tests.** `TestRangeIsRepairedBesideANodeThatIsCutOffFromTheCoordinator`, with and without TLS,
`TestOnlyAnotherReplicasOwnConfirmationOfJustThatRouteCounts`, and
`TestAStatementIsBelievedOnlyAsSignedByACertificateInForce`.

**Second reader.** This was tried on real processes under TLS. With 3,000 ranges on the three nodes, all had
their new leader's route after 17 s, none was rejected, and the repair went on steadily for the 90 s that it was
watched. Then the member, the reporter and the cut-off node each ran 0.1.0 in turn. Nothing stopped or logged an
error, and half of the ranges waited, as they did before the fix. They were repaired within 8 s of upgrading the
member or the reporter. Forged and repeated confirmations were examined only by reading.
