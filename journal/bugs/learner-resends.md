# learner-resends: a leader sends a learner the same entries again, as fast as it can

**Status:** fixed.

**How it showed.** A promotion was not committed, because two voters of three were cut off, and 3.6 MB of writes followed
it. The leader sent the learner 412 MiB in the 3 s before it stepped down. No budget covers that traffic. This was staged
on storage nodes in one process. No answer was wrong.

**Found by** the second reader of [unaware-voter](unaware-voter.md), whose fix caused it. It is not in 0.1.0.

**Cause.** The learner dropped the first message after the change, and so refused the second. The leader then went back to
the change, and sent both again. That repeated for as long as the change was not applied.

**Fix.** A learner that awaits a change refuses entries beyond its log only once in a heartbeat, and ignores the other
such messages (`stepEntries` in `internal/store/deferral.go`). The same case now sends 84 MiB.

**What failed.** By reading, never to refuse them would leave a new leader unable to find the end of the learner's log.

**Cost.** In a busy range, a new voter may be one heartbeat behind. The entries are still sent again about twice in
each heartbeat. No format or message changed.

**Tests.** `TestALearnerThatAwaitsAChangePacesItsRefusals` in `internal/store/unaware_test.go`, and its mutant. The Spin
model already lets any message go unanswered.

**Second reader.** Nothing was found by reading. Only a message that would be refused is dropped, and one in each heartbeat is still
answered, so a new leader finds the end of the log. Nothing was staged on real processes.
