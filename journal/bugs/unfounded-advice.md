# unfounded-advice: four messages said more than was known, or gave advice that did not help

**Status:** fixed.

**How it showed.** On real processes, by following the guides. No answer to a client was wrong, but these break P9.

- For keys without a route, `status` said that `range list --state unknown` shows the ranges. That printed nothing.
- After a `restore` of which one member could not start, `status` advised `init` or `restore`. Only `recover` helps.
- After a `recover` in a group that had grown, `status` said that dead members' `--peers` were outgrown. They had the full list.
- After a `restore`, `node remove` said "heard 6s ago" of a node that the new group had never heard.

**Found by** a tester.

**Cause.** The first two remedies were fixed texts. The leader takes a `--peers` that it has not been told for too short, as it must.
And it counts a node's silence from the start of its own term, which is only a lower bound.

**Fix.** The remedies cover those cases. `status` and `member add` say "may have outgrown". `node list` and `node remove` say "not in
the last 6s" of a node that this leader has not heard, and the refusals that give a time say what it may be.

**Cost.** A node has one more optional JSON key, `silence_is_lower_bound`. PD's API has no such field, so its last heartbeat is still
the start of the term for such a node.

**Tests.** The three in `internal/api/health/remedy_test.go`, and `TestANodeThatARestoredGroupNeverHeardIsNotSaidToBeHeard` in
`internal/lab/checks/safety`.

**Second reader.** The change was read, and no fault was found. Of the four cases, only the last was run again on real processes, by its test.
