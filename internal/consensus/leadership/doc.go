// Package leadership decides which member of the group may hand out timestamps. It holds Raft, the
// leader's lease, the quorum check, and the return of a member whose disk may be old.
//
// It is a pure core, in the style of etcd's Raft. A [Node] is given events and the time, and
// returns a [Ready] that says what to write and what to send. It touches no socket, file, goroutine
// or clock. The code that does is called the shell: package member on a real machine, and package
// groupsim on a simulated one.
//
// # Why a paused leader cannot repeat a timestamp
//
// The leader hands out timestamps from memory, with no write for each. Suppose that its machine is
// suspended for a minute, and that the others elect a successor meanwhile. When it wakes, it still
// believes that it leads. The usual defence is a lease, but a lease is measured by a clock, and the
// clock of a suspended machine may have stood still. So two other rules carry the promise, and
// neither uses a clock.
//
// The ceiling makes timestamps unique (leader.go). A leader hands out timestamps only below a
// ceiling that it has committed through Raft. A successor has every committed entry, and starts
// above the last ceiling among them. The old leader cannot commit a higher one, since a majority
// has left its term. So the two draw from ranges that do not overlap.
//
// The quorum check makes them ordered (quorumcheck.go). The old leader still has unused timestamps
// below its ceiling, and those are lower than the ones that its successor has handed out since. So
// the leader's word is not enough. A frontend collects a batch of requests, and only then polls
// every member. The leader's reply grants the timestamps, and each member's reply names the highest
// term that it knows. The frontend passes the grant on only if a majority of the voters knows no
// term later than the leader's. If a successor had answered any client before those requests were
// sent, a majority had voted for it before the poll left. Any two majorities share a member, so one
// of the replies would name the later term, and the grant would be dropped. This is Raft's
// ReadIndex, run by the frontend so that it costs one round trip.
//
// The leader has a timed lease as well, but only so that one which is cut off soon stops calling
// itself the leader. Nobody waits for it to run out.
//
// That is the whole rule for routes and IDs, and for timestamps at format level 1. From level 2,
// timestamps need the timestamp lease of package lease, which moves without an election. Its epoch
// takes the place of the term, and its limit that of the ceiling. eras.go ties it to the log,
// holder.go is the holder's work, and takeover.go decides when it moves.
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
// node.go has the Node and its events, raft.go drives etcd's Raft, log.go is what the disk holds,
// and state.go is what the log adds up to. peer.go has the messages between members, transfer.go
// carries a large state in pieces, and format.go lets members of different releases work together.
// election.go, detector.go, watch.go and lag.go decide when to hold an election and who stands
// first. They affect only how fast a failover is, never whether an answer is right.
//
// The Spin models in spec/ check these rules, and journal/rejoining.md has the designs that failed.
package leadership
