# recovery-needs-full-disk: one member's full disk stops every recovery, though a sound majority runs

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults. After a power cut, one member of five stays away, and another returns with a full disk.

**How it showed.** No timestamp for 100 s. Each attempt ended the generation, and then timed out. `meridian recover` failed too: "member m4 has yet to promise the new generation". With m4 switched off, the other three recover by themselves. 2 of 2 runs; control passed.

**Cause.** `Survey.Promised` needed a stored promise from every member that had answered.

**Fix.** A member whose write has been stuck for 3 s is no survivor, in either survey. The plan must then hold as if it were silent, though its log is still weighed. It cannot be named
as switched off while it answers. A member that has rebooted has written nothing, so it may learn of its full disk only by beginning a recovery itself. It then gives that up, and the next member takes over at once.
In the script, timestamps were then back after 40 s.

**Not taken.** A trial write at each start would show a full disk sooner. But it would move the rollback marker to a disk that may be old, and the newest disk would then count as stale.

**Cost.** In the simulator, the recovery ends 3 s later than beside a dead member.

**Test.** The cases "a power cut" of `TestAMemberThatCannotWriteCostsNoMoreThanADeadOne`, in groupsim. `giveUpOn` in spec/recovery.pml already allowed any survivor to be left out.
