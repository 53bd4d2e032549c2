# quiet-gateway-stays-abroad: a quiet gateway does not return to its own zone

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** One ordinary fault (a restart of the zone's only frontend)

**How it showed.** A gateway with `InZone("east")` left its zone when the member there restarted.
It then took one timestamp every 6 s.
70 s after the member was ready again, it still used another zone.
At ten timestamps a second it was back within seconds.
2 of 2 runs; control passed.

**Cause.** The return needs a trial of three races, and only the caller's own batches are raced (`scoreProposed` in `client/gateway/race.go`).
`choice.review` rejects a proposal after `maxTrial`, which is 10 s, and clears its score.
So a gateway with too few batches in every 10 s never finishes a trial. Read only.

**A fix, not yet tried.** A trial that lacked batches should not count as lost.
Keep its score, or race with probes of the client's own.
Moving home with no trial would send gateways back to a sick frontend.
Proposals that spare the leader or the members end in the same way.

**A failed try.** Counting only the seconds with batches towards `maxTrial`. The scene still showed. By reading, a quiet gateway also lacks the tokens for races, and `balance` proposes nothing while it is idle.

**Test.** `TestQuietGatewayStaysAbroad`, which is marked as expected to fail.
