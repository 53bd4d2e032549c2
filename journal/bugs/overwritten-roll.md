# overwritten-roll: members on old disks replaced the keepers' roll

**Status:** fixed. No release had it.

**How it showed.** The promises said that nothing could detect members whose disks were all put back. With a roll that was untrue. Such a group took a
higher term from the time, so the keepers stored its roll in place of their own, and forgot every later rebuild and revocation. Nobody was told.

**Cause.** A keeper compared only fences and serial numbers.

**Fix.** Each roll says where in the log its exclusions (rebuilds, removals and revocations) last changed, and where those of the last settled roll did. A keeper
refuses a roll in which either has gone back. It logs any other loss of entries. The log's own index would not do for the refusal, since it grows with every attempt.

**A wrong turn.** The first fix refused every log that had lost a settled roll. `TestARollbackIntoTheReserveKeepsTheOrder` then failed: a group that had lost only
renewals stopped for an operator, who could regain nothing.

**Cost.** A group that has lost an exclusion used to serve on. Now its timestamps stop within 30 s, until `meridian restore` has been run.

**Tests.** `TestKeepersStopAGroupThatIsPutBackBeforeARevocation` with two mutants, and `TestKeepersRefuseMembersThatArePutBackBeforeARevocation`.
