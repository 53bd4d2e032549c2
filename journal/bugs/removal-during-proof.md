# removal-during-proof: `node remove` made a log that had lost only renewals pass for outdated

**Status:** fixed.

**Found by** a reading of the code, by a model. Only its test has shown it.

**How it showed.** The group waited for `meridian recover`, although it had lost no decision. No answer was wrong.

**Cause.** The lost roll's decisions were compared with the log's present ones, which had the removal.

**Fix.** They are compared with those at the start of the proof. The mark remembers a match, since a proof may need a second term.

**Cost.** One more commit after a rollback. If the leader changes between the removal and the first keeper's answer, an operator is still needed.

**Test.** `TestARemovalDuringAProofDoesNotMakeTheLogOutdated`.
