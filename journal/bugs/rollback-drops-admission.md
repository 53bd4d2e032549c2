# rollback-drops-admission: a rollback to 0.1.1 dropped `admit_client_go`

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** The setting was made before finalizing. The members were rolled back, and `pause` and `resume`
were run. After the next upgrade was finalized, `client-go` was refused.

**Cause.** The setting is a field of the policy's record, which release 0.1.1 rewrites without it.

**Fix.** At format level 1 it is also kept in a record of its own, and finalizing puts it back into the policy. It
stays in the policy too, where commit 92fad4cc reads it.

**Cost.** That commit leaves the same bytes when it switches the setting off as 0.1.1 does when it drops it. So at
level 1, what this release has switched on and that commit off is on again after the next upgrade.

**Test.** `TestTheAdmissionOfClientGoOutlastsARollback` in `internal/placement`.
