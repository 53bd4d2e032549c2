# recovery-needs-full-disk: one member's full disk stops every recovery, though a sound majority runs

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults. After a power cut, one member of five stays away, and another returns with a full disk.

**How it showed.** No timestamp for 100 s. Each attempt ended the generation, and then timed out. `meridian recover` failed too: "member m4 has yet to promise the new generation". With m4 switched off, the other three recover by themselves. 2 of 2 runs; control passed.

**Cause.** `Survey.Promised` in internal/recovery/promise.go needs a stored promise from every member that answered. The first survey does not ask whether a member can write. Read; the message and the control agree.

**A fix, not yet tried.** A member that cannot write must cost no more than a dead one. Count it as silent from the first survey on, so that `checkSwitchedOff`, `endsReserve` and the wait for the horizon cover it. Accepting an unstored promise is unsafe, since a restart forgets it. Such a member should not begin a recovery either (`mayTry` in adminserver/unattended.go).

**Test.** `TestRecoveryNeedsFullDisk`, which is marked as expected to fail.
