# Checking the members' rules with Spin

**Summary.** A design that had passed 100,000 simulated seeds repeated timestamps in four ways, so
its replacement was written as Spin models while the code was being written. [The new
rules](rejoining.md) were searched exhaustively within bounds, which became possible once faults and
replies were modelled only at the steps where they matter. Modelling turned up seven holes, each of
which loses a confirmed ceiling or a promise, and three of them were found only by the search.

[spec/README.md](../spec/README.md) has the models' bounds and sizes.

## The problem

Each of issue 11's cases 2 to 5 needs an exact sequence of steps. Random storms either did not
contain one of those steps, or did not hit the sequence. The new rules give each admitted process a
voter ID of its own, and a member no longer rejoins by collecting the others' logs. When too few
voter IDs are left, the members agree on the best log by a two-phase commit, the *regroup*. They
sounded like plain Raft. The part that is not plain Raft is where every hole was.

## What was found in the first draft of the new rules

None needs more than one damaged member of three. A, B and C are the members. A member is *moved*
when its disk is copied to another machine and started there, and *put back* when its disk is
replaced by an older snapshot.

| hole | the shortest sequence that shows it | the fix | found by |
|---|---|---|---|
| 1 | Only A adopts a regroup, and moves away. The others regroup in a lower term, and serve. A moves back, and its log outranks theirs. | Acceptors store the term first, as in Paxos. | hand, then Spin |
| 2 | B is moved before it has applied C's demotion. A and the new B regroup. The old B and C elect a leader that never serves, but whose empty entry outranks the real log. | Logs are ordered by their last regroup before their term. | hand, then Spin |
| 3 | A lone voter commits a ceiling, and is put back. Asking its learners cannot show that. | Wait for `recover`. | hand, then Spin |
| 4 | A disk's first write on a second machine takes a new voter ID. Back on the first machine, the write before that one matches the rollback marker there. | A match with the previous write does not count if that write changed the ID. | hand, then Spin |
| 5 | A proposes C's demotion, and a ceiling behind it. C wakes and acknowledges both, so they commit under the old list. A is put back, and regroups with B, which lacks the ceiling. | Nothing is proposed behind a change. | Spin |
| 6 | A regroup carries C's uncommitted promotion. A and C serve before B has stored it. A is put back, and regroups with B as the only two voters. | A promotion that may be uncommitted is dropped. | Spin |
| 7 | A regroup carries C's uncommitted demotion, and only A adopts it. A second keeps three voters, and A and C serve. A's first disk comes back, and needs only B. | A log with no entry after its regroup needs all of that regroup's participants. | Spin |

Holes 2, 5, 6 and 7 have one root: two voters may regroup without the third member. That is the
price of riding through a reboot while one member is down. With the fixes, that case holds under the
unchanged assumption that any one disk of three may be old.

## Making the search finish

| model of three members | bounds | states | result |
|---|---|---|---|
| The old rules, with a step for each reboot, rollback and answer | 3 terms, 2 entries | over 2,307,732 | stopped after 29 s |
| The new rules, with faults moved to the step that gives a new ID | 4 terms, 3 entries | 170,072 | exhausted |
| The same with demotion, and with an old process that is still running | 4 terms, 4 entries | over 5,245,871 | stopped after 238 s |
| The same, with votes and commits counted at once or never, and the seventh fix | 4 terms, 4 entries | 1,031,703 | exhausted in 12 s |

All four sort the members to remove symmetry. The first model was thrown away with the design that
it described. The old rules are kept as switches in the new models instead, so that the same bounds
are known to reach the old bugs.

Bit-state hashing was not tried: it would search larger bounds, but could not say that a search was
complete. Breadth-first search gives the shortest traces, but stores the states inside atomic steps.
On one rule it stored 9,850,068 states without finding what a depth-first search found in 28,035.
So only the small models use it.

## Wrong guesses

- **That three terms were enough.** With six holes mended, every search up to term 3 passed, for
  three, four and five members. The seventh hole needs two regroups and an election after the first
  term, and appeared at term 4. Three members are now searched to term 5, and five to term 4, and
  nothing more has appeared. That is evidence, and no proof: an eighth hole may lie beyond.
- **That the fix for the sixth hole was general.** It chose the smaller of two lists of voters, and
  the seventh hole is the same story with the lists exchanged. Having acceptors store the whole
  proposal might mend both. It was not modelled, because an abandoned proposal would then outrank
  commits that the old group can still make.
- **That a failed assertion is the protocol's fault.** One trace had a leader commit on another
  leader's acknowledgements, which was a bug in the model. One in `founding` had a member believe
  answers from before its own start. Read a trace before you change a rule.
- **That a removed rule always shows.** Without the rule that an ID accepts one proposal, the model
  first passed, since its one-step regroup always saw the latest promised term. The real proposer
  has evidence from before that promise, and with that the model fails.
- **That two safeguards were only a second line of defence.** Waiting for the term's empty entry
  became necessary with demotion, and dropping old evidence with the two-phase commit.

## What the assumptions cannot be stretched to

`recover` cannot fence members that it does not reach. The model first assumed that those are no
majority when the promise is made, and failed with five members: meanwhile another recovery gave two
of them votes in a generation of three voters. The assumption now has to hold until the generation
begins. The documents ask for more than that, namely that such members are stopped.

While a group of five has only three voters, two old disks can be all that committed an entry, and
nothing can show it (`two-old-while-growing`). Refusing to regroup in that state closes the hole.
But a power cut while a group grows would then need an operator, so only a lone voter is refused.
Even that refusal has a gap: if a learner has been wiped, the lone voter regroups, and the
assumption that its disk is intact is needed after all. Release 0.1.1 closes both holes, and pays that
price ([two-old-while-growing](bugs/two-old-while-growing.md)).
