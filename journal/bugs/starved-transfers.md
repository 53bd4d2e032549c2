# starved-transfers: a transfer can lose every conflict for a minute

**Status:** open.

**How it shows.** In 2+2+1 with a near zone down, some of torture's 16 tellers made no payment for 60 s, while the others went on. That happened in two
runs of four, on three crowded cores. In the other two, the slowest teller took 20 s and 47 s. No answer was wrong.

**Cause,** from reading, and from the count of unpaid tellers, which kept falling. A transfer then takes over 400 ms, so the busiest account allows about two a second. The
tellers draw accounts by Zipf's law, and retry at once. Transactions are optimistic: each retry has a new start timestamp, and no claim from the earlier tries.

**What would mend it.** A queue for each key, as pessimistic locks give, or a priority that a retry keeps. Fewer crossings to the far zone
would make it rarer. Nothing has been tried. Meanwhile, an application can send a busy account's transfers through one queue of its own.

**Test.** `TestNoTellerIsStarvedBesideAFarZone` in `internal/lab/checks/torture`. It skips when the bug does not show.
