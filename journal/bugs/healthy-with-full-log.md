# healthy-with-full-log: `status` said HEALTHY while a member's log was full, or its certificate files were refused

**Status:** fixed.

**Found by** an independent check of the fixes of the guards, by a model.

**How it showed.** With the leader's log on a full file system, every operator's action was refused, since none could be audited. `status` said HEALTHY.
It did so too beside a member whose certificate files were unusable, which would not have started again.

**Cause.** Each fault was told only to the member's log, and the first could not even get there.

**Fix.** A member's status has both facts, and `status` gives the warnings `log-failing` and `certificate-refused`. A log is failing if its last write
lost lines, or has been blocked for the 5 s after which an action is refused. An idle member writes nothing that would end the warning. So while lines are
being lost, each request for the status tries one more. Waiting for that line was rejected, since every command asks for the status first.

**Cost.** Those tries count in `meridian_log_lines_dropped_total`. A full log is noticed only once a line has failed. Storage nodes and relays
[came later](healthy-beside-ailing-server.md).

**Test.** `TestStatusWarnsWhileAMembersLogTakesNoLines` and `TestStatusWarnsWhileAMemberRefusesItsCertificateFiles` on real processes.
`TestAFullLogIsFailingUntilItHasRoomThoughNothingElseIsLogged` and `TestALogIsFailingWhileAWriteIsBlocked` in `internal/logqueue`.
