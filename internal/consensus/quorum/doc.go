// Package quorum is the quorum check, which confirms each batch of timestamps with a majority of
// the members. A member answers polls from a [ServingState], and a frontend counts the replies in a
// [Tally]. Its [Poller] decides whom to poll, when to poll again, and when to go through another
// member, and measures each link while it does so. It is a core: it has no sockets, files,
// goroutines or wall clock.
//
// # The problem: a holder that does not know it has been replaced
//
// One member, the holder of the timestamp lease, hands out timestamps from memory. The usual guard
// is a timer: it serves only for a fixed time after it last heard from a majority. Suppose that
// holder A has handed out 1000, checks its timer, and is then paused: by a garbage collection, a
// stopped process or a suspended virtual machine. Meanwhile B takes the lease, and gives a gateway
// timestamp 5000. That gateway sends its next request, A wakes up, and answers 1001. Time has gone
// back, and a transaction reads from before its own last write.
//
// The obvious answer is for A to look at its timer again. But A can be paused just after any look,
// and the clock of a suspended machine may stand still, so that time still seems to be left. No
// clock on A can show that A has been replaced. Only the other members can.
//
// # The rule
//
// Each holder has a ballot, which a majority has promised it, and which is above all earlier ones
// (package lease). A frontend gathers requests, and only then polls the members. Each member
// replies with the highest ballot that it knows. The holder adds a grant: the timestamps, and the
// list of voters. The frontend uses the grant only when a majority of those voters has replied with
// no ballot above the grant's. This is Raft's ReadIndex, made by the frontend, so that the grant
// and its confirmation share one round trip.
//
// A [TermCheck] applies the same rule to Raft's leader and its term, for routes, IDs and commands.
// At format level 1, timestamps are checked in that way too. The code serves both kinds, so it
// calls whoever grants the leader, and keeps the ballot in the Term of a [Fence].
//
// # Why a paused holder cannot repeat a timestamp, or go back
//
// Two separate mechanisms are at work.
//
// The limit makes timestamps unique. A holder hands out only timestamps below a limit that a
// majority has noted, and its successor starts above that. A deposed holder cannot raise its limit,
// because a majority has left its ballot. So whatever A has left in memory is below everything that
// B hands out, and the two never overlap (packages lease and oracle).
//
// The quorum check keeps them in order. Suppose that anyone has received a timestamp from B before
// a request is sent. Then:
//
//  1. B won the lease before the request was sent, so a majority knew B's ballot by then.
//  2. The poll for that request leaves after the request has arrived, so every reply to it is made
//     after B's win.
//  3. Any two majorities have a member in common. So among the replies of any majority, at least
//     one shows B's ballot or a later one.
//  4. That reply does not support A's grant, which is therefore never confirmed.
//
// A may still answer the poll, but the frontend throws its timestamps away, and asks again. The
// argument uses no clock, and does not depend on when or for how long A was paused. If A's grant is
// confirmed, then B had given nobody a timestamp when the request was sent, and the answer is
// correct however late it is delivered.
//
// Step 3 needs a member never to forget a ballot. One that has restarted has forgotten its
// promises, so its replies count for nothing until a later era of the lease has begun (package
// lease). One that has come back with an empty or an old disk must first be admitted anew (package
// leadership). Step 3 also needs the two majorities to overlap although members are added and
// removed. They do, because the list of voters changes by one member at a time
// (leadership/membership.go).
//
// A holder that is put back with its memory has not been replaced, so no ballot gives it away. The
// tally therefore also passes over a reply that tells of that holder's future (putback.go).
//
// # A second problem: a frontend that cannot reach a majority
//
// A frontend that is cut off from the holder, or that reaches only one member, can finish no check,
// although a member next to it can. Nobody replaces the holder for it, since the members are well.
//
// So a check that is late is sent again, and also as a detour: it asks one member, the helper, to
// make the whole check on the frontend's behalf. Whichever result comes first is used. While
// detours keep winning, every check takes both ways at once. A link that is cut, slow, lossy or
// flapping is thus handled by one rule, and needs no diagnosis.
//
// The helper does not queue a detour or try it again. It polls once, and may itself take a detour,
// up to MaxHops in all. Two members that each hope for help from the other therefore cannot
// multiply the load.
//
// # Why retries and detours are safe
//
// Step 2 needs every reply that is counted to have been made after the requests arrived. A check
// starts after its requests arrived, its second poll and its detour leave later still, and the
// helper starts its own check after the detour arrived. Replies are matched to checks by serials
// that are never used twice, and each check is settled at most once. Only members help, so a
// relay's word is never taken for a grant.
//
// journal/quorum-check.md says why a lease alone was rejected, and journal/sick-links.md has the
// designs that were tried for detours. internal/lab/sim/groupsim runs this code under pauses and
// partitions.
package quorum
