# unsplit-range-moves-in-unvetted: a database with later data moved in unnoticed

**Status:** fixed, except where `init` is told nothing of a database, or the nodes tell no timestamp and the floor is false.

**Found by** a model while it built [the vetting](../moving-in.md#what-no-vetting-can-know), and shown on real processes by an independent check of 917675b2, by a model.

**How it showed.** After `init --cluster-id --ids-above` without a floor, a node that told no timestamp brought one range that had never been split, with data 10 minutes ahead.
The range got a route, so reads missed that data. So they did if such a node counted no range until it had been given one. And with too low a floor, a node with later data
was let in if it shared a range with an accepted one, and the clock had passed its data.

**Cause.** The first range was judged by its bounds and epoch alone. And a range had a route while some of its nodes were unvetted, so their data could be the cluster's own, and
had to be judged by the clock.

**Fix.**

- `init` refuses `--cluster-id` and `--ids-above` without a floor. A node that checks its cluster's ID, as TiKV does, can therefore never move in without one.
- A first range whose ID is not above `--ids-above` was made under the old coordinator, and has no route until its node is let in.
- With a floor, no range has a route while one of its nodes is new. Such a node then has no write of this cluster's, and all its data is held to the floor.

**Wrong guesses.** The last rule had been rejected, because a node that was down during the cutover gets writes from its peers. It gets them only if their range has a route, which already
waited for its registration. Withholding every first range's route under a floor does not work: a new node learns that its offer was taken by looking that route up.

**Cost.** When a database moves in, routes wait for each node's first heartbeat, and not only for its registration. That is left out for nodes that tell no timestamp.

**What stays open, and why.** After a plain `init`, a node that takes any cluster ID, tells no timestamp, and looks empty or has one unsplit range, is let in. So is a node that tells no timestamp
beside a false floor, for which there is no evidence at all.

| evidence | why it does not do |
|---|---|
| The range's first report has keys | A new database is written from its bootstrap on, before its first report. |
| The node's ID was never allocated here | Registrations and failovers lift the allocator, so it would catch only some. And it would refuse the made-up nodes of PD's own tools and tests. |
| New clusters could give only huge IDs | Every node's ID would have 14 digits, and made-up nodes would be refused as above. |

**Tests.** `TestAnUnsplitRangeWithAnIDOfTheOldCoordinatorIsVetted` and `TestAFloorThatIsTooLowIsNoticedBesideAnAcceptedNode` failed before, and have three mutants.
`TestAnUnsplitRangeOfAnotherOracleHasNoRouteAfterAPlainInit` is marked as expected to fail.
