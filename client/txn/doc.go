// Package txn runs transactions on Meridian's storage nodes, with Meridian's own timestamps and
// routes. Open makes a DB, which is all that a gateway needs.
//
// # What a transaction promises
//
// Transactions are optimistic, and have snapshot isolation. A transaction reads the keys as they
// were at its start timestamp, and keeps its writes in memory. Commit then writes all of them or
// none. It fails with ErrConflict if another transaction has written one of those keys since the
// start. Keys that were only read are not checked, unless they are passed to Txn.Lock. Commit also
// fails so if an older transaction, which has lost conflicts, is waiting for one of those keys
// (package turn).
//
// Every write ends in one of three ways. With no error, it is committed. With ErrUndetermined, it
// may be committed, and DB.StatusOf tells which. With any other error, it never will be.
//
// # The protocol
//
// This is Percolator's two-phase commit, in TiKV's messages. A prewrite locks every key, and stores
// its value. The client then takes a commit timestamp, and commits the primary key, which decides
// the transaction. The other keys follow. Every request carries the start timestamp, so a request
// that is repeated or comes late changes nothing.
//
// Whoever meets a lock asks at its primary key how the transaction has ended, and then commits or
// rolls back that lock. A transaction whose locks have outlived their time to live is rolled back.
// That time only decides who must try again, so safety rests on no clock.
//
// # What a storage node is believed about
//
// Under TLS, a node's certificate may have been stolen. So a node is believed only about the keys
// of ranges in which the coordinator has named it:
//
//   - Routes come from the coordinator alone. A node can only name another replica as the leader.
//   - A reply counts only if its node still had the range after the request began, as the range's
//     other replicas or the coordinator must show (package routecheck).
//   - A reply is refused if it has a key, or a lock on a key, that the node was not asked for.
//   - What is learned from a lock is used for that lock alone, and is sent only to the node that
//     showed it. A false lock therefore misleads nobody but its author, and a storage node need
//     not ask another one whether the client is right.
//   - Commit succeeds only once every key is committed. A confirmed transaction thus leaves no lock
//     whose fate the range of its primary key could still change.
//
// journal/transaction-client.md has the alternatives.
package txn
