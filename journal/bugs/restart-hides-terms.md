# restart-hides-terms: a member that is put back with its memory, and then restarted, lets a fence repeat

**Status:** fixed.

**How it showed.** In the simulator, c was cut off while b took over from a. Then a died, and b came back on an old disk with its old marker, in a new process.
b and c elected a leader in the term that b had already used. Timestamps kept their order.

**Found by** a second reading, by a model, while it tested something else.

**Cause.** A new leader with an old log went on to a term from the time only if a voter told a time that was behind. A process that has restarted tells none.

**Fix.** A voter that keeps no time counts as behind, and so does a leader that has restarted beside one that has not. That costs one more election, and only after
2 s without a leader.

**Test.** `groupsim.TestAMemberThatIsPutBackAndRestartedRepeatsNoFence`, with the mutant `restart-hides-terms`.
