# slow-leader-keeps-lead: a leader too slow for a lease kept a sound majority from serving

**Status:** fixed. It was found by an independent check of the core, by a model.

**How it showed.** The leader's round trip rose to 600 ms over 3 s, while one follower was away for 4 s. No timestamp came in the next 60 s, though the two followers were under 1 ms apart.

**Cause.** Nothing ended the term of a leader whose answers all came, but too late for a lease. The followers' rule for lag has one try, which had found no majority.
[The patience with congestion](../congested-members.md) counts from the last answer, and so never ran out. 92fad4cc passed the script once, but it keeps such a leader in the simulator too.

**Fix** (`leadership/slowleader.go`). Each member says whether it reaches a majority within 0.4 s. A leader that has had none within 0.45 s for 2 s, while another voter has one, hands over.
After 3 s it falls silent. The time adds up in a leaky bucket. If all links are slow, the leader stays, as before. The new key of the header is optional, and an older member counts as prompt.

**Tries that fell short.**

- The successors needed a floor, and waited 3 s more for the slow voter's answer. A prompt majority no longer waits for one that has been out of contact for 3 s. The script's longest wait fell from 8.7 to 5.3 s.
- At first the leader only fell silent. With three of five members running, it then had the longest log, and refused its vote to the only one that could win. Hence the handover.

**Cost.** Timestamps still stop for about 4 s after the follower's return. If leading itself makes any member that slow for 2 s, the lead moves each time, with no backoff.
With the handover, the script's longest wait was 5.5 s, or 6.0 s with a restart. In the nine scenes of `fillQueues`, at 20 seeds each, no count of new terms rose.
The share of time with an answer changed only at 1,000 ms: from 41 to 43% with three members, from 21 to 18% with five, and from 35 to 34% with one of three frozen.

**Tests.** `TestASlowLeaderGivesWayToAPromptMajority` and the others in `internal/lab/sim/groupsim/slow_leader_test.go`, with three mutants.
