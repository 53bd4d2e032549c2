// Package seats says who a storage node's notaries are, chooses them, and changes them safely. It
// does no I/O. Package placement keeps the seats in the coordinator's log, and package store asks
// the notaries.
//
// # The problem
//
// A node's disk or memory may be put back to an earlier state, and a node may be given up while it
// is only suspended. The node cannot see either by itself. The other replicas of a range are poor
// witnesses: one of them may just have died, and an old disk has an old list of them. So each node
// has a few notaries, which depend on no range. They remember its latest write, and they stop
// answering it once it is banned. Whatever a majority of them has vouched for, any later majority
// knows of.
//
// # The seats
//
// A seat is filled by another storage node, or by the coordinator's log. There are five seats from
// five nodes up, three in a cluster of three or four, and in a smaller one only the log's. The log
// is slower than a node, so it is asked only when the nodes cannot make a majority. But it outlasts
// any zone, so it also takes a seat where there are too few zones or racks for five nodes to be
// spread well. If another zone must have two of five nodes, the log gets a sixth seat. If five
// would still pause the node when another place is lost, or in maintenance, and three would not, it
// gets three.
//
// # A change of seats
//
// Majorities of the old and the new seats need not overlap, so a change passes through a joint
// phase, as a change of Raft's voters does.
//
//  1. The coordinator logs the next seats, and tells the node.
//  2. Once the new notaries have answered it (vetting.go), the node stores that with a synced
//     write. From then on it needs a majority of both the present and the next seats. When both
//     have countersigned that write, it sends a [Consent].
//  3. The coordinator logs the consent. The change is now agreed, and cannot be withdrawn.
//  4. Once a restore of the coordinator can no longer forget the change, the coordinator logs the
//     next seats as the only ones, and tells the node.
//
// # Why that is safe
//
// Until step 4 the node needs a majority of the old seats, and from step 2 on it needs one of the
// new. So whichever the coordinator believes in, the node cannot do without a majority of those,
// and that is what a rebuild relies on. A disk or a process that is put back to before step 2 still
// asks the old seats, and those remember step 2, which exposes it.
//
// If the old seats are alive, but the node does not reach them, step 2 asks them through the
// coordinator (mailbox.go). If a majority of them is dead, step 2 cannot ask them, and the
// coordinator takes the new seats' word alone. The dead notaries then count as lost disks.
package seats
