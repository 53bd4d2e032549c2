# delete-range-refused-per-range: a repeated DeleteRange is refused once for each range whose leader has moved

**Status:** fixed. Nodes refuse `DeleteRange`, and guess at no copies: [every write now has a timestamp](../every-write-has-a-timestamp.md).
`TestADeletionOfASpanCanBeRepeatedAfterItsLeadersHaveMoved` has the same scene with `DeleteSpan`. The rest of this entry describes release
0.1.1.

**How it showed.** A raw `DeleteRange` over 30 ranges succeeded, and the leaders of 20 were transferred. The
same call then ended in "the outcome is unknown" 20 times, and succeeded at the next try. The documents
promise one such refusal. No answer was wrong.

**Found by** a tester, on real processes.

**Cause.** A new leader cannot tell whether its predecessor's answer arrived, so it takes the next such request
within 15 minutes for a copy, once (`internal/store/resend`). Each range does so by itself, and the client stops
at the first error. A leader that has restarted does the same.

**What failed.** Two remedies were weighed against the code, and neither was built, since each weakens that fix.

- *A leader that hands over tells its successor which writes it has answered.* It knows only that it has sent an
  answer. If that was lost, the client sends a copy without the mark, and every node sees just what it sees of a
  new call. The successor refuses that copy today, and would then apply it, undoing any write in between.
- *A request for a span that is empty already is told of success.* That uses up the one refusal, so a copy that is
  still on its way would take effect after a success, and not after an unknown outcome. Nor does it help where the
  span has been written again, as in the test.

The guards of package `stockclient` do not end it either. A node cannot tell a guarded client from another, and a guard
that repeated a refused request by itself would use up the refusal that is meant for a copy.

**What may fix it.** Request IDs in the client.

**Tests.** `TestARepeatedDeleteRangeIsRefusedOnceAtMost` in `internal/store` is marked as expected to fail.
