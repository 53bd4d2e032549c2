# repeated-split: each repeat of a split reads the whole range again

**Status:** fixed.

**How it showed.** A command to split a range in half was sent 16 times and more, and the node searched
the range 17 times. The planner repeats a command after 1.5 s, and the search of a full range takes longer. With
16 searches running, the node read no other command, and so renewed no copy's grant. A node that was
stopping, or turning to another coordinator, waited for all of them.

**Found by** the review of 0.1.0, as a [lead](../leads.md#leads-that-may-hang).

**Cause.** `takeCommands` in `internal/store/command.go` started a search for each command, and the search
took no context.

**Fix.** A range has one search at a time, and a repeat that meets it is dropped. The search ends with
the session.

**Cost.** A search begins again after a change of coordinator. Its result was dropped then before, too.

**Tests.** `TestARepeatedSplitDoesNotSearchTheRangeAgain` in `internal/store/split_search_test.go`, and
`TestTheSearchForTheMiddleCanBeCancelled` in `internal/store/mvcc/measure_test.go`.

**Second reader.** By reading only. A cancelled search returns an error, and never a key from half a walk. A
command that is dropped is sent again. Nothing was found.
