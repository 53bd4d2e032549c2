# command-reaches-only-revoked-member: a command that heard no honest member believed a revoked one

**Status:** fixed.

**Found by** a model's reading of the known limits, as what [operator-believes-revoked](operator-believes-revoked.md) had left.

**What it takes.** A stolen and revoked member's certificate, whose thief answers at an address in `--addr`. No honest member among those addresses answers within 2 s.

**How it shows.** `meridian pause` reports success, and the cluster is not paused. By reading, the thief could as well fake `status`, `cert revoke` or a backup.
However long ago the certificate was revoked makes no difference.

**Cause.** A command kept no list of revocations, and did not demand a second word as a gateway does.

**Fix.** A command runs the gateways' `revoked.Watch` in place of a survey of its own, and sends no request until that has a second word (`adminclient/secondword.go`). With one address, the member there fetches an endorsement.
A connection is judged only when it opens, so those from before the word are thrown away.

**Why it was first put off, wrongly.** A thief answers just as a member does that nobody can vouch for, so it seemed that every command would need `--lone-member` in an outage. But a last survivor has no leader, and only three things work without one:
`init`, `recover` and `status`. They need no word, though `status` then takes only an answer that admits to an outage. Every leader can get a word, except in a group of one name without storage nodes. A list of revocations on the operator's disk would have been new state, and would protect no other machine.

**What the prototype got wrong.** It printed HEALTHY for a thief that merely named no leader. It told the operator of a last survivor to give `--lone-member`, where the reason is that no member leads.
And the watcher's survey ends at two names, which may be a thief and an honest member that accuse each other. The command now waits up to 2 s for a third in that case, as it did before.

**Cost.** A group of one name without a running storage node needs `--lone-member`. A command that gets no word fails after 5 s, and has sent nothing.

**What is left.** The thief can still claim an outage, and claim that `init` or `recover` has succeeded. The next `status` does not then say HEALTHY on its word.

**Test.** `TestACommandThatReachesOnlyARevokedMemberDoesNotBelieveIt` and its two mutants. `TestACommandNeedsNoSecondAddress` and `TestACommandBelievesAGroupOfOneOnlyWhenToldTo` are the honest controls.
