# ids-outrun-their-floor: large splits took IDs faster than their floor grew

**Status:** fixed.

**Found by** an independent check of time and recovery, by a model, on the real programs.

**How it showed.** A node that speaks PD's protocol, so that there was no roll, asked for the largest splits for about half a minute. After a restore with right clocks,
the first ID was 9 million below one that had been given.

**Cause.** The floor for IDs grows by a million a second. A comment said that no group could be faster, and nothing saw to it.

**Fix.** IDs that are above the floor for the log's time are paid for in advance, under the allocator's lock, at half the floor's rate (`State.WaitForIDs`). So no
load adds to their lead, however many callers there are. The same mistake was in the floors after a leap past another generation's IDs, which puts them over an hour ahead.
A regrouping on old disks then started at the log's last ID. It now adds what can have been taken since (`State.CreptID`), and so does a recovery.

**Weighed and rejected.** Waiting until the floor has passed the IDs would stop them for 10 s after each restart of the group, and for over an hour after a leap.

**Cost.** 2 µs for each ID that is ahead of the floor, or 0.13 s for the largest split of a range with three replicas.

**Tests.** `TestNoLoadTakesIDsFasterThanTheirFloorGrows` in `member`, `TestIDsThatAreAheadOfTheTimeDoNotRepeat` in `groupsim`, and two mutants in `internal/roll`.
