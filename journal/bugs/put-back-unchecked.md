# put-back-unchecked: a lying relay, or a paused leader, lets a leader that was put back give old timestamps

**Status:** fixed.

**Found by** a second reading of [leader-put-back-quickly](leader-put-back-quickly.md), by a model.

## A lying relay

**How it showed.** The leader's clock followed the tags of a poll reply, so only the relay compared it. A relay that left the comparison out had a proof that gateways accepted.

**Fix.** Under a member's own secret, the tags cover the clock, and the gateway makes the comparison, with the age of its own claim. It counts no reply without the clock, or a thief
would pose as a relay of 0.1.1. Such a relay gets no tags on its polls, and so takes detours, where a member compares the clocks. Under the shared secret nothing
changes, since gateways of 0.1.1 must read those proofs.

| other option | why not |
|---|---|
| The clock in the low bits of the term, which every tally compares already | There is no allowance for a check's age, and each tick would look like a new leader. |
| A flag in the claim, by which a gateway asks for the clock | A poll has one statement for all its claims. |

A thief can hold an answer back to earn the whole allowance of 500 ms, and can poll the leader until its lease ends, 500 ms after it woke. With the follower's second of support,
a snapshot of up to 2 s escapes, which is what the promises assume. That bound is worked out, and not measured.

## A paused leader

**How it showed.** In the simulator, a led and was paused, and b took over. Then b was put back by 3 s, just as a woke. The relay repeated timestamps, although c was well and had heard b's future.

**Cause.** A follower's replies lapse after 1 s, but those of a member that believed itself the leader never did. They named an earlier term, which supports any later grant, with no clock to compare.

**Fix.** A leader's replies lapse 1 s after a majority last followed it. If its clocks stood still too, it cannot know, which the promises' assumption of running clocks covers.

## What held

By reading: a follower in an earlier term lapses within 1 s, and a leader that outwaits a follower's reading has lost its term by then, and opens the next only after the dispute over the time.

**What it costs.** 8 bytes in each statement of a proof, and one more hop for relays of 0.1.1 under TLS after finalizing.

**Tests.** `proof.TestAGatewayTakesNoGrantFromTheLeadersPast` has two mutants, of which the first is the old rule. `safety.TestNoGatewayTakesAGrantFromTheLeadersPastThroughAThief` runs it
on real processes. `groupsim.TestAPausedLeaderDoesNotSupportASuccessorThatIsPutBack` failed before, and has a mutant.
