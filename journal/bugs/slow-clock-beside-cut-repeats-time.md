# slow-clock-beside-cut-repeats-time: old disks repeated timestamps beside one slow clock and one cut link

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** Three members without a roll were put back by 20 s. One clock was slow, and the link between the other two members was cut. Timestamps went back by 21 s. Release 0.3.0 does the same.

**Cause.** The regrouping's term had the right time, from all three clocks. But the leader went by the two clocks that it heard, and of those it took the slow one.

**Fix.** The leader also takes the time of the regrouping's term (`raiseSlowWalls`). Taking it outright was rejected on reading, for two reasons. Two fast clocks among three participants of five would move time. So would a term from an earlier regrouping under fast clocks. So the clocks behind the term must be a majority of the group, and the time is taken only as far as no majority of the heard clocks denies it.

**Cost.** None. [`spec/lead.pml`](../../spec/lead.pml) already resumed at the median of all clocks, so it is unchanged.

**Tests.** `TestOneWrongClockBesideACutDoesNotSetTheTime` in `groupsim`, with a mutant.
