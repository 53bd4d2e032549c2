# A gateway checks what a relay tells it

The one secret in the log has been replaced by [a secret for each member](own-secrets.md).

**Summary.** One stolen relay certificate could give gateways repeated or invented timestamps, and
one from the future stopped a gateway until it restarted. Now each member adds to its reply a tag (a
MAC) for each gateway's batch, under a key that the relay does not have, and the gateway repeats the
quorum check on those tags. That adds no round trip, but with TLS and relays on a saturated machine
the p99 rose by about 3 ms.

## The problem, and how we knew

The threat model said so, and `TestALyingRelayIsLeftAndReported` shows it: with the check edited
out, a gateway takes each of its nine lies. The rule is in [package proof](../client/proof/doc.go),
and the bytes are in [fast-lane.md](../docs/fast-lane.md#proofs).

## The designs

Only the last was built.

| design | why not |
|---|---|
| Members sign the root of a Merkle tree of the batch. | A gateway would check two signatures for each answer. |
| The same with one MAC key for all gateways. A member's work would not grow with the batch. | Any gateway could forge for all. A relay on a gateway's machine is usual, so one break-in would give both certificates. |
| The leader makes the quorum check for relays, and alone tags the batch. | It adds a round trip between members to every answer, which is 10 ms across zones. It is what a [detour](sick-links.md) does, so we have it where it helps. |
| Each member has a secret of its own, in memory. | After a member restarts, no gateway can check its tags until it has called that member. |
| **One secret in the log, and a key for each gateway derived from it.** | Chosen. |

A gateway that reaches only relays needs its key too. We tunnel a second TLS connection through the
relay, which is less code than a sealed message, and no new cryptography.

## What we got wrong

- **A serial number is no nonce.** The first sketch tagged the serial number of the gateway's batch.
  A relay can predict that, fetch the answer early, and deliver it after later timestamps have been
  given out.
- **One poll for all waiting gateways.** Each gateway's batch adds a *claim*, which asks for a tag,
  to the relay's poll. A datagram holds 49 claims. With the usual two to eight polls in flight, that
  would have capped a loop far below its capacity on a long link. So a full poll leaves at once, up
  to 64 in flight. Claims have a queue of their own, and other requests are not capped.
- **SHA-256 looked cheap enough,** at 290 ns for a claim and 2% of the servers' profile. But the p99
  at the peak was 13.6 to 14.6 ms, against 9.3 to 11.2 ms before, in three runs each. We blamed
  retries, and counted only about one a second. With the hash edited out one run gave 11.7 ms, so we
  moved to SipHash, which takes 65 ns. Its first run gave 8.0 ms, and we believed that the cost was
  gone. That run was luck.
- **Full polls seemed to hold up the partial one behind them.** Leaving them out of the count of
  polls in flight gave 15.0 and 12.7 ms, against 13.2 ms between the two, so we did not keep it.

## What proofs do not cover

- **Stock PD clients** can check nothing. With TLS they are sent to relays only with
  `--trust-relays`. That gives up "no configuration" for safety.
- **Routes** have no proof, because a storage node refuses a false one. But the Router would have
  asked a fast liar for ever, and took its 403 as final. Both are mended.
- **A storage node that lies to a recovery** is named, and can be
  [ignored](../docs/recovery.md#a-storage-node-that-lies). We did not let honest nodes outvote it,
  since one node may be the only one that reaches a live group. A list of 20,000 silent addresses
  used to outlast the command, and now costs two rounds of 4 s.

## The cost

Checking an answer takes a gateway 155 ns, and tagging a full poll takes a member 3.2 µs. Each
member gets 24 bytes and sends 8 for each batch that any relay answers.

These runs of `meridian bench failover --relays 4` alternated on a 32-core EPYC VM. The peak is
2,500 gateways at 1.5 million timestamps a second, with all seven servers on 10 cores, which they
fill. None had an error or a wrong answer.

| case | figure | without proofs, ms | with proofs, ms | builds |
|---|---|---|---|---|
| TLS, peak | p99 | 8.9, 12.5, 9.4 | 14.5, 13.1, 13.2 | 6e74cb3, 92e33a5 |
| TLS, peak | p99 | 9.2, 13.8, 9.5 | 12.4, 11.5, 11.3 | c6aad47, with proofs edited out and as it is |
| TLS, peak, six leaders killed | median stall | 112 | 124 | 6e74cb3, 92e33a5 |
| TLS, 300,000 a second, three zones | p99 | 38.1 | 28.7 | 0b37d88, likewise |
| TLS, 300,000 a second, a relay cut off from the leader | p99 | 14.3 | 12.4 | 0b37d88, likewise |
| no TLS, peak | p99 | 7.8 | 7.6 | 6e74cb3, 92e33a5 |

The median of the six pairs at the peak rose from 9.4 to 12.7 ms. We have not found where that time
goes, and have not measured it with members on machines of their own.
