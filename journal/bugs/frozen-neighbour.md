# frozen-neighbour: a false leader freezes a neighbouring range for good

**Status:** open.

**How it showed.** A thief gave a node a replica of one of its own ranges. With valid entries alone, it
made that replica's nodes those of the neighbouring range, and had it expect a merge. The neighbour's
honest leader froze it. It still served nothing after the thief was revoked and all nodes were restarted.

**Cause.** A source freezes on the word of the target's replica on the same node
(`internal/store/merge.go`). Only the target's log can thaw it, and the false target has no majority. Any
node takes a copy from the thief, as [false-merge](false-merge.md) explains.

**What may fix it.** Freeze a source only if the coordinator has ordered that merge.

**Tests.** `TestOneStoreCertificateCannotFreezeANeighbourThroughItsLog` in
`internal/lab/checks/safety/forged_messages_test.go` is marked as expected to fail.
