# stranger-member-outvotes-relays: one member of another cluster outvoted any number of relays

**Status:** fixed.

**Found by** an independent check of the fixes, by a model.

**How it showed.** Under TLS, a gateway had four relays of its own and one foreign member, of the same authority. All answered, and it took
the other cluster, whose timestamps were lower.

**Cause.** So that a stolen relay cannot make a tie, relays' votes were dropped once a member contradicted them. When all had voted, the one
cluster left was taken, however few its votes.

**Fix.** Every vote counts. Members only break a tie with relays.

**Cost.** Relays that lie at most of a gateway's addresses keep it from being served. They could before, by answering first. One own relay
beside one foreign member is a tie, and still goes to that member.

**Test.** "most relays outvote a member" in `TestTheSeedsChooseTheCluster`, with a mutant.
