# refusal-loop: a follower that held an entry back made its leader resend without pause

**Status:** fixed.

**How it showed.** A strained run of the storage simulator ran out of memory. One leader was sending the same two appends, of up to 26 kB, over a thousand times in a tick.

**Cause.** The follower took nothing of the first append, and acknowledged what it had before. That let the leader send the second, which was refused, so it sent the
first again. Several guards cut an append short, such as the allowance for splits. Only the one for learners paced its refusals.

**Fix.** A replica sends at most 8 refusals a tick that name the same end of its log, whichever guard is the cause.

**Tests.** `TestOnlyRefusalsThatShowNoProgressAreRationed` checks the rule. No scripted test stages the loop, which `TestSimulatorUnderStrain` found.
