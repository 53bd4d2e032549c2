# later-voters-term: an old disk votes again in a term that only a later voter remembers

**Status:** fixed.

**How it showed.** A range had grown from three voters to five. One of the first three and one of the new two voted for a
node that was then lost. The former's disk was put back to before the growth. It voted again in that term, and a second
node won it. Two leaders in a term break P7, and could store different entries at one position. No write was seen
to be lost. This was staged on storage nodes in one process, with the first requests for votes delivered by hand.

**Found by** reading, as a [lead](../leads.md#leads-from-the-readers-of-the-fixes) of [old-list-recovery](old-list-recovery.md).

**Cause.** Log recovery gave up the vote in the highest term of its first answers. From the voters of a later list it took
only the ends of their logs. By reading, the old disk could then also follow a leader that had been deposed.

**Fix.** Their terms count too (`forgoVoteIn` in `internal/store/logrecovery.go`).

**Cost.** Such an election may take one more term. No format or message changed.

**Tests.** `TestAnOldDiskGivesNoSecondVoteInALaterVotersTerm` in `internal/store/logrecovery_test.go`, and its mutant. The
simulator judges leaders by term, but had not found it. The Spin model has no terms, so it cannot show it.

**Second reader.** Nothing was found by reading. An answer that is ignored while the replica abstains is asked for again.
The simulator passed 200 fresh seeds with five voters, and asked a later list's voter in 82. Nothing was staged on real
processes.
