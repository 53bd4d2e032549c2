# put-back-earlier-process: a follower panics if it is put back to before its last restart

**Status:** fixed.

**How it showed.** In the simulator, a follower restarted, and 3 s later its machine was put back with its memory to before that restart. Raft panicked with
"tocommit is out of range" at the leader's next heartbeat.

**Found by** a model's second reading of the timestamp lease, with random rollbacks. It ended 37 runs of 80.

**Cause.** A member learns of a rollback from an echo of a message that it has yet to send. Here the peers had last heard another process, so they met the old one afresh.

**Fix.** A heartbeat's commit index is never beyond what its recipient has acknowledged. One that is beyond the member's log is the same proof, and the member rejoins with a stale disk.

**Tests.** `groupsim.TestAFollowerThatIsPutBackToAnEarlierProcessRejoins` failed before, and has a mutant.
