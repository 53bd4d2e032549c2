// Package gc decides how far the safe point of garbage collection may move. This comment has the
// argument for the whole mechanism, of which the package is the core.
//
// # The problem
//
// Every write leaves an old version behind. Those must go, but a snapshot may still need them. And
// the version of a transaction's primary key is the only record that it committed, so any lock that
// the transaction has left on another key needs that version too.
//
// # The four steps
//
//  1. Holds. A gateway puts the start of its oldest transaction into the Check frames that it sends
//     anyway (client/holds). Each frontend passes its gateways' minimum on to every member, in its
//     own Check frames, and the followers pass it on to the leader. Nothing is logged, and a hold
//     lapses once it is no longer reported.
//  2. The safe point. The leader raises it in the log, to the lowest of a timestamp that is one
//     lifetime old, the gateways' oldest hold, and the holds of services such as backups. A
//     gateway's hold counts as no older than a limit. A new leader first listens for as long as a
//     report lasts (placement/autogc.go).
//  3. Locks. Each range's leader searches it, with a linearizable read, for locks that began below
//     the safe point. It asks at their primary keys, and commits or rolls them back. The safe point
//     is cleared once the spans that had no such lock cover all keys (placement/clearance.go).
//  4. Versions. Each range's leader removes what no snapshot at or above the cleared safe point can
//     see, through the range's log. The same command raises the range's horizon (store/collector).
//
// # Why no read is wrong
//
// Steps 1 and 2 only decide who has to start again. A range refuses every read and prewrite below
// its horizon. The horizon rises in the command that removes the versions, is copied with the
// range, and goes to both halves of a split. A merge takes the higher one. So a lost report, a
// lying relay or a wrong clock can cost a transaction txn.ErrTooOld, but cannot change its reads.
//
// Even so, the lifetime is not read off the timestamps, which leap after a recovery or a wrong
// clock. It is counted on the cluster's uptime, which can run late but cannot leap. The log keeps
// samples that tie the two together.
//
// # Why no transaction is torn
//
// Step 4 removes a commit record only if its commit timestamp is below the cleared safe point. That
// transaction had locked all its keys before it took that timestamp, and so before the search
// began. The search therefore meets each lock that is left, and no span counts until a read has
// found it free of them. Resolving a lock proves nothing by itself. The finding is about keys, and
// rests on committed entries, so it stays true through splits, merges, moves and elections. A range
// without a majority cannot be read, and then nothing is cleared anywhere. The other ranges
// then drop just the values of hidden versions, and raise their horizons. That needs no search,
// since every commit record stays where it was (store/mvcc/oldvalues.go).
//
// A lock that arrives after the search belongs to a transaction that can commit only above the safe
// point, so its record is not at risk before the next search. A transaction that is undecided below
// the safe point is rolled back at its primary key, which is safe at any time.
//
// Only `meridian range recover` takes committed entries back. The replica that it keeps may have
// missed the commit of a lock, which then needs its primary's record after all. So each node also
// reports the oldest lock on its whole disk, whenever none of its replicas is behind. For every
// transaction from the lowest such report on, step 4 drops the value but keeps the outcome
// (store/mvcc/keptcommits.go). A dead node's last report counts until it is given up or removed.
//
// spec/gc.pml models steps 3 and 4. journal/garbage-collection.md has the alternatives.
package gc
