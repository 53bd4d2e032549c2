# observer-uses-up-descriptors: reads of the overview used up every member's files

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** An observer read `/api/overview` on a third as many connections as a member had files. All members ran out, and could not call each other.

**Cause.** Each read made an overview of its own, with calls to every member and relay. Those connections were a member's, and so had no limit at either end.

**Fix.** A member makes at most three overviews at once, and callers that arrive meanwhile share the next. Nobody gets one that began before it asked,
which `singleflight` would not ensure. Dialled connections now also count against [the process's descriptors](../one-budget.md).

**Cost.** With three under way, a caller waits for one to end before its own begins.

**Test.** `TestCallersShareOverviewsThatBeganAfterTheyAsked`.
