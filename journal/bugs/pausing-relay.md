# pausing-relay: a stolen `relay` certificate slows gateways by pausing them now and then

**Status:** fixed.

**How it showed.** On real processes, under TLS. A relay claimed to be idle, and answered truly and at once. With one answer in eight it
demanded the longest pause, of 250 ms. A gateway stayed there for all of 15 s, and its median wait was 120 ms, where it is under 1 ms
elsewhere. The threat model said that a false load keeps gateways only on a frontend that is slower by 2 ms. Relays that were merely late,
with one answer in eight or in bursts, were left at once.

**Found by** a second reader, who [tried the threat model](../runs/threat-model.md).

**Cause.** A race compared one answer of each frontend. It usually fell on the first batch after a pause, whose answer demanded none.

**First fix.** A race also counts the mean of the intervals that each frontend has demanded in about the last second, weighted by time
(`client/gateway/race.go`). The gateway then spent 10% to 12% of its time at the thief, and its median wait was under 1 ms.

**What that left.** A gateway avoids a frontend for only a few seconds, and the false load then draws it back. Each visit costs it a few
pauses, so its p99 wait was still 230 ms. By reading, a visit lasts longer if the gateway has no tokens left for races. Package `gateway` does not know certificates,
so it cannot avoid one.

**What failed.** A trial avoided a relay four times as long each time that it had paused the gateway while the roster called it unsaturated,
up to 4 minutes. In the simulated fleet, the thief's share in the fourth 20 s fell from about 6% to 2% or 3%, and hardly changed in the first 40 s.
It was not kept. Gateways still came back, the thief can announce a new address, and an honest relay looks the same after a burst.
Avoiding that one for minutes could send its load to the members, which was not measured.

**Cost.** An honest frontend that has paced its gateways looks slower, for a few seconds, than one that did not. The simulations of
overload in `client/gateway` pass unchanged. It was not measured at full size.

**Second reader.** The first fix drove gateways from honest relays, since a gateway feels the pauses of only its current frontend. In the
simulated fleet, with every frontend pacing for 300 ms of each second, the members served up to 52% of the requests, and 4% before the fix.
That is mended (`countPauses`). The mean now counts only against a rival that did without a pause when the current frontend demanded one.
Lone pauses, which no race meets, count against all. Counting only those would have let a thief keep gateways with pauses in pairs.
Neither the fault nor the mend was tried under overload on real processes.

**Second reader, of that mend.** Reading found no way to a wrong answer or a stall. But the limit of 0.1 in `TestGatewaysLeaveARelayThatPausesThemInRuns`
is no bound. With two pauses in 64 answers, the thief's share was 0.05 to 0.104 over the seeds 2 to 6, and seed 3 fails. That was the rest of the bug.
At a tenth of the peak load, its share was about 0.2 in the first 20 s. The test's own seed is fixed, so it does not fail by chance.

**Second fix.** A pause binds only the frontend that demands it (`client/gateway/substitute.go`). During one of 20 ms or more, batches go to a standby that has not
demanded half as much in the last 2 s. Gateways still visit the thief, but its pauses cost them no more than a withheld answer would.

These are simulated, on seed 1. In the first two rows, two relays of five claim to be idle, and demand 250 ms after one batch in 32.

| figure | before | after |
|---|---|---|
| p99 wait, in ms | 239.9 | 1.35 |
| longest wait, in ms | 250.8 | 9.0 |
| messages to members in 6 s, while every frontend demands 40 ms for 300 ms of each second | 540 | 987 |

We had guessed that this would replace `countPauses`. That stays, because it also drives gateways from shorter pauses. Moving to the standby
was rejected on paper, since a burst at every frontend would shuffle the whole fleet. The substitute was not tried under overload on real processes.

**Tests.** `TestGatewaysLeaveARelayThatPausesThemNowAndThen`, `TestGatewaysLeaveARelayThatPausesThemInRuns` and
`TestBurstsOfPacingEverywhereDriveNobodyToTheMembers` in `client/gateway`.
For the second fix, `TestRelaysThatDemandLongPausesHoldUpNoRequest` there, and `TestAGatewayIsServedElsewhereWhileItsRelayPausesIt` in `internal/lab/checks/safety`.
