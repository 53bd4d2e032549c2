# forwarded-answers-fill-leader: an observer filled the leader through a follower

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** An observer asked a follower for a list of 8.7 MB on one connection after another, and read nothing. The leader grew by 1.5 GB for 100 of them.

**Cause.** The follower copied the answer in pieces too small to be charged. At the leader its caller was a member, which has no limit. No write had a deadline.

**Fix.** An identity has 8 reads under way at a member, and further ones get 429 after 2 s. A follower passes on 32 at once, over connections that
actions do not use. An HTTP caller that reads under 64 KiB in a minute is cut off. `WriteJSON` no longer copies its answer. The leader then grew by 63 MB.

Reading the whole answer at the follower, so that it is charged, was rejected: PD's list of regions is streamed, and can have millions.

**Cost.** Eight frozen readers hold up their certificate's reads at that member for a minute, and four such certificates all forwarded reads. The leader
can still be asked directly.

**Tests.** `TestAFollowerPassesOnOnlyAFewUnreadAnswers` and `TestUnlimitedReadsAreCaught`. The deadline has no test.
