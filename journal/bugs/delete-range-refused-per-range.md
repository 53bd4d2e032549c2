# delete-range-refused-per-range: a repeated DeleteRange is refused once for each range whose leader has moved

**Status:** open. It came with the fix of [raw-swap](raw-swap.md), whose wrong answers were worse.

**How it showed.** A raw `DeleteRange` over 30 ranges succeeded, and the leaders of 20 were transferred. The
same call then ended in "the outcome is unknown" 20 times, and succeeded at the next try. The documents
promise one such refusal. No answer was wrong.

**Found by** a tester, on real processes.

**Cause.** A new leader cannot tell whether its predecessor's answer arrived, so it takes the next such request
within 15 minutes for a copy, once (`internal/store/resend`). Each range does so by itself, and the client stops
at the first error.

**What may fix it.** A request for a span that is empty already could be told of success. And a leader that
hands over could tell its successor which writes it has answered.

**Tests.** `TestARepeatedDeleteRangeIsRefusedOnceAtMost` in `internal/store` is marked as expected to fail.
