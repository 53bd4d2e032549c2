# frozen-neighbour: a false leader froze a neighbouring range for good

**Status:** fixed.

**How it showed.** A thief gave a node a replica of one of its own ranges. With valid entries alone, it
made that replica's nodes those of the neighbouring range, and had it expect a merge. The neighbour's
honest leader froze it. It still served nothing after the thief was revoked and all nodes were restarted.
A frozen range can also be absorbed, so this was a second way to the harm of
[false-merge](false-merge.md). That was seen in the code, and not tried.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** A source froze on the word of the target's replica on the same node
(`internal/store/merge.go`). Only the target's log can thaw it, and the false target has no majority.

**Fix.** A source is frozen only by the replica that had the coordinator's command for that merge, and
made the offer. It remembers the target's replica until its own descriptor changes. Nothing that is
stored or sent has changed, and neither has what an entry does when it is applied.

A false target that abandons its merge can still make the neighbour raise its version, as a Thaw does.
Clients then fetch the route again. The neighbour keeps its data, and goes on serving.

**Cost.** If the source changes its leader between the offer and the Freeze, the merge is undone after
2 s, and the coordinator must order it again. The source serves meanwhile. A range that a thief has
already frozen under 0.1.0 stays frozen.

**Tests.** `TestOneStoreCertificateCannotFreezeANeighbourThroughItsLog` in
`internal/lab/checks/safety/forged_messages_test.go`.

**Second reader.** No way to freeze or absorb a foreign range was found. A false target cannot thaw a
source that is frozen for another, because the record names the target. It can raise the neighbour's
version only with entries that it has already sent: to expect a merge it must leave its own range, and is
then no longer heard.
