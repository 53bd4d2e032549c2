# feed-waits-for-hung-file: the route feed never started if its saved file could not be read

**Status:** fixed.

**Found by** a model, [on real processes](../runs/breaking-saved-state.md#a-gateways-state-directory). No release has it.

**How it showed.** With a named pipe in the file's place, as a stand-in for a disk that hangs, `AwaitFeed` had not returned after 8 s, and `FeedStats` had no error. A long file of zeros
held it up too.

**Cause.** The feed waited for the file without a bound. Each zero was read as an empty block, until those had filled the routes' memory.

**Fix.** It waits for 5 s, and then fetches everything. Reading ends at an empty string.

**Cost.** A file that takes over 5 s to read is not used.

**Tests.** `TestTheFeedWaitsOnlyOnceForAFileOnADiskThatHangs` and `TestAFileOfZerosIsNotReadToItsEnd`. Both failed before the fix.
