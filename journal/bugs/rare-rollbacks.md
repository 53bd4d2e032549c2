# rare-rollbacks: a member that is put back with its memory can still break the order

**Status:** open.

**How it showed.** Of 750 fresh seeds of `TestRollbackStorms`, these failed after the fixes of [put-back-voter](put-back-voter.md): 9200400, 9200456, 9200457, 9200580.
Timestamps went back by up to 2.4 s, and one seed had two leaders in a term.

**Cause.** Not traced. Each earlier fix of this kind left a neighbouring case open, and no model covers those rules, so a model should come before the next fix.

**Test.** `TestRareRollbacksKeepTheOrder`, in `groupsim`, is marked as expected to fail.
