# A second reading of the rule of doubt

A model that had written none of [that rule](../doubt.md) tested its timing margins, and the prolonging of support. All trials were in simulated time.

| trial | result |
|---|---|
| A leader is paused for as long as a voter is put back | [Wrong answers](../bugs/pause-hides-rollback.md), now fixed. |
| The victim's clock is set forward only part of the way | The same. |
| `TestEdgeStorms`: snapshots from 2.001 s old, around elections on slow or hung disks, with three or five members, zones, pauses, lags of up to 0.52 s, and clocks that drift by 1% | One seed of 800 failed before the fix, and none of 2,000 after it. |
| `TestTheYoungestSnapshotEndsAContactAtBothEnds`: every setting of the clock in steps of 10 ms, with delays of up to 0.99 s | The first fix failed 15 of 45 combinations of rate and delays. It had left out the message's own delay, and had no room for drift. |

## Prolonged support

No failure was traced to `prolongSupport`. It is not in the model because the model has no lapse of support: `poll` in `spec/putback.pml` counts a reply at any time.
What the model does assume is that every member but the victim tells the right time. That was false after a pause, with or without prolonging.
Prolonging cannot begin support, and a pause now ends it. `TestWhatProlongsSupport` checks its four conditions, and catches five mutants.

## Corners that were only read

- A victim that is put back with its clock set partly forward, and then restarts at once, is judged by the running time on its disk. That now leaves the recent pause out, but has no test.
- A leader whose clock is disputed now goes on waiting for the wall clocks. That has no mutant.
- A follower's time is behind by the delay of its leader's messages, except as far as its own clock confirms that delay. One that starts behind a link that takes 0.5 s
  may thus be near a victim's time, if the poll is late too.
- A victim cannot tell a message that was delayed by just the length of its rollback from a prompt one. It then counts its peer until a newer message comes.

## A reading of the last margin

Another model read "leadership: leave room for delay and drift beside a short pause". Both of its changes only end contacts sooner. It found no wrong step: a late message hides a shift only at the victim,
which now adds its round trip, and the witness's last offset is at most 0.5 s too low. Two corners were only read:

- The 50 ms for drift cover 3% over the longest gap, although a contact follows a rate that is wrong by 12%.
- Of several naps only the longest counts. So a victim whose clock is set forward in two steps, and which is not heard between them, is caught only if the witness has heard nothing for 1.5 s.

## The corners, tried

`TestCornerStorms` later gave each of these a quarter of its seeds. After the fix, none of 3,000 failed.

| corner | before the fix, in about 175 seeds |
|---|---|
| The victim restarts at once | No violation. |
| A member starts behind a link of up to 0.5 s | No violation. |
| Messages are late by the length of the rollback | [Five sent timestamps back](../bugs/late-answer-hides-rollback.md). |
| The clock is set forward in two to four steps | No violation. But a unit test showed that the contact outlasted it, which is fixed too. |

The disputed leader's wait still has no mutant. Steps of under 0.2 s look like a fast clock, and [hid a rollback too](../bugs/catching-up-clock-hides-rollback.md), which is fixed.
