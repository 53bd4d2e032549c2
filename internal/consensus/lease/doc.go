// Package lease decides which member may hand out timestamps, and below which limit. Any voter can
// take that right over in one round trip, with no disk write. It is a core: it has no sockets,
// files, goroutines or timers. Package leadership drives it, and decides when to claim.
//
// # The problem
//
// If Raft's leader hands out the timestamps, a failover is a pre-vote, a vote, an empty entry and a
// new ceiling, of which three wait for disks. A false alarm costs as much, and moves placement too,
// so the failure detector must be slow. And the successor starts at the ceiling, 3 s ahead.
//
// # The rules
//
// Raft still fixes the voters and the ceiling. An entry in its log begins an [Era]. Within an era,
// members promise ballots to each other in memory, as in the first phase of Paxos. A [Ballot]
// includes its era, and takes the place of Raft's term in the quorum check for timestamps.
//
//  1. Limit. The holder grants only below a limit that a majority has noted, as their bounds, and
//     below the committed ceiling. It counts no bound that was noted in a later ballot.
//  2. Promise. A voter promises only a ballot above its own, in the era that it has both stored and
//     applied. It raises its bound, and returns the old and the new one. Its replies to polls show
//     the promise before that leaves.
//  3. Win. The claimant promises last, once a majority is complete with it, and only if it has
//     promised nothing as high. It starts above the highest old bound, including its own. Its limit
//     is the lowest new bound.
//  4. Eras. Each change of voters begins an era, and so does the first ceiling after a founding, a
//     regrouping, a recovery or a floor. A member that has noted no bound in an era reports one
//     just above the last ceiling before it, which is said to be sealed.
//  5. Closing. A member shows a new era before it acknowledges the entry, even to itself.
//     From then on it promises and notes nothing in the old one.
//  6. First ballot. The entry's proposer holds the era's lowest ballot without a claim. It starts
//     above the final bounds of a majority of the old voters, or else above the sealed ceiling.
//  7. Restart. A process that starts under an old voter ID has forgotten its promises. It abstains
//     from every era that is on its disk, and Raft's leader begins another.
//
// # Why they are safe
//
// Within an era, any two majorities share a member. Take a holder, and the winner of a later
// ballot. One member has both noted the holder's limit and promised the winner. It noted first, or
// the holder would not have counted it. So the winner starts above that limit, and the two never
// overlap. Likewise, one member of any majority shows the later ballot, so the old holder passes no
// quorum check that begins after the win.
//
// An era's entry is committed by a majority of the old voters, who all show it. So no holder of an
// earlier era passes a check, whichever list it knows. And all of its timestamps are below both the
// sealed ceiling and the final bound of one member of any majority.
//
// No step uses a clock. Despite the name, nobody waits for this lease to run out. Clocks only
// choose the bounds that are asked for, and when to claim.
//
// Members also copy each other's bounds, and the ballots that have been won. That is safe because a
// higher bound or ballot only makes a successor start higher, or a quorum check fail.
//
// spec/lease.pml checks these rules. journal/timestamp-lease.md has the measurements, and the
// designs that failed.
package lease
