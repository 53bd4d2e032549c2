# verdict-on-timestamps: `status` called timestamps unavailable while they flowed

**Status:** fixed.

**How it showed.** In the independent check's `roll-majority`, two members were cut off, and the third was recovered alone and served. The two said UNAVAILABLE.

**Cause.** `status` inferred the state of timestamps from who leads. The old leader had reached its horizon, and spoke for the whole cluster. The same inference had other faults:

- It took a silent minority to be unable to serve, although one recovered member can.
- It ignored members that only another member's list had.
- It said "unavailable" during an election, while the holder of the timestamp lease served.
- It said "served" of a leader that granted nothing.
- Of two leaders it believed the higher term, even from an older generation.

**Fix.** `status` asks for a timestamp, and says "served" only if it gets one. It says "unavailable" only if every member has answered or has refused the connection.
Otherwise it says "unknown". The new warnings are `horizon-reached-here` and `no-timestamp`.

**Cost.** Each `status` uses a timestamp, which keeps an idle group awake for a second. Without a leader it takes up to 0.3 s longer for each of its one to four samples.

**What is left.** If every member that those who answer have ever heard of is stopped, they cannot know of a group on other machines.

**Tests.** `TestTimestampsAreJudgedOnlyByEvidence`, `TestARecoveredLeaderIsBelievedWhateverItsTerm` and their mutants.
