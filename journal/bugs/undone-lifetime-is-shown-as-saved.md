# undone-lifetime-is-shown-as-saved: `meridian gc` showed collection as off, and a restore turned it on unnoticed

**Status:** fixed.

**Found by** an independent check of commit a828c46a, by a model.

**How it showed.** With collection off and the keepers down, an operator set a lifetime, took a backup, and ran `gc off`, which exited with 3. `meridian gc` at once showed no lifetime, which means that this is saved. The members were lost. The restore brought the lifetime back, held no deletions, and old snapshots were collected.

**Cause.** [Readers wait](unsaved-hold-is-shown.md) only if the protections differ from the last settled roll's. But a recovery goes by the newest roll that it finds, settled or not. Here that was the backup's own, which had the lifetime.

**Fix.** The ledger forgets the settled protections as soon as a roll with others is published. Readers then wait for a new settled roll, which outranks those in between. Comparing the backup with the keepers' roll as well was considered, and not tried: alone it fails if a keeper has the roll in between, and beside this fix it adds nothing.

**Cost.** Undoing a change no longer makes `meridian gc` and `meridian rule` readable while over half of the keepers are away.

**Test.** `TestProtectionsThatWereChangedAndChangedBackMustBeSettledAgain`. `TestALedgerKeepsTheSettledProtectionsThroughUnsettledRolls` had demanded the faulty rule, and now covers only rolls that change no protection.
