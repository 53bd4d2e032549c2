# The lease, and witnesses

**Problem.** A deposed leader must not answer. A lease does that only while the leader's clock runs, and a frozen VM stops
every clock that it has. With the witnesses edited out, the simulator and `meridian torture` both see time go back after a
freeze with stopped clocks. Both ways are built: `serve --lease-only`, and the default.

## How witnesses became nearly free

The first sketch had the leader confirm each batch with a round of heartbeats, as Raft's ReadIndex does. That is a second
round trip, in series, through the goroutine that runs Raft. Instead **the door counts the witnesses**. It sends one poll
to every member at once. Each answers with its term, from an atomic pointer and on the door's own threads; the one that
leads adds the timestamps. So:

- a follower's door in a group of three asks only the leader, being itself the second witness: no extra message at all;
- a relay sends three datagrams a batch instead of one, and waits for the leader and the faster follower;
- a door need not know who leads. A failover is just a poll that got no grant, asked again a millisecond or so later.

Routes, IDs and commands use the same poll with a count of zero (`Term.Confirm`).

## What each costs

Stalls seen by a client of a surviving member, in the [independent check](independent-check-baseline.md) of the baseline, one sample each:

| leader | with witnesses | lease alone |
|---|---|---|
| killed | 61 ms | 252 ms |
| stopped (SIGTERM) | 40 ms | 234 ms |
| frozen | 152 ms | 359 ms |

[measurements.md](measurements.md) has both at peak. The lease alone is slower at every failover, since a successor must wait
it out, and buys nothing at rest. It remains for groups whose members are far apart and whose doors sit beside the leader.

With witnesses nobody waits for the lease, so it can be long (500 ms) and never lapses in a hiccup. Alone it is 200 ms,
and the successor waits 220 ms from its election. Counting from the election needs no promise from voters, so a restarted
follower or a forced transfer cannot break it.

## A trap

The mode is in the log, so that a successor knows to wait. If that successor wrote its own mode first and then waited, a
third leader elected in the meantime would see "witnessed" and not wait at all. So the wait comes first. The simulator
mixes modes from one restart to the next, and catches a build that does not wait.
