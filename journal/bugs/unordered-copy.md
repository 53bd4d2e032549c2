# unordered-copy: a node installed a copy on its sender's word

**Status:** fixed. It is narrowed to what routes can show: see "What is left".

**How it showed.** A thief offered a node an empty copy of one of the thief's own ranges, which nobody had
placed there, and then led that replica. That let it bring [false-merge](false-merge.md),
[peer-panics](peer-panics.md) and four other bugs to any node.

**Found by** the review of 0.1.0, as the common root of six bugs.

**Cause.** `checkNewKeys` in `internal/store/install.go` asked only whether the keys were routed to the
sender, and took the copy if that lookup failed.

**Fix.** Under TLS, a copy that makes a replica or gives it more keys is taken only if every route of those
keys names both the sender and the recipient. A route changes only when a replica under another certificate
[confirms it](../corroboration.md). A failed lookup refuses the copy. The recipient waits about 1 s for a
new learner's route, so that an honest copy seldom has to begin again.

**What is left.** A route is not an order. A false leader can add a learner on any node through its range's
log, which honest followers then confirm. It can also make up replicas within the keys that it shares with
a node. And a voter's copy of keys without any route is taken, because that range may need the vote before
it can report. So the other fixes do not rely on this one. Proof of an order would have to outlast failovers
and restores, and pass to the pieces of a split. That was not built.

**Cost.** Under TLS a copy to a learner begins one round of reports later, which was not timed. A range
without a leader cannot give a voter its first copy while an outdated route omits that voter.

**Tests.** `TestANodeInstallsNoCopyOfKeysThatAreNotRoutedToIt` in `internal/lab/checks/safety`, and
`TestUnderTLSACopyNeedsRoutesThatNameBothEnds` in `internal/store`.

**Second reader.** The fix had left an honest range unserved for good, as was shown on real processes. After
`meridian recover`, a lookup fails for a range that has not reported. If that range needed the vote of a node
which had skipped its split, that node refused the copy. Such keys now count as having no route, so a thief
can place a voter there too until they report (`TestAVoterTakesTheCopyThatItsRangeNeedsToReportAfterARecovery`).
Seven minutes of rebuilds, recoveries, restores, drains and moves under TLS and load found nothing else.

A third reader noted that the lookup fails in the same way under any leader that cannot get all the routes which
earlier ones gave out. That lasts until every range has reported, so a thief that leads a range can prolong it.
This was found by reading, and has not been tried.
