// Package incarnation holds the rules by which a storage node proves that its disk is current, and
// that no other process takes part under its ID. It does no I/O. Package store applies the rules
// on the node, and package placement on the coordinator. Package store's documentation has worked
// examples.
//
// # The problem
//
// Raft assumes that a replica never forgets a vote or an acknowledged entry, and that only one
// process speaks for it. A disk that was put back from a snapshot breaks the first assumption. A
// copy of a volume, started while the original process merely hangs, breaks the second: the
// original with one peer and the copy with the other are both majorities. Nothing on the disk can
// tell either case from an ordinary restart, so the evidence must come from outside.
//
// # Incarnations and stamps
//
// Every start of a node is an [Incarnation], which the coordinator grants through its log. The
// node counts its synced writes, and puts a [Stamp] on everything that it sends: the incarnation
// and the count, signed with a [Secret] that is kept only on its disk. Its peers, the coordinator
// and a rollback marker in its machine's memory each remember the latest stamp. The disk keeps a
// [History] of where each of its incarnations ended.
//
// A disk is old if anyone shows a stamp that bears its signature and is not in its history. Only
// the node itself can have made such a stamp, so a peer cannot invent the proof. Nor can it borrow
// one, because the stamps for each peer are signed with a secret of their own.
//
// # Continuing starts, and unverified ones
//
// A start continues the previous one if the coordinator granted nothing in between, and the
// previous one is known to have ended at the disk's last write. A clean shutdown records that end
// with the coordinator. After a crash, the rollback marker has it. See [Grant.Continues].
//
// Every other start is unverified. From format level 2 the node's notaries then verify the disk, as
// package notary describes, and the rest of this comment does not apply.
//
// At level 1, a replica then takes no part in its range until the nodes of the other replicas have
// attested the disk. To attest, a peer first fences all earlier incarnations, on its disk and on
// its open connections, and then shows the last stamp that it heard from them. It keeps both in a
// [PeerRecord]. The exact set of peers that must attest is defined in store/level1_attest.go.
//
// # Attesting in advance
//
// `meridian recover` and `restore` begin a new generation of the coordinator, and may forget
// grants. So a node's first start in a new generation is always unverified, and if a peer were dead
// by then, their ranges would wait for it. To avoid that, a process that learns of a generation
// later than its own asks each peer at once to attest in advance. The peer does so only if it has
// met no later incarnation, and remembers no write that the disk lacks. It first stores a barrier,
// which fences every other incarnation of the earlier generations, whatever its number.
//
// From then on that peer hears only this process, or one that the new generation grants. So its
// attestation still holds for the first such grant, provided that this process has ended with all
// its writes on the disk. See [Grant.Inherits].
//
// # Why this is safe
//
// A vote or an acknowledgement counts only at the peer that receives it, and that peer stores its
// stamp before relying on it. So a promise that an earlier incarnation made to a peer before the
// fence is either on this disk or exposes it, and a promise made after the fence is never heard.
// Once every peer of a range has attested, the range has seen one unbroken history from this node.
//
// The coordinator also refuses a grant while the present holder answers. That keeps a mistake from
// disturbing a healthy node, but safety does not rest on it, nor on any clock.
//
// docs/storage-node.md lists what remains undetectable, and journal/storage-node-incarnations.md
// has the options that were rejected.
package incarnation
