# The quorum check, and why a lease is not enough

**Summary.** A deposed leader must not hand out timestamps, and a lease cannot ensure that, because
a frozen VM stops every clock that could end the lease. So a majority of the members confirms every
batch of timestamps, in a poll that the frontend sends to all of them at once. That adds no round
trip, and a killed leader stalled a client for 61 ms with it, against 252 ms with a lease alone.

> **Changed since.** At first both ways were built, and `serve --lease-only` chose the lease. That
> mode [has been removed](#--lease-only-is-removed). Older commits call the members that confirm a
> batch *witnesses*.

With the quorum check edited out, both the simulator and [torture](torture.md) see time go back
after a freeze with stopped clocks.

## How the check became nearly free

The first sketch had the leader confirm each batch with a round of heartbeats, as Raft's ReadIndex
does. That is a second round trip after the frontend's, and it passes through the goroutine that
runs Raft.

Instead **the frontend counts the majority itself**. It sends one poll to every member at once. Each
member replies with the highest term that it knows, and the leader adds the timestamps to its reply.
A member reads its reply from an atomic pointer, on its own frontend's threads, so Raft is not
involved. The frontend uses the timestamps once a majority has shown no higher term than the
leader's. So:

- In a group of three, a follower's frontend asks only the leader, because that follower is itself
  the second member of the majority. The check costs no extra message at all.
- A relay sends three datagrams for each batch instead of one. It waits for the leader and for the
  faster follower.
- A frontend need not know who leads. A failover is just a poll that brought no timestamps, and is
  sent again about a millisecond later.

Before the leader gives out a route, an ID or a placement command, it makes the same check. At the
time that was a poll for zero timestamps (`Term.Confirm`).

## What each way costs

These are the stalls that a client of a surviving member saw in the [independent check of the
baseline](runs/independent-check-baseline.md), with one sample of each.

| the leader is | stall with the quorum check | stall with the lease alone |
|---|---|---|
| killed | 61 ms | 252 ms |
| stopped (SIGTERM) | 40 ms | 234 ms |
| frozen | 152 ms | 359 ms |

[runs/measurements.md](runs/measurements.md) has both at the peak load. The lease alone is slower at
every failover, since the successor must wait for it to run out, and it gains nothing while there is
no fault. We kept it at first for groups whose members are far apart, and whose frontends are beside
the leader.

With the quorum check nobody waits for the lease, so it can be long, 500 ms, and never lapses in a
brief pause. With the lease alone it was 200 ms, and the successor waited for 220 ms from its own
election. Counting from the election needs no promise from the voters, so neither a restarted
follower nor a forced transfer of leadership could break it.

## A trap in having two modes

The leader's mode was recorded in the log, so that its successor knew whether to wait. Suppose that
the successor first recorded its own mode, the quorum check, and then waited. A third leader that
was elected meanwhile would read that record and not wait at all, while the first leader's lease was
still running. So the wait came first. The simulator changed modes from one restart to the next, and
caught a build that did not wait.

## `--lease-only` is removed

The mode saved a lone caller 0.07 ms. But it made every failover wait 220 ms for the old lease, when
an election takes about a tenth of that, and it was unsafe on a machine that is frozen with its
clocks. Commit a3ea655 has it, and the figures above are from that code. The lease that remains only
stops a leader that is cut off from offering timestamps that no majority would confirm.
