# recover-counts-member-twice: `recover` counts a member and its clock once for each spelling of its address

**Status:** fixed.

**Found by** an independent check of the operator's tools at 917675b2, by a model.

**How it showed.** A survivor came back with a date 300 days ahead, beside two keepers with right clocks. `recover`, run on its machine with
the default `--addr` and a true `--off-by`, said "Heard from 2 members", and put timestamps 300 days ahead for good.

**Cause.** A survey keeps answers by the address that was asked, and the plan counted its entries. Of the clocks [right, right, wrong,
wrong] it took the later middle one. Without TLS, a node that `--stores` spelled otherwise had two clocks too, and bore out its own lone
write.

**Fix.** The plan counts a member by the name and address that it gives itself, and a node by its certificate, cluster and ID. Nodes that
have never joined, and have no certificate, count as one. Majorities of members and of keepers already went by name and by ID.

The check also read that with just two clocks the later is believed, up to a year past a true `--off-by`. A unit test showed that. If the
later of the two middle clocks is over 70 s ahead of the earlier, of `--off-by` and of all that is stored, the plan now refuses, and names
both times.

**Not taken.** Dropping the second answer from the survey: it may be that of a copy, whose log must still be weighed, and which must still
promise. Believing the earlier clock: if the old group went by the later, and the operator did not add that lead, time would go back.

**Cost.** Where half of the clocks are far ahead, the operator must first set them, start another machine, or state the later time. Two
processes on one machine still count as two clocks.

**Test.** `TestAMemberCountsOnceAtAnyNumberOfAddresses`, and the three tests after it, in internal/recovery.
