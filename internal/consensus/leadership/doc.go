// Package leadership decides which member of the group may hand out timestamps. It holds Raft, a
// member's part in the timestamp lease and in the quorum check, and the return of a member whose
// disk may be old.
//
// It is a pure core, in the style of etcd's Raft. A [Node] is given events and the time, and
// returns a [Ready] that says what to write and what to send. It touches no socket, file, goroutine
// or clock. The code that does is called the shell: package member on a real machine, and package
// groupsim on a simulated one.
//
// # Two offices
//
// Raft's leader commits the list of members, the metadata, and a ceiling for timestamps. The holder
// of the timestamp lease hands timestamps out, from memory. Usually one member has both offices.
// But any voter can take the lease from a silent holder in one round trip, with no election and no
// disk write, and the leader takes it back later. Each holder has its own ballot, as each leader
// has its own term. Package lease has the rules. eras.go ties them to the log, holder.go is the
// holder's work, and takeover.go decides when the lease moves.
//
// # Why a paused holder cannot repeat a timestamp
//
// Suppose that the holder's machine is suspended for a minute, and that another member takes the
// lease meanwhile. When it wakes, it still believes that it holds the lease. It cannot time that
// lease, since the clock of a suspended machine may have stood still. So two other rules carry the
// promise, and neither uses a clock.
//
// The limit makes timestamps unique (holder.go). A holder hands them out only below a limit that a
// majority has noted, and its successor starts above what a majority has noted. Limits are kept
// only in memory, so each is also below the committed ceiling (leader.go). If they are forgotten,
// the next holder starts above that. So no two holders draw from ranges that overlap.
//
// The quorum check makes them ordered (package quorum). The old holder still has unused timestamps
// below its limit, and those are lower than the ones that its successor has handed out since. So
// the holder's word is not enough. A frontend collects a batch of requests, and only then polls the
// members. The holder's reply grants the timestamps, and each member's reply names the highest
// ballot that it knows (quorumcheck.go). The frontend passes the grant on only if a majority of the
// voters knows no ballot later than the holder's. If a successor had answered any client before
// those requests were sent, a majority had promised it the lease before the poll left. Any two
// majorities share a member, so one of the replies would name the later ballot, and the grant would
// be dropped.
//
// Routes, IDs and commands come from Raft's leader, and are confirmed by the same check, with terms
// for ballots. That is Raft's ReadIndex, run by the frontend so that it costs one round trip. A
// group that is still at format level 1 has no timestamp lease, and gets its timestamps in that way
// too, with the ceiling for the limit.
//
// A leader or holder also stops granting once it has heard no majority for mandateLength. That is
// only so that one which is cut off soon stops offering itself. Nobody waits for it to run out.
//
// # Why an old disk cannot vote
//
// Raft assumes that a node never forgets a vote or an acknowledgement, and that each node exists
// once. A disk that was put back from a snapshot has forgotten both, and a volume that was copied
// to another machine makes a node exist twice. Either breaks Raft. For example, members a and b
// commit a ceiling while c lags. Then a dies, and b restarts on yesterday's disk. Now b and c are a
// majority that knows nothing of the ceiling, so the leader that they elect repeats timestamps. The
// obvious defence, to check the disk, fails: an old disk has valid checksums, and nothing on it
// shows its age.
//
// The rule is that no process inherits a vote that it may have forgotten. A member's Raft ID is not
// its name. It is a random voter ID, which is stored on the member's disk and in the replicated
// list of members. Every write to the disk carries a random stamp. Before anyone is told of that
// write, the stamp is copied to a rollback marker in the machine's memory (/dev/shm), which
// survives the process, is erased by a reboot, and is not put back with a disk. At its start a
// process compares the two ([Log.DiskState]):
//
//   - Verified: they match, so the disk is the last state of its voter ID. The process keeps that
//     ID, and goes on as an ordinary Raft node.
//   - Unverified: there is no marker, as after a reboot or a move to another machine.
//   - Stale: the marker shows that the disk is old, or the disk is empty.
//
// A process whose disk is not verified is rejoining (rejoin.go). It draws a fresh voter ID, and has
// no Raft node at all, so there is no code by which it could vote or acknowledge an entry. Its
// replies count in no quorum check. It becomes a Raft node only when it is sent an admission: a
// committed state that lists its fresh ID. That state was committed after the ID was drawn, so it
// holds everything that the member helped to commit under its earlier IDs. In the example, b
// rejoins, c alone is no majority, and the group waits for a.
//
// So Raft's assumptions hold for every voter ID. An earlier process that comes back, such as a
// frozen original or a machine that a member was moved away from, is merely a removed Raft node
// that has kept its promises. Raft tolerates those.
//
// # How a fresh voter ID gets into the list
//
//   - If there is a leader, it replaces the member's old ID by two ordinary changes of membership
//     (membership.go).
//   - If too few voters have kept their IDs to elect a leader, as after a power cut, the members
//     regroup: all of them give up their IDs, and agree on the best of their logs by a two-phase
//     commit (regroup.go). That needs every voter and not just a majority, since any one disk may
//     be old. A new cluster and a restored one start in the same way (founding.go). One or two
//     voters need more than that (smalllists.go), and demotion.go says how three become two.
//   - If members are gone for good, an operator starts a new generation (generation.go).
//
// A machine that is put back with its memory keeps its marker. doubt.go and timekeeping.go keep
// timestamps in order even then.
//
// All of this assumes that at any moment only a minority of the members has an old or copied disk.
// docs/promises.md gives the exact assumptions, and the cases that no protocol can detect.
//
// # The rest of the package
//
// node.go has the Node, its events and the invariants that it asserts. raft.go drives etcd's Raft,
// log.go is what the disk holds, and state.go is what the log adds up to. peer.go has the messages
// between members, and format.go lets members of different releases work together. These parts of a
// Node have their own state, and see only what they need:
//
//   - peerTable is what has been heard of each member (peertable.go).
//   - health says who is fit to lead, and how long to wait for whom (health.go).
//   - contacts says which peers cannot have been put back with their memory (contact.go).
//   - transfers carries a large state in pieces (transfer.go).
//   - horizonWatch keeps ceilings below the roll's horizon (horizon.go).
//
// election.go, detector.go and lag.go decide when to hold an election and who stands first. Like
// health, they affect only how fast a failover is, never whether an answer is right.
//
// The Spin models in spec/ check these rules, and journal/rejoining.md has the designs that failed.
package leadership
