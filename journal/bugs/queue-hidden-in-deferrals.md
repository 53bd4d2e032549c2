# queue-hidden-in-deferrals: a pinned loop moved its queue to where the pacer could not see it

**Status:** fixed.

**How it showed.** The slowest 1% of requests were "held by the frontend" for 4 to 8 ms, and in a flood for 29, while no loop stalled and the sockets were empty.

**Cause.** A loop that is behind sets a dominant identity's messages aside if any other identity is present. Since loops are pinned they also read the other members' polls, and those counted as another identity.
So a fleet with one certificate was deferred in every burst that overflowed. The pacer measures the wait in the socket, which was then nil.

**Fix.** Members' polls do not count. Where messages are rightly deferred, the pacer is told of that wait, for their identity alone.

**Tests.** `TestAMembersPollSetsNoFleetAside` and `TestOnlyTheDeferredIdentityIsKnownToWait`.
