# false-merge: a stolen store certificate read and changed ranges of which it had no replica

**Status:** fixed. A merge that a false leader begins through its log is
[frozen-neighbour](frozen-neighbour.md).

**How it showed.** A thief sent a node two empty copies within keys of its own: a frozen source of a
merge, and a target that expected it. The record of the merge gave the source false bounds. The merge
then stretched the thief's range over another range's data on that node. The thief was sent that data,
and overwrote an acknowledged value. A true description of a foreign range in the same record froze
that range for good. [The threat model](../../docs/threat-model.md) says that it can do none of this.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A copied descriptor's `Merge` was not held to the rules of `expect`, and `absorb` in
`internal/store/merge.go` took the source's bounds from that record.

A thief could send such a copy to any node, which is [unordered-copy](unordered-copy.md).

**Fix.** `Descriptor.CheckReachable` holds a copy's record to the rules of the Expect or the Freeze that
must have made it. An Absorb halts the target unless the source on that node is exactly the range that
the record describes (`IsFrozenFor`). The replay of a log in `meridian range recover` had the same gap,
and makes the same check. A replica whose stored record breaks the rules is halted when its node starts.

**Cost.** None. A range that a thief has already frozen or overwritten under 0.1.0 is not mended.

**Tests.** `TestOneStoreCertificateCannotReadOrChangeARangeThatItHasNoReplicaOf` and
`TestOneStoreCertificateCannotFreezeARangeThatItHasNoReplicaOf` in `internal/lab/checks/safety`, and
`TestARecordOfAMergeMustBeOneThatTheRulesAllow` in `internal/store/rangedesc`.

**Second reader.** No way to stretch a range over foreign data was found. A copy cannot overlap another
replica, a split only narrows a range, and an Absorb now takes the bounds of a frozen replica that is
here. A rebuilt range drops its record of a merge, so no honest replica is halted at a start.
