# running-members-exit-after-64-lists: members that had kept their `--peers` all exited after 64 further lists

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** A group grew from three members to five. A spare was then added and removed under 66 names. All
three founders exited with "peer lists disagree", which left no majority.

**Cause.** The log remembers 64 earlier lists, and a member checked at every tick that its `--peers` was among them.

**Fix.** A list that has passed is not checked again while the process runs. For later starts, the log also keeps the
list that each member uses (`internal/consensus/leadership/listsinuse.go`). That is an ordinary record, which earlier
releases carry along, so it needs no format level.

**Cost.** From the 33rd list on, members' messages carry a hash of `--peers`. A member that is not heard from then on
is taken to have the list with which it joined. If it has another that is forgotten, it needs a new `--peers` to start.

**Test.** `TestMembersKeepTheirPeersThroughAnyNumberOfLaterLists` in `internal/lab/sim/groupsim`.
