# silent-leader-lengthens-log: three members of five elected nobody beside one cut link

**Status:** fixed.

**Found by** a model, in the simulator, and first kept as a lead.

**How it showed.** Two members of five were dead, and the leader was cut from one of the other two. The third reached both, and was never elected: in 16 of 16 such cases.

**Cause.** A leader that hears no majority falls silent, but it went on adding ceilings to its own log. It then refused its vote to every shorter log, and could not win either.

**Fix.** A silent leader proposes no ceilings. Its log can be the longest for other reasons, so a voter that has had no leader for 1 s also passes the others' messages on
([detours-between-members](../detours-between-members.md)). The longest log then wins, and reaches the member in the middle, which wins next.

**Cost.** In that second case, two elections.

**Tests.** `TestThreeOfFiveServeBesideACutLink` and `TestThreeOfFiveServeThoughTheLongestLogIsBesideACutLink`, in groupsim.
