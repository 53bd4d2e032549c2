# named-keeper-beside-slow-clocks: a recovery that names keepers can send timestamps back under slow clocks

**Status:** open. The case in which most machines that answer are keepers that have not restarted is fixed.

**Found by** an independent check, by a model, as what [off-keeper-beside-old-disk](off-keeper-beside-old-disk.md) had left.

**How it shows.** In the simulator, two keepers of five are cut off, and the group serves on for two minutes. The members are then lost, the other three keepers are
named as switched off, and every wall clock is a minute slow. The restored group's timestamps go back by 45 s. With clocks that are 9 s slow, they keep their order.

**Cause.** Only the named keepers have the latest horizon, so the floor rests on the wall clocks, with a margin of 10 s. They are refused only if they are over a minute
behind something that is stored. [The promises](../../docs/promises.md#what-single-promises-assume) assume as much, and the plan says so before it asks to go on.

**What is fixed.** The plan left some evidence unused. A keeper says for how long it has held its roll, by its monotonic clock, so one that was cut off has kept the old
group's time. If keepers must be named, each keeper now goes by the later of its two clocks, and the floor is above the time that most machines have reached
(`keptMillis` in `internal/recovery/slowclocks.go`). That adds no refusal and no format. Under slow clocks, the command can wait up to 13 s longer.

At first only the holders of the newest roll counted. An independent check, by a model, cut two keepers off 8 s apart, and timestamps went back by 24 s on real processes.

**Why the rest is not.** A keeper that has restarted knows no such time. Either the group was lost at the cut, and the clocks are right, or it served on, and the clocks are
slow by as much. The machines in reach hold the same bytes and show the same clocks in both, and the first must be allowed.

| also weighed | why not |
|---|---|
| The time of one keeper, or of half of the machines | A monotonic clock can leap, and timestamps cannot be taken back. With half, one keeper's leap put them an hour ahead. So a lone keeper, or keepers that share a certificate, do not outweigh the machine that restores. |
| A refusal if one keeper's time is ahead of the clocks | One leap would then stop a recovery under right clocks. |
| `--accept-slow-clocks` whenever a keeper is named | It would stop procedures that work today, and the clocks would be no better for it. |
| A larger margin | It must be [waited out](second-recovery.md), and none is enough. |

**Until then.** Set the clocks before you name a keeper.

**Tests.** `TestBesideNamedKeepersSlowClocksKeepTheOrderAfterRestarts` in `groupsim` is marked as expected to fail, and `TestBesideNamedKeepersTheClocksHaveAMargin` is its control.
The fix has `TestBesideNamedKeepersThoseThatRanOnHaveKeptTheTime`, `TestBesideNamedKeepersOneLeapingClockMovesNoTime`, and a mutant for each. `TestBesideNamedKeepersThoseWithAnOlderRollHaveKeptTheTimeToo` has keepers with different rolls.
