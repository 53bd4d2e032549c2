// Package seats says who a storage node's notaries are, chooses them, and changes them safely. It
// does no I/O. Package placement keeps the seats in the coordinator's log, and package store asks
// the notaries.
//
// # The problem
//
// A node's disk or memory may be put back to an earlier state, and a node may be given up while it
// is only suspended. The node cannot see either by itself. The other replicas of a range are poor
// witnesses: one of them may just have died, and an old disk has an old list of them. So each node
// has a few notaries, which depend on no range. They remember its latest stamp, and they stop
// answering it once it is banned. Whatever a majority of them has vouched for, any later majority
// knows of.
//
// # The seats
//
// A seat is filled by another storage node, or by the coordinator's log. There are five seats from
// five nodes up, three in a cluster of three or four, and in a smaller one only the log's. The log
// is slower than a node, so it is asked only when the nodes cannot make a majority. But it outlasts
// any zone, so it also takes a seat where there are too few zones or racks for five nodes to be
// spread well.
//
// # A change of seats
//
// Majorities of the old and the new seats need not overlap, so a change passes through a joint
// phase, as a change of Raft's voters does.
//
//  1. The coordinator logs the next seats, and tells the node.
//  2. The node stores that with a synced write. From then on it needs a majority of both the
//     present and the next seats. Once both have countersigned a stamp that covers that write, it
//     sends the stamp to the coordinator, in a [Consent].
//  3. The coordinator logs the stamp, as the floor that every later start of the node must reach.
//     The change is now agreed, and cannot be withdrawn.
//  4. Once a restore of the coordinator can no longer forget the change, the coordinator logs the
//     next seats as the only ones, and tells the node.
//
// # Why that is safe
//
// Until step 4 the node needs a majority of the old seats, and from step 2 on it needs one of the
// new. So whichever the coordinator believes in, a majority of those has seen all that the node has
// promised, or else the floor covers it. A process that is put back with its memory to before step
// 2 still asks the old seats, and those have the stamp of step 2, which exposes it.
//
// If a majority of the old seats is dead, step 2 cannot ask them, and the coordinator takes the
// new seats' word alone. The dead notaries then count as lost disks.
package seats
