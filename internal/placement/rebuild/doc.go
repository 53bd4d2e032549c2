// Package rebuild is `meridian range recover`: it gives keys that have lost a majority of their
// replicas to new ranges, made from the best replicas that are left.
//
// # The problem
//
// Raft cannot go on without a majority, and forcing a survivor to do so is unsafe in three ways.
// The lost nodes may only be cut off, and still serve. Survivors disagree about their range,
// because each may be behind a split, a merge or a change of replicas. And a run that is
// interrupted, or two runs at once, could give the same keys to two nodes.
//
// # The protocol
//
// The coordinator's leader makes one attempt for each request, and keeps no state between them.
// Every node that is not lost must answer every call.
//
//  1. Give the lost nodes up in the coordinator's log, so that it never confirms them again. That
//     includes any node which a restore or a recovery has made it forget.
//  2. Have every other node ban them on its disk, so that it never answers them again. If they run
//     at all, their ranges now fail the ban check (store/bancheck), and take no new request.
//     Each also stores who took part, which tells a later generation of the nodes that had no
//     name. Then wait until their serving leases have ended.
//  3. Find the dead spans: keys that no leader serves, and whose route or some replica has no
//     majority, or whose latest replicas have none without voters that have left the range. Seal
//     every replica that overlaps one, so that it never votes or changes again. Repeat this until
//     a survey finds the same spans, and nothing more to seal. These surveys also have every node
//     store the time of the rebuild, a timestamp that was logged after the wait.
//  4. Choose the best sealed replica for each key (plan.go). Its node applies the rest of its log,
//     and in one write replaces it by a new range, with a new ID and itself as the only voter.
//     Before that, list the keys elsewhere whose locks depend on these keys (locks.go).
//  5. Once a later attempt finds its keys served, delete each sealed replica that was not chosen.
//
// The new ranges report like any other, and the planner gives them their other replicas.
//
// # Why no key has two groups
//
// An old group has only sealed replicas, which take no request, and lost ones. A lost leader
// answers a request only if, after that request arrived, it has heard from most of its notaries.
// Those that are left have banned it, and an attempt refuses to go on if the others could be a
// majority (switchedoff.go). No clock is involved, so this also stops nodes that were suspended
// with their clocks.
//
// None of that depends on the spans being judged rightly. If a range that could have recovered is
// taken for dead, its surviving majority is sealed too, and the best of their logs has every
// committed write.
//
// Two new groups are ruled out as in the first phase of Paxos. Each attempt has a ballot from the
// ID allocator, and a node that has answered a survey refuses orders under lower ballots. So each
// attempt sees every range that an earlier one has made, or will ever make.
//
// The operator may be wrong that a machine is switched off, so every rebuild also waits until the
// lost nodes' serving leases have ended. Package bancheck says what that still stops. The wait is
// timed by the leader and by half of the live nodes, so no one fast clock ends it.
//
// journal/range-recover.md has the options that were rejected.
package rebuild
