// Package roll keeps, on storage nodes, what a recovery of the coordinator must not forget. It is a
// pure core. Its shells are packages rollpush on the leader, rollkeeper on a storage node, and
// recovery in `meridian recover` and `restore`.
//
// # The problem
//
// A recovery begins from a backup, or from the log of a member that may have lagged. Neither says
// how far timestamps and IDs have got since, which storage nodes a rebuild has given up, or whether
// the silent members are dead or only cut off. Asking the nodes what they happen to know is not
// enough, since the one that knows may be down, and nothing shows that it is missing.
//
// # The rules
//
// The [Roll] is a small record that the leader signs, and that up to 15 storage nodes, its keepers,
// hold on their disks. It names the members and the keepers, carries the log's records of nodes and
// revocations, and sets a horizon for timestamps and IDs, which the leader keeps 40 s ahead.
//
//  1. A roll is committed to the log before any keeper is sent it. It is settled once half of its
//     keepers have synced it, and half of the keepers of the last roll that was settled.
//  2. Settle before acting. No timestamp or ID passes the settled horizon, and no range is rebuilt
//     until a settled roll says who was given up.
//  3. The group stops 10 s short of the horizon, and 30 s after it published its last settled roll
//     (leadership/deadline.go). It goes on only if it hears every member under the voter ID that
//     the keepers' rolls give it, and those are at least three (leadership/horizon.go).
//  4. A recovery takes the newest roll that it finds, and needs a promise from so many of that
//     roll's keepers that the rest, even with two old disks, are under half. With up to six keepers
//     it needs all, and three or four outlast only one old disk. A keeper that has promised stores
//     no roll of an earlier generation.
//  5. The new generation starts above the horizon, once the old one must have stopped. It gives no
//     timestamp until the same keepers have settled a roll of its own.
//  6. A group whose log may have been put back asks the keepers before it serves, and only an
//     operator accepts a loss that they show (proof.go).
//
// # Why a recovery misses nothing
//
// Let r be the newest roll that it finds, and suppose that a later one was settled. The first such
// roll needed half of the keepers of the last one that was settled before it. That is r itself, or
// the one whose keepers r names as Former. So one of the keepers that promised had stored it, and
// has not lost it, and r was not the newest. After the promises, no later roll can be settled.
//
// So the horizon is above all that was handed out, whatever any wall clock says. An old majority
// that is only cut off cannot renew it. A survivor that is no copy has also given up its voter ID,
// so that majority stops at its deadline. That alone rests on clocks: its monotonic ones must run.
//
// # What only an operator knows
//
// A keeper that has been given up for good is excused: the others settle without it. If they are
// few, a recovery could miss them all, so the commands that give nodes up refuse (excuse.go). A
// recovery refuses too while the silent keepers could hide a later roll ([Roll.Judge]). Nothing
// tells those from keepers that are merely dead, so both go on once the operator has named the
// machines as switched off. A keeper that is only switched off may still have the one record of a
// rebuild, so all ranges then wait for it as a witness, unless the operator gives its disk up.
// It may have the one copy of a later roll too, so such a recovery holds deletions, and asks for a
// time by which the old group had stopped. A keeper that is off may also come back, and has made no
// promise. So a recovery refuses until over half of the keepers answer, or the disks of all the
// others are given up. Even those that answer may have been removed since, and then bind nobody.
// So whenever a later roll may be missing, the silent members' disks must be given up too. The same
// holds for a backup that has no roll, from which a group may have begun that no keeper knows of.
//
// spec/roll.pml checks these rules, and journal/roll.md has the options that were rejected.
package roll
