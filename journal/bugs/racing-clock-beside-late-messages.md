# racing-clock-beside-late-messages: late messages, or a late poll, let a racing clock hide a rollback

**Status:** fixed. [A relay that lies](racing-clock-beside-lying-relay.md) could use a late poll for longer.

**Found by** a second reading of [the fix for racing clocks](catching-up-clock-hides-rollback.md), by a model. Another model staged it, and found two more ways. It was shown only in the simulator.

**How it showed.** A voter helped to depose the leader, which was cut off and still had its lease. The voter was then put back by just over 2 s with its memory, and its clocks raced to catch up.
The deposed leader was confirmed, and in a storm of such faults timestamps went back. There are three ways:

1. Two copies of a heartbeat from just after the snapshot reach the voter about 2 s late, while its clock races.
2. The leader has not heard the voter since the snapshot, and its messages of those 2 s reach the voter in step with the racing clock.
3. No message is late, but a poll reaches the voter over 0.2 s after it reached the leader, and the rollback falls in between.

The storm delivered every message that answered one from before the snapshot again, in step with the victim's clock. Without those messages, no seed failed at any rate.

| rate of the victim's clock | seeds that failed, of 150 |
|---|---|
| 2 times | 0 |
| 3 times | 1 |
| 5 times | 18 |
| 100 times | 13 |

**Cause.** A reply supports a grant if their clocks are within a tolerance. So the time for which a voter's support outlasts its snapshot, that tolerance, and the age of the check must add up to under 2 s.
The last two come to as much as 1.9 s, and the solitude takes 0.3 s, which is the third way. A message vouches for the clock as of its arrival, however old its echo is, so late ones stretch that to the whole second of support.
They renew a contact as of their arrival too, so the voter does not doubt the leader once it has caught up.

**Tries.** The voter cannot tell these messages from those of a slow link, and a frontend cannot tell this reply from one to a slow check. So each try refuses some of those too.

| try | what still fails | cost |
|---|---|---|
| A message vouches as of its echo. | The second and third ways | Timestamps all but stop when members' round trips take 0.3 s. |
| It vouches as of 0.15 s after its echo. | The second and third ways | The same, at 0.45 s. |
| It vouches as of 0.2 s after its echo, a contact is renewed as of `EchoAge` before the arrival, and the tolerance is 1.5 s less the check's whole age. | No scene, and no seed of the storm | Beside a dead member, a follower's pause of 1 s costs an election with floors. Gateways refuse proofs that honest relays have accepted. |

The last try moved the moment of a contact's renewal back. But that moment also measures how far the offset may drift, and how long a congested voter has been overdue. With a moment of its own for silence, the pause costs no floors.

**Fix.** It has three parts, and a scene fails without each.

1. A message vouches for the clock as of 0.2 s after its echo at the latest (`vouchBy`). So support outlasts a snapshot by at most 0.5 s.
2. A contact's silence counts from when the peer last heard this member (`answeredAt`), and not from when its last message came.
3. A frontend takes a check's whole age off the tolerance of 1.5 s (`showsRollback`). Gateways check proofs as before, so they blame no honest relay of any release.

The sum is 2 s exactly, so it has no margin beyond the time that the race takes. No seed of the storm fails now, at any of the four rates.
No format or message changes. The first two parts hold once the members are upgraded, and the third for each frontend that is. `spec/putback.pml` has no clocks, and assumes what this fix restores.

**Cost.** In the simulator, with 20 seeds for each case before and after:

- Single pauses of the leader or a follower of 0.1 to 0.3 s, and series of 25 such pauses of any member, cost the same stalls and elections, and no floors. So they do beside a dead member.
- Beside a dead member, pauses of 0.6 to 1.4 s and cuts of 1 to 1.4 s cost the same as before too.

Slow links pay for it:

- With round trips of 0.49 s between members, 35% fewer requests were answered within 0.1 s, on three seeds. At 0.47 s and below, none fewer were.
- With round trips of 0.3 to 0.5 s and 30% loss, up to 4% fewer were answered. That was measured for the last try, and not again.
- By arithmetic, a check fails if its replies are made 0.75 s apart, and not 0.95 s, or if it takes 1.5 s, and not 1.9 s.
- By reading, a member that hears its peers but is heard by none stops confirming timestamps after 0.5 s, and not 1 s.

**Tests.** In `groupsim`, `TestARacingClockHidesNoRollbackBesideLateHeartbeats`, `...BesideAQueueOfMessages` and `...BesideALatePoll`, each with a mutant. `TestARacingClockHidesNoRollbackIfNothingIsLate` is their control.
