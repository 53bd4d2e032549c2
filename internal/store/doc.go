// Package store is the reference storage node: a Raft group for each range, on one Pebble database.
// It serves TiKV's clients, carries out the coordinator's commands, and checks each command itself,
// so that a wrong one does no harm. docs/storage-node.md describes it for operators.
//
// # Where to start
//
// node.go has the loop that owns all replicas. From there:
//
//   - A request enters in ranges.go. A write goes on to apply.go and a read to read.go, and both
//     are answered after bancheck.go.
//   - Requests and peers' messages wait for the loop in lane.go, which shares it among senders.
//   - deferral.go shares the time for applying committed entries among ranges.
//   - group.go drives Raft. quiesce.go stops it for idle ranges, and peerhealth.go notices dead
//     nodes for all ranges at once.
//   - session.go and report.go talk to the coordinator. Its commands go through command.go and
//     step.go, to copy.go, install.go, merge.go, shrink.go and removal.go. pendingsplit.go says
//     when a replica that is behind may be deleted.
//   - join.go and incarnate.go start a node, and diskstate.go decides when it may vote.
//   - disk.go is the database, and damage.go checks at each start that it has lost no writes.
//   - survey.go and rebuild.go are the node's part in `meridian range recover`.
//
// The rest of this comment explains why an old disk cannot vote. The coordinator's members solve
// the same problem in another way, which package leadership describes.
//
// # The problem
//
// Raft is safe only if a replica never forgets a vote or an entry that it has acknowledged, and if
// one process speaks for each replica. Ordinary operations break both assumptions.
//
// Suppose that A and B commit a write while C is down, and that B's volume is then restored from
// last night's snapshot. B and C are a majority, neither has the write, and they elect a leader
// that overwrites it. Or suppose that B hangs, and a copy of its volume is started elsewhere. The
// original with A and the copy with C are both majorities.
//
// B's disk cannot tell it about either case, because a snapshot is a perfectly consistent disk. The
// obvious answer, to join as a new and empty node after every restart, would copy all the node's
// data at each reboot, and lose everything in a power cut of the whole cluster. So the evidence
// must come from outside the disk.
//
// # The evidence
//
// Every start of a process is an incarnation, which the coordinator numbers in its log. The node
// counts its synced writes. Everything that it sends carries a stamp: its incarnation and that
// count, signed with a secret that only its disk has. Three parties remember the latest stamp:
//
//   - the rollback marker, a file in the machine's memory that lasts until a reboot;
//   - each peer, which stores the stamp before it relies on the message that carried it;
//   - the coordinator, which gets a stamp with each heartbeat.
//
// A stamp that this disk signed but does not contain proves that the disk is old. The node then
// sets the directory aside, and joins as a new, empty node. Package incarnation has these rules.
//
// # The rule
//
// A start continues the last one if the coordinator has granted no incarnation in between, and the
// last process is known to have ended at this disk's last write. A clean shutdown records that
// with the coordinator, and after a crash the rollback marker shows it. Such a start adds no wait.
// The grant of a process that died before it used it does not count (startmarker.go).
//
// Every other start is unverified. After it, a replica abstains: it does not vote, acknowledge
// entries or answer clients. It does so until the nodes of the range's other replicas have attested
// the disk (diskState.awaited says exactly which). A peer attests in the handshake of package link,
// in two steps. It first fences every earlier incarnation of this node, on its own disk and on its
// open connections. It then shows the last stamp that it had from them, and this node finds that
// stamp to be within its disk's history. To fence an incarnation is to refuse its messages for
// good, and has nothing to do with the fence that the coordinator's commands carry.
//
// node.mustAbstain enforces the rule. While it is true, the replica is given no Raft message
// (receive.go) and no client's request (ranges.go).
//
// # Why the rule is safe
//
// A vote or an acknowledgement matters only once some peer has relied on it, and that peer had
// stored its stamp by then. Take any such promise of an earlier incarnation. If the peer heard it
// before the fence, the peer's stamp covers it, so either this disk has the promise or it is
// exposed. If the promise came after the fence, the peer never heard it. So once the peers have
// attested, the range has seen one unbroken history from this node, which is what Raft assumes.
// No step uses a clock, and the wait has no timeout: the peer that stays away may be the only one
// that remembers.
//
// In the first example, B waits for A, and A's stamp exposes it. In the second, the copy may vote
// only once both A and C have fenced the original, which is then left with no majority.
//
// Four details close the remaining gaps:
//
//   - An old disk has old lists of replicas, which may lack the peer that would expose it. So any
//     later list that a message or a copy brings adds to the peers that must attest.
//   - A peer whose own disk is lost can never attest, and is not awaited once the operator has
//     given it up. Yet it may have been the only one that could expose this disk. With three
//     replicas, an old disk and a lost one are a majority, for which nothing is promised (P4 in
//     docs/promises.md). With five they are a minority, so such a replica also asks the other
//     voters where their logs end, and votes for no shorter log (logrecovery.go).
//   - A restored coordinator may have forgotten grants, so the next start is unverified. A running
//     node collects attestations for that start in advance (link/barrier.go).
//   - A node that is put back together with its memory makes no start at all. Its peers show it
//     the coordinator's stamp before they rely on it (stampcheck.go).
//
// spec/storage.pml is a model of these rules, and the simulator in sim_test.go runs this code
// against lost, old and cloned disks. docs/storage-node.md lists what cannot be detected, and
// journal/storage-node-incarnations.md has the designs that were rejected.
package store
