// Package store is the reference storage node: a Raft group for each range, on one Pebble database.
// It serves TiKV's clients, carries out the coordinator's commands, and checks each command itself,
// so that a wrong one does no harm. docs/storage-node.md describes it for operators.
//
// # Where to start
//
// One goroutine, the loop, owns all replicas and the disk's batch, as a node (node.go). Every other
// goroutine has only a process (process.go), and posts events to the loop. From there:
//
//   - A request enters in ranges.go. A write goes on to write.go and apply.go, and a read to
//     read.go.
//   - deferral.go shares the time for applying committed entries among ranges.
//   - group.go drives Raft. quiesce.go stops it for idle ranges, and peerhealth.go notices dead
//     nodes for all ranges at once. resting.go keeps periodic work off idle replicas, and waker.go
//     holds those that have something to do again.
//   - The module nodekit talks to the coordinator. session.go, heartbeat.go and report.go give it
//     what it needs of this node. Commands go through command.go and step.go, to copy.go,
//     install.go, merge.go, shrink.go and removal.go. pendingsplit.go says when a replica that is
//     behind may be deleted.
//   - join.go and incarnate.go start a node.
//   - survey.go and rebuild.go are the node's part in `meridian range recover`.
//
// These packages own the state of one mechanism each, and never see the node:
//
//	wire         the encodings of messages and of log entries
//	link         the connections to other nodes
//	lanes        each sender's share of the loop
//	engine       the database, and the check that it has lost no writes
//	calls        the calls to the coordinator that only this node makes
//	bancheck     the lease, and whether a request may be answered
//	countersign  the notaries, and when a message may leave
//	listvote     the elections of idle ranges, in lists
//	followlist   each follower's list of its ranges, and the changes to it
//	primary      questions about transactions to other nodes
//	turns        the queues of transactions that keep losing conflicts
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
// # Notaries
//
// Each node has up to six notaries, which are other nodes or the coordinator's log. They belong to
// the node and to no range, so a dead peer hides nothing from them, and an old list of replicas
// does not mislead them. Package seats chooses them, and package notary has the rules and their
// proof. This package applies those in four places:
//
//   - node.commit gives every synced batch that holds a promise a mark, in that same batch.
//   - node.endIteration passes the iteration's messages to package countersign, which holds them
//     until a majority of the notaries has synced that mark. So does the verdict on a copy
//     (install.go), and the commit of a range's only voter (onlyvoter.go).
//   - A read waits for a fresh round at its leader (read.go), and each follower makes one before it
//     answers the quorum check (receive.go).
//   - node.mustAbstain keeps a node out of all its ranges while its notaries have yet to accept an
//     unverified disk, or have been silent for 3 s.
//
// A notary accepts only one branch of a node's history. So the rest of this package may take it
// that a replica never forgets what anyone has heard from it, and needs no case for old disks. In
// the first example, a majority of B's notaries has the mark of the write, and refuses B's old disk
// whether or not A is up. In the second, only one of the two gets its next mark countersigned.
//
// # Incarnations and stamps
//
// Notaries only withhold. Package incarnation has the older rules, by which a process that has been
// replaced stops, and an old disk is set aside even if its notaries are away. Every start is an
// incarnation, which the coordinator numbers. Everything that a node sends carries a stamp, which
// is its signed count of synced writes. Its peers, the coordinator and a rollback marker in the
// machine's memory remember the last, and one that the disk does not contain proves the disk old.
// The node then sets the directory aside, and joins as a new, empty node.
//
// A start continues the last one if the coordinator has granted no incarnation in between, and the
// last process is known to have ended at this disk's last write. A clean shutdown records that
// with the coordinator, and after a crash the rollback marker shows it. The grant of a process that
// died before it used it does not count (startmarker.go). Every other start is unverified.
//
// # Format level 1
//
// A node has no notaries before its cluster's upgrade is finalized, or under PD. The guards for
// that are packages attest and stampcheck, and the files whose names begin with level1_.
// After an unverified start, a replica abstains until the nodes of its range's other replicas have
// attested the disk: each fences the earlier incarnations, and shows the last stamp that it stored
// before it relied on their messages.
//
// Nodes get their notaries at different moments, and notaries know nothing of earlier promises. So
// three things outlast the switch:
//
//   - A start on a disk that has never had notaries waits for its peers too, at any level.
//   - Such a wait is never forgotten. A later start, which only the notaries verify, inherits it.
//   - Each message says whether its sender has notaries. One that does not is treated as at level
//     1: its stamp is synced before a leader relies on it, and it is subject to stamp checks.
//
// spec/notary.pml and spec/notary-raft.pml model the notaries, and spec/storage.pml level 1.
// The simulator in sim_test.go runs both levels and the switch against lost, old and cloned
// disks. docs/storage-node.md lists what cannot be detected, and journal/notaries.md has the costs.
//
// # What one certificate may cost a node
//
// These limits add to those of package port. They keep a stolen certificate from filling a node's
// memory, or keeping its loop from others (docs/threat-model.md). For any identity:
//
//   - Its requests and messages may have 16 MiB waiting for the loop, of 256 MiB for all. They get
//     10 ms of each iteration, or up to 100 ms while it is behind and iterations are long (package
//     lanes).
//   - Committed entries get 50 ms of each iteration while they are new, and ranges with older ones
//     share 50 ms more (deferral.go). A replica with 16 MiB waiting takes no further writes. This
//     time is shared among ranges, so an identity that writes to many has many shares.
//   - It may have 16 reads whose replies are being built. Of replies above 256 KiB, 4 are built at
//     once for all identities, first come, first served.
//
// For the certificate of a peer:
//
//   - A frame has at most 32 MiB. A message has 1 MiB, or for Raft 131,072 entries. A change of a
//     range has 16 MiB of JSON, which is room for a split at 4,096 keys, and a larger one halts the
//     replica.
//   - Its questions about transactions may take 32 MiB, and 16 are answered at once.
//   - Messages that its nodes have not read may take 256 MiB, beyond which those of the node that
//     has been stuck for longest are dropped. One iteration sends one node 32 MiB of entries.
//   - A range's log may have 16 MiB in memory, and all longer ones 1 GiB together.
//   - Its splits and copies may make 12,500 replicas, and 10 more each second while the node has
//     under 50,000.
//   - It can occupy all 8 places for incoming copies. Each has one chunk and the index of 8 MiB of
//     keys in memory, and up to 16 GiB on the disk, or more while 5% of that stays free. Together
//     they leave 256 MiB, or an eighth of a smaller disk.
//
// The thief of a node's certificate can also be a nuisance in these ways, until it is revoked and
// its nodes are removed:
//
//   - It can hold half of a copy budget. It can hold a whole budget for a minute after a failover,
//     and a small one for half of the time.
//   - While a range's leader does not list that range as served, it can have lookups name its own
//     voter as the leader, unconfirmed. That changes no route, term or command, and ends 2 s after
//     its last heartbeat. Its list of dead peers counts only in the ranges that it leads.
//   - It can delay changes of its own ranges by about 2 s each, though not the removal of its own
//     replica. It can delay requests without a timestamp by up to 100 ms.
//   - It can leave rollback records in any range, and lower the cluster version that PD's tools are
//     told.
//   - By giving one of its ranges the ID of another, it can keep that other from being copied to
//     the same nodes.
//   - In a cluster without a roll, revoking its name lifts its bans. So does revoking the only
//     honest node that has banned others.
//
// # Under PD
//
// The nodes need nothing beyond PD's protocol, and do without fences, copy rates and the ban check
// when the coordinator has none. They announce version 4.0.0, so that PD asks for no joint
// consensus. PD refuses no second process, chooses no notaries, and remembers no stamp, so every
// start waits for the node's peers. Nor does it understand that one node replaces another, so the
// operator must remove the old one.
package store
