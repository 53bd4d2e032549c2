// Package resend keeps a storage node from carrying out a raw write twice.
//
// client-go's rawkv sends a write again whenever a call fails, for example because the range's
// leader was killed after the write was committed. The second copy of a swap would meet its own
// value, and be answered "not swapped". The second copy of a put or a deletion would undo whatever
// was written in between.
//
// The protocol gives a request no ID. It has only the mark is_retry_request, and the client sets
// that after a harmless NotLeader too. To refuse every marked write would thus fail writes at each
// change of leader. Instead every replica remembers, for 15 minutes, a fingerprint of each raw
// write that it applies. A leader refuses a marked write if it has seen the like, or cannot tell,
// and the client's caller learns that the outcome is unknown. Where a harmless mark would lead to
// that, a replica that does not lead answers with an error after which the client sets none.
//
// In two cases a copy has no mark. The client builds a batch or a DeleteRange anew whenever it
// looks up a route. And a first copy may be overtaken by the second. So if a batch's answer may
// have been lost, or a marked write has come, the next write of the same content is taken for a
// copy. That is a guess, and is made once, so that the caller's own tries succeed after it. If
// the marked write has failed, its caller repeats it without the mark, and may overtake the first
// copy too. So the guess is made once more after the next such write has been applied.
//
// A node that has just started or received a range refuses every marked write. It cannot refuse
// every batch, so those and DeleteRange have a Record, which is stored, and sent with a range.
//
// Only the leader judges, before the log, and nothing here changes what an entry does. See
// journal/bugs/raw-swap.md, also for the cases that remain.
package resend
