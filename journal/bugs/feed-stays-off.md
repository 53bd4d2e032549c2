# feed-stays-off: the route feed keeps asking two dead servers in turn, while the leader is in reach

**Status:** open.

**Found by** an independent check of commit 92fad4cc, by a model.

**What it takes.** Two faults (a gateway's links to both followers, as in one split)

**How it showed.** A split reached three gateways' feeds after 27 to 31 s. Their timestamps went on.
Each waited 10 s for one follower and 10 s for the other, and then went back to the first.
Mostly, only the end of those sessions broke the circle.
Cut from one follower, they took 10 s. 2 of 2 runs; control passed.

**Cause.** `feedSources.shun` in `client/feedsource.go` avoids a failed server for 2 s at first.
But the next server takes 10 s to fail, and by then the first is forgiven.
`choose` then prefers it to the leader. Read, and it matches the errors in `FeedStats`.

**A fix, not yet tried.** Try every server that has not failed before any that has.
Leave a source at once when the Client finds it silent.
Always preferring the leader would put a whole fleet's feed on it.

**Test.** `TestFeedStaysOff`, which is marked as expected to fail.
