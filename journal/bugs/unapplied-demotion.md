# unapplied-demotion: a deposed leader passed the quorum check

**Status:** fixed.

**How it showed.** In the group simulator, with one damaged member of three, timestamps went back by 3 s.
Members b and c committed the demotion of c while the disk of the leader a was late. A partition left a
with c, and a copy of a regrouped with b. The original a went on granting, and c confirmed its grants.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A leader applies an entry only once its own disk has it, but its followers can commit the entry
without that disk. Its grants named the list that it had applied, with three voters, while b already acted
on the list with two. The Spin model left out exactly this case, and said so.

**Fix.** From when a change is proposed until it is applied, a grant needs a majority of both lists. They
differ in one voter, so it is enough to name whichever has an even number: any majority of that is one of
the other too (`confirmingMembers`). This covers every kind of change, and not only a demotion.

The other candidate was to grant nothing while a change is committed and not applied. By our reading a
leader does know that in time: a follower learns of a commit either from it, or from a successor whose
voters already fail its quorum checks. But that rule would stop timestamps for as long as the leader's disk
is late, and would rest on this argument. The rule that was chosen does neither.

**Second reader.** The rule was checked by hand for one to seven voters and each kind of change. A leader that
inherits a change grants nothing until it has applied it. The hard storms now also check the voters that a
grant names whenever a leader sends a change (`checkGrantsVoters`). Nothing was found.

**Cost.** Nothing on the path of a timestamp: a grant still names one list. While a change from an odd to
an even number of voters is under way, the new list's majority is needed a little earlier than before. For
example, the voter that is being demoted no longer confirms grants. No format or protocol has changed.

**Tests.** `TestALeaderThatHasNotAppliedADemotionIsNotConfirmedByTheDemotedMember` in
`internal/lab/sim/groupsim`, and the mutant `confirm-by-the-old-list`. The model has a new switch,
`LATE_DISKS`, with which a leader's disk stores its entries later, or loses them in a crash. Under the old
rule it finds the bug (`group/no-both-lists`). Under the new one `group/three-late` and the longer searches
that [the README](../../spec/README.md) lists hold.
