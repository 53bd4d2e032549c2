# only-voter-copied: two copies of an only voter both lead

**Status:** open. A copy that reaches the original as it starts now stops. No fix can reach all of the rest.

**How it showed.** In the simulator, the disk of a group of one was copied to a second machine. Both led,
and the copy began below IDs that the original had confirmed. On real processes, a copy with the same `--peers` and another
`--listen` led after 0.3 s, and gave out timestamps, although it could reach the original.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A group of one needs nobody else's word to lead.

**Fix of a part.** An audit of the open bugs saw that the copy's disk lists the original's address. At each start, an only
voter now asks that address for its status, once. It exits if the answer has its cluster and its name, but not the random
`process` that it drew at its start. An original that runs 0.1.0 gives none, and so counts too. No answer, its own answer
through NAT, or another cluster's changes nothing. With TLS, only a member's certificate is believed.

**Cost.** One request at each start of an only voter. Nothing waits for it. The answer has the 300 ms for which a member
with an unverified disk listens before it leads alone. Without TLS, whoever holds the address can stop such a start.

**What remains.**

- The copy cannot reach the original as it starts, or the address leads it to itself, as a loopback address does.
- The original is down at that moment, and returns. A supervisor that keeps restarting the copy will find such a moment.
- The answer comes after the copy has begun to lead. It then stops, but has served meanwhile.
- A running machine is cloned with its memory, so nothing starts.

**Why no fix can reach all of it.** A copy that is cut off sees just what it would see if the member had been stopped and
moved to a new machine. The original sees nothing at all. Each must serve in the harmless case, and
neither has another voter to ask. Run three members, or stop the original before a copy starts.

**Weighed, and not built.** Asking again and again would end the second case, but only after both had led. A member could
store its machine's ID, and wait for an operator if that changes. Every move would then need one, as would a container whose
ID changes at each start. A cloned machine that is cut off defeats both.

**Second reader.** No honest start was stopped. On real processes, an only voter was started six times right after a SIGTERM to
the old process, six times after its exit, and once behind a proxy at its listed address. By reading, no member forwards the
status, and torture clones only a member that has peers. The check's `only-voter-copied` cuts its copy off, and still shows the bug.

**Tests.** `TestACopyOfAnOnlyVoterStopsIfItReachesTheOriginal` in `internal/lab/checks/safety/copied_voter_test.go` fails without
the fix, and `TestAnOnlyVoterLeadsUnlessItsOwnCopyHasItsAddress` has the starts that must go on.
`TestTwoCopiesOfAnOnlyVoterDoNotBothLead` in `internal/lab/sim/groupsim/undetectable_test.go`
is marked as expected to fail, for the rest.
