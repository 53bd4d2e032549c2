# command-reaches-only-revoked-member: a command that hears no honest member believes a revoked one

**Status:** open.

**Found by** a model's reading of the known limits, as what [operator-believes-revoked](operator-believes-revoked.md) had left.

**What it takes.** A stolen and revoked member's certificate, whose thief answers at an address in `--addr`. No honest member among those addresses answers within 2 s.

**How it shows.** `meridian pause` reports success, and the cluster is not paused. By reading, the thief could as well fake `status`, `cert revoke` or a backup.
However long ago the certificate was revoked makes no difference.

**Cause.** A command keeps no list of revocations, and does not demand a second word as a gateway does.

**Why it is not fixed.** These were weighed, and none was built.

- To demand a second word would close it. But the thief answers just as an honest member does that nobody can vouch for: one that awaits `init`, a group of one
  without storage nodes, or the last survivor of a disaster. Every command would need `--lone-member` there, so released procedures would stop working, in an outage too.
- To exempt only `init`, `status` and `recover` would still break the other commands for a group of one, and leave `status` to the thief.
- A list of revocations on the operator's disk would be new state, and would not protect any other machine.

**Until then.** Give every member's address, and take a robbed member's out of `--addr`, as [the threat model](../../docs/threat-model.md#what-to-do-after-a-theft) says.

**Test.** `TestACommandThatReachesOnlyARevokedMemberDoesNotBelieveIt`, which is marked as expected to fail.
