# feed-stays-off: the route feed keeps asking two dead servers in turn, while the leader is in reach

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults (a gateway's links to both followers, as in one split)

**How it showed.** A split reached three gateways' feeds after 27 to 31 s. Their timestamps went on.
Each waited 10 s for one follower and 10 s for the other, and then went back to the first.
Mostly, only the end of those sessions broke the circle.
Cut from one follower, they took 10 s. 2 of 2 runs; control passed.

**Cause.** `feedSources.shun` in `client/feedsource.go` avoids a failed server for 2 s at first.
But the next server takes 10 s to fail, and by then the first is forgiven.
`choose` then prefers it to the leader. Read, and it matches the errors in `FeedStats`.

**Fix.** When an answer fails to come, the feed passes over every server whose session has brought no roster since that answer was due. So after one wait it
goes to the leader, and it returns to a follower as soon as one is heard.

**Not taken.** Trying every server that has not failed before any that has. The second follower would still cost its 10 s, and both again once they were forgiven.

**Cost.** After a follower freezes, some gateways take the feed from the leader for one or two polls, until the other follower's next roster. A shielded fleet does not.

**Test.** `TestTheFeedPassesOverServersThatHaveBeenSilentSinceItFailed`.
