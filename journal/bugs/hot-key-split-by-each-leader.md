# hot-key-split-by-each-leader: with frequent failovers, the range of a hot key was split without end

**Status:** fixed.

**Found by** a model, in a simulation with a failover each minute. It ordered 324 splits, against 14 without.

**How it showed.** Balancing for heat never came to rest, and each split left a cold range behind.

**Cause.** No split divides the load of one key, so the planner gives up after three useless ones. It kept that count only in memory, and each new leader began again.

**Fix.** The count is part of the handoff, like the pins.

**Cost.** Up to 128 KiB more in a handoff. A leader that gets no handoff still splits three more times.

**Test.** `TestAHotKeyIsLeftAloneThroughFailovers`, with a mutant.
