# unattended-recovery-lowers-safe-point: the safe point went down after the group had recovered by itself

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** One follower was cut off for 3 s. The leader was then lost, and the other follower restarted
with an empty disk. The survivors recovered by themselves, and `meridian gc` showed a safe point 3 s lower than before.

**Cause.** A safe point was shown once a majority had it. That recovery keeps only what every member has, or a
settled roll covers.

**Fix.** Whoever reads safe points, holds, the policy or etcd's keys first waits until the last commit of any of
those is saved (`internal/placement/saved.go`). A new leader waits once for all that it inherits. To make only the
writer wait would not do, since readers see the record meanwhile. To show the last saved value was rejected: a new
leader does not know which one its predecessor has shown.

**Cost.** The first read after such a commit waits for the slowest member, or for a roll. While a member and over
half of the keepers are away together, those reads can fail. Timestamps and transactions do not wait.

**Test.** `TestWhateverWasToldSurvivesEachRecoveryThatClaimsToKeepIt` in `internal/placement` draws changes, reads,
failovers and absences. It compares each answer with the worst log from which a recovery or a restore could then
begin. The judge is there, and not in `groupsim`, which does not run the placement leader.
