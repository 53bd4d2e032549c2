# split-unrouted-amid-failovers: beside a dead node, a split had no route for as long as leadership kept moving

**Status:** fixed.

**Found by** an independent check of 34cd99f6, by a model.

**What it takes.** TLS, a dead storage node, a gateway that reads, and a change of leader at least every 1.5 s.

**How it showed.** With a handover every 0.6 s, a write after a split got no route in 12 s.

**Cause.** Beside a dead node, gateways rely on [pins](../pinned-routes.md). A new leader does not know its predecessor's, so it accepts no split and no removal
for the length of a lease. Meanwhile it grants leases itself, so each successor began the wait anew. The first guess, that the second replica was asked too late in each term, was wrong:
a trace showed its confirmation arriving within 50 ms, and being ignored.

**Fix.** A leader at which changes wait logs a limit, 2.25 s ahead, and no leader grants a lease that ends after it. Successors wait only until the limit.
A leader that lasts lifts its own limit after 1.5 s, so one failover shortens no lease that is renewed. `spec/pins.pml` has the rule, and two mutants of it.
It needs format level 3, since a leader of 0.2.0 would leave the limit in the log and not keep to it.

**Not taken.**

- Granting no lease while the predecessor's run out. After every failover beside a dead zone, each request would then need a lookup for a second or more.
- Logging who holds leases, so that their confirmations suffice. That would also end the wait of 1.5 s after a single failover. But it costs a commit for each holder, and a holder that is cut off would still starve the change.
- Logging the keys that wait, and leaving only those unpinned. The two halves of a split can be accepted in different terms, and keys can be 256 KiB long.

**Cost.** After two failovers within about 2 s, while changes wait, there are no pins for 1.5 s. Gateways then look routes up. Terms of under 250 ms can still starve a change.

**Tests.** `TestASplitGetsInAlthoughEveryTermIsShorterThanADelegation`, and `TestALimitOnDelegationsLeavesTheLogWhenItIsLiftedAndWaitsForItsLevel`.
