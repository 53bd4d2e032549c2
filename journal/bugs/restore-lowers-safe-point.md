# restore-lowers-safe-point: the safe point went back after a restore that heard every keeper

**Status:** fixed.

**Found by** an independent check of the operator's tools at 917675b2, by a model.

**How it showed.** A collector raised the safe point with `UpdateGCSafePoint`, and all members were lost within 5 s. After the restore the
safe point was the one before, and a hold below the confirmed one was accepted. 8 of 8 runs. `meridian-store` had collected nothing there,
but a node that collects at `GetGCSafePoint` may have.

**Cause.** A safe point was confirmed and shown once every member had it. The roll took it only at its next renewal. The judge,
`TestWhateverWasTold`, compared safe points with a recovery, and never with a restore.

**Fix.** Whoever is told a safe point first waits until a settled roll has it. Nodes that search for locks do not wait, since they collect
only at the cleared point, which is rolled already. Showing the rolled point instead would never wait, but that is 0 until a cluster's first
roll is settled, so the answer could go back.

**Cost.** A raise takes a new roll. While most keepers are away and the safe point has moved, `meridian gc`, `GetGCSafePoint` and
`UpdateGCSafePoint` wait for them.

**Test.** `TestWhateverWasToldSurvivesEachRecoveryThatClaimsToKeepIt` in `internal/placement`, which fails without the fix.
