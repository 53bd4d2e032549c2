# member-of-other-founding-takes-over: one rehearsal's directory replaced the whole group's log

**Status:** fixed.

**Found by** a model, in the group's simulator, while it fixed [restore-takes-other-founding](restore-takes-other-founding.md). It was not played on real processes.

**How it showed.** Two clusters were founded with one `--cluster-id`, and the first had got to a later term. One member of the second was started on its directory of the first, and the power
was cut. That log was then the best, and the other two members took it in place of their own.

**Cause.** Members compared only their clusters' IDs. Terms and generations begin anew at each founding.

**Fix.** Every message between members names the founding, and another one is a mismatch, as another cluster's ID is. The odd member stops, and keeps its directory.
A member whose group has yet to form names none, since a rival run of `init` may still win. Nor does one of 0.3.0, which is accepted.

**Cost.** 13 to 31 bytes in each message between members. Quorum checks and timestamps do not carry it.

**Test.** `TestADiskOfAnotherFoundingTakesOverNoGroup` failed before, and has a mutant.
