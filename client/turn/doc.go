// Package turn is how a transaction that keeps losing conflicts gets its turn. Package txn uses it
// by itself, so an application has no need of it. The storage nodes' side is internal/store/turns.
//
// # The problem
//
// An optimistic transaction loses if anyone commits one of its keys while it runs, and its next try
// starts from nothing. On a busy key, a slow transaction can therefore lose for ever.
//
// # The rule
//
// A transaction's seniority is the start timestamp of its first try. After a few conflicts, it
// takes a place in a queue for each key that it writes, at the node that leads that key's range.
// Queues are ordered by seniority. Its next try begins once it is first in all of them, and a node
// lets no prewrite pass a senior's place. It gives its places up when it has ended.
//
// Every queue has the same order, a transaction rolls back before it queues, and every wait has a
// limit. So there is no deadlock, and the most senior transaction loses only to those that had
// their locks already.
//
// # Who must not suffer from it
//
// Some writers never queue: other clients, and callers that try once. So a transaction's first turn
// yields to these outsiders, and only its later ones shut them out.
//
// A caller with a loop of its own may never use its turn. When such a tentative place expires
// unused, those behind it are sent away, and its keys take no new ones for a while.
//
// A try that is too slow to end within a turn takes no place.
//
// # Why safety does not depend on it
//
// A place is no lock. It lives in one node's memory, and expires unless it is renewed. All that it
// can do is to delay a prewrite, or to fail it as a conflict before anything is written. A prewrite
// that passes is judged as ever. So a place that is lost, or is at the wrong node, costs a try.
//
// journal/turns.md has the alternatives and the measurements.
package turn
