# misdelivery: a message that reached the wrong member deafened it, or stopped the leader

**Status:** fixed.

**How it showed.** A member's name led to another member's machine for 0.5 s, or `meridian member add` was
given an address of an existing member. A follower that got a message for somebody else never heard its
sender again. A leader that got its own ping exited, marked its intact disk as stale, and said that
timestamps may have repeated.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A sender numbers its messages for each address, but a receiver kept one window of recent numbers
for each sender. One number from another series moved the window past all the right ones. And a leader
looked for a second leader under its own fence before it looked at whom a message was from.

**Fix.** There is a window for each sender and intended recipient. A message under a member's own name is
rejected before it can count as a rival's.

Two siblings were found by reading, and have no test of their own. The end of a connection that was meant for
another member no longer counts as the crash of its sender. And such a connection is closed after a second,
so that its sender looks the address up again, even if datagrams reach the right member meanwhile.

**Second reader.** The change was read for replies to strangers, and for two names at one address. The three
tests passed 25 times each on crowded cores. Nothing was found. The two siblings still have no test.

**Cost.** None.

**Tests.** `TestAFollowerIsNotDeafenedByMessagesForAnotherMember`,
`TestALeaderSurvivesAMemberWhoseAddressLeadsToItself` and
`TestAGroupOutlastsANameThatBrieflyLeadsToAnotherMember` in `internal/lab/checks/safety`.
