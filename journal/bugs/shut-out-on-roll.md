# shut-out-on-roll: a second rebuild could let in the nodes that the first gave up

**Status:** fixed.

**How it showed.** In [the model of a rebuild](../../spec/rebuild.pml). A rebuild gave up nodes that a restore had
forgotten. After the next restore they were running, and shut out. A rebuild of other keys took them for live,
since they answered its survey. After a third restore they served beside the first rebuilt range.

**Found by** reading the code in order to write that model.

**Cause.** A node keeps only the roll of its last rebuild, and nothing else accuses
[nodes that had no name](unnamed-nodes-return.md). The second roll had them on it.

**Fix.** `range recover` refuses while a node that is shut out is not named as lost. To leave it off the roll
without asking would make a thief's false accusation outlast its revocation.

**Cost.** After a restore, a thief can hold up a rebuild until it is revoked. The refusal names it.

**Second reader.** Staged on real processes. The second rebuild is refused, and succeeds once the three nodes are
named. They stayed out while backups of four ages were restored in turn. The model now has a backup of any age too, so
that a newer one can follow an older one (`rebuild/any-age`). That holds, unless the backup lists a node that took part
as gone. P4 counts that as a lost disk (`rebuild/witness-gone-in-backup`).

**Tests.** `TestANodeThatIsShutOutTakesNoPartInARebuild` in `internal/placement/rebuild`, and
`rebuild/old-shut-out-take-part` in the model.
