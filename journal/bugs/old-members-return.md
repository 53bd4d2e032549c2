# old-members-return: members that were truly off start on their disks, and two groups give timestamps

**Status:** fixed.

**Found by** `spec/keepers.pml` while [site-returns](site-returns.md) was fixed, and shown on real processes in a model's [second reading](../runs/second-reading-of-the-refusals.md).

**How it showed.** A site with most members and most keepers was stopped. The operator recovered at the other, with those keepers in `--ignore-store`, and rightly named the
members in `--switched-off`. The site started again behind a cut link, and served within 2 s. The same can happen if the keepers that answered had been removed, or without a roll.

**Cause.** No promise bound the keepers that the old group needed. The refusal told the operator to empty the members' directories, but the flag that it took only says
that they are off.

**Fix.** Whenever the latest roll may be missing, `recover` and `restore` need each silent member in `--disk-lost`, and `later-members` too.

| option | outcome |
|---|---|
| Ask only if keepers are ignored | Wrong. Nothing in reach shows that the keepers which answer were removed, and a cluster without a roll has none. |
| Ask only for the listed members | Wrong, by reading. Two silent members may have added others, which can serve without them, and whose names no survivor knows. |
| One word for all silent members | It would cover a member that fell silent between two runs, which the operator never meant. |
| A flag of its own | `--disk-lost` already states just this of keepers. |
| **The names, and one word for those that cannot be named** | Chosen. Each such recovery already asked for `--off-by`, so no run is refused that went on unasked. |

**Cost.** One more flag. Members that are named in it must be emptied before they return, as the refusal already said. Torture now does that, so only its recoveries
that hear enough keepers bring old disks back, as with `--keepers 3`. The simulator's storms still do so after any recovery.

**Tests.** `TestOldMembersDoNotServeAgainBesideIgnoredKeepers` runs the commands. `TestMembersThatWereTrulyOffDoNotServeAgainWithoutARoll` in `groupsim` and
`TestWithoutTheLatestRollEverySilentMembersDiskIsAskedFor` have three mutants. In `spec/keepers.pml`, `old-off-suffices` fails with the old rule.
