# piling-lookups: lookups that the leader could not answer grew until they took timestamps down

**Status:** fixed.

**How it showed.** In [the second run on real machines](../runs/whole-target.md), three quarters of the lookups were for ranges that had not reported to the new leader. After 50 s of that, the members
could no longer call each other, and timestamps collapsed. That this was the trigger is inferred from the code and the timing. No packets were counted.

**Cause.** A Router took "that range has not reported" for the fault of one frontend. It repeated each such lookup every 250 ms, at each member in turn and then through tunnels, for as long as its caller waited.

**Fix.** That answer now counts as the leader's refusal. It is repeated by the same way, after 16 ms and then ever more rarely, and a Router's repeats leave together, once a second.

**Test.** `TestLookupsOfUnreportedKeysShareOneFrameASecond`.

**A neighbour.** A gateway whose polls for revocations failed at two members at once opened a connection to each of its relays, and dialled a member that was listed as down every second.
It now waits 4 to 8 s before the first, and backs off to 16 s for the second, while its second word is fresh. So a gateway that has just lost the members may hear of a revocation up to 9 s later,
and up to 16 s later from a member that is listed as down. `TestAGatewayThatLosesTheMembersOpensFewConnections` covers both.
