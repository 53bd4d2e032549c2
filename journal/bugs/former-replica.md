# former-replica: a thief keeps a gateway's traffic for a range that has left its node

**Status:** open.

**How it showed.** A gateway wrote a key through `client/txn`, and the range was then moved off the node that had served it. That node's
replies were changed to plain successes. The gateway's next `Put` succeeded, and no other client could read it.

**Found by** a model's second reading of `client/txn`, on real processes under TLS. The thief is played on the client's side of the wire.

**Cause.** A route is kept until a node refuses it, and a thief refuses nothing. The client has the coordinator confirm a route only before it
believes the outcome of another transaction (`checkStillHolds`). So the thief keeps every key that any cached route has ever given it. That
includes both halves of a range that has since been split.

**What it costs.** The thief could have corrupted the range while it had a replica. What is new is that draining a suspect node does not end its
power, and that a certificate which is stolen later still reaches a gateway that has not used the route since. Revoking the certificate ends it.

**Why it is not fixed.** None of these was built or measured.

| option | objection |
|---|---|
| Confirm the route after each read and commit. | Every request then costs the coordinator a lookup. |
| Let routes expire, say after 5 minutes. | It only bounds the time. A gateway that touches each of many ranges seldom would look up nearly every key. |
| Have the coordinator tell gateways which nodes have lost ranges, and have them forget those routes. | This looks right, but needs a new message, and an answer to a relay that withholds it. |

**Test.** `TestANodeTakesNoWriteForARangeThatHasLeftIt`, in `internal/lab/checks/txntest`, is marked as expected to fail.
