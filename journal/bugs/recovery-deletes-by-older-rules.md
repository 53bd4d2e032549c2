# recovery-deletes-by-older-rules: a restore deleted replicas and versions that a lost rule, lifetime or hold had protected

**Status:** fixed.

**Found by** a review of the documented limits (KL4), by a model.

**How it showed.** Take a backup, then ask for five replicas, a longer lifetime or a hold, and restore. The planner cut the ranges down to three, and the safe point passed the hold, before an operator could follow the manual's advice to check them.

**Cause.** A new generation acted on its records at once, however old they were.

**Fix.** Each roll has a digest of the rules, the pause, the lifetime and the holds. Setting a rule, a lifetime or a hold succeeds only once a settled roll has it. A plan whose state has another digest, or that hears too few keepers, marks the new generation. That moves no safe point, collects nothing and lowers no range's count until `meridian resume --deletions`. `status`, `meridian gc`, `explain`, the alert `MeridianDeletionsHeld` and the command's own output say so.

**Wrong turns.** The first version held deletions after every restore, since a change that all members had stored could be 5 s ahead of the roll. That stopped collection after restores that had lost nothing, and left the same 5 s open for members that were all put back. The roll's older digest of decisions would not do either, since it changes with each move of the safe point. Carrying the rules in the roll would not help where the keepers are silent, or are TiKV's.

**Cost.** Those commands take one more round to the keepers, and exit with 3 while over half of them are away, though the change is in force. Without a roll, every `recover` and `restore` needs the agreement. Moves that keep a range's count still follow the older rules' labels. A leader of 92fad4cc ignores the mark. A pause reaches the roll at once, but is confirmed before that.

**Test.** `TestDeletionsAreHeldIfAProtectionIsLost`, `TestARestoreHoldsDeletionsIfTheKeepersCannotTell`, `TestNothingIsDeletedUntilAnOperatorAgrees`, `TestAHoldOrALifetimeIsConfirmedOnlyOnceTheRollHasIt`, `TestARangeKeepsItsCountWhileDeletionsAreHeld`.
