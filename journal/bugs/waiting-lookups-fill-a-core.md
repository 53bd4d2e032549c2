# waiting-lookups-fill-a-core: after an outage, a busy gateway never caught up

**Status:** fixed.

**How it showed.** At the whole target, `bench all --events majority-off` had not ended 30 s after the members were back, in three runs of three. All gateways but the busiest had been served long before. No answer was wrong.

**Cause.** A lookup that waited woke every 15 to 25 ms, to see whether it might hedge. The busiest gateway makes 1,000 lookups a second, so the outage left it with the generator's limit of 8,192. In a profile, their timers and wakeups
took nine tenths of its core. Its timestamps and the answers to those lookups got the rest, and new lookups came as fast as old ones ended.

**Fix.** A lookup looks again after a quarter of its age, and at least every 250 ms. Its first 100 ms are almost as before. [The entry](../fleet-start.md#after-two-members-were-off) has the runs.

**Cost.** A hedge of a lookup that is already late can leave up to a quarter later.

**Test.** `TestALookupThatWaitsLongLooksForAHedgeOnlyRarely`, with a mutant.
