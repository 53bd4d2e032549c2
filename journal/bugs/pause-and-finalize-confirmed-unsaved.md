# pause-and-finalize-confirmed-unsaved: `pause` and `upgrade finalize` succeed before they are saved

**Status:** fixed.

**Found by** an independent check of the operator's tools at 917675b2, by a model, as a lead.

**How it showed.** With every keeper dead, `pause` succeeded at once, so a restore could have lost it and held no deletions. With one member
and all storage nodes just frozen, finalizing succeeded in two of three runs. In the third it did not: the leader refuses once it misses
them.

**Cause.** The pause is among the protections that a roll sums up, but its route did not wait for a roll, as those of rules do. Finalizing
waited only for a majority of the members.

**Fix.** `pause` waits for the roll, and finalizing waits as a change of members does. Losing a `resume` deletes nothing, so that waits no
longer than before.

**Cost.** While most keepers are away, `pause` takes effect at once, but exits with 3 after 30 s.

**Test.** `TestAPauseIsNotConfirmedUntilTheRollHasIt` and `TestFinalizingIsNotConfirmedUntilItIsSaved`.
