# planted-write: a thief's timestamp makes `recover` and `restore` refuse on an honest node's word

**Status:** open. It gives an error, and no wrong answer. The error no longer blames the honest node.

**How it showed.** On real processes. A stolen `store` certificate led a range, and committed a lock that
was a day ahead. `restore` then refused, though the thief was named in `--ignore-store`. It named the
certificate of the honest replica, and spoke of a theft.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Only a range's leader checks a timestamp with the oracle. A follower believes its log, and the
`Watermarks` of a copy. With the coordinator gone, it cannot tell a planted write from a true one.

**What has been done.** The refusal now says that the nodes may be honest. The way out is to name them in
`--ignore-store` too, which gives up what they know of time and of rebuilds.

**What was not built.** A check of copies would leave the log, which is the way that the test takes. A
check of the log would have each follower ask the oracle before it applies an entry.

**Tests.** `TestIgnoringTheThiefIsEnoughToRestoreAfterItHasPlantedAWrite` in `internal/lab/checks/safety`
is marked as expected to fail. The message has a case in `internal/consensus/recovery/recovery_test.go`.
