# outgrown-range: two bad disks bring back the three voters that a range of five once had

**Status:** open. A fix was tried, and fails where it would be needed.

**How it showed.** A range grew from three voters to five while one of the three was down, and took a write. The other two
were rebooted onto disks from before that, and the new voters were cut off. The three elected a leader, which served the value
before. It also happens if one of the two disks is lost. Two bad disks of five are within P4. This was staged on storage nodes
in one process, with a coordinator that kept no stamps.

**Found by** the second reader of [old-list-recovery](old-list-recovery.md). It is older than that fix.

**Cause.** That fix needs a sender with the later list. Here every node that is heard has the old one. The coordinator would
expose the disks by their stamps, unless it has been restored, has not heard those nodes since, or is PD.

**What failed.** A replica from before an unverified start heard nobody until it had looked up its route, and had asked the
voters in that. This refused both cases while the coordinator had the later route. But then it nearly always has the stamps
too. With the route put back, as by a `restore`, the old value was served again: all that the three can reach looks like a power
cut of a range of three. And after a power cut, every election would wait for a lookup, where a range without a leader may
have no route. So the change was not kept. It would help under PD.

**What is left to try.** An audit of the open bugs noted that members avoid this by growing only once the earlier ones know of it. A range could likewise
get its fifth voter only when all four have stored the list of four. One with a voter down could then not grow until that is replaced, and the
replaced one could still return with its old list. It was not built.

**Tests.** `TestTwoOldDisksOfFiveDoNotReviveTheListOfThree` in `internal/store/outgrown_test.go` is marked as expected to fail.
