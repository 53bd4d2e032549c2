# What the log holds, and why routes are not in it

**Problem.** Routes must be served as soon as a new leader is, must survive a restart of the whole group, and must never go
back in answers (client-go 1398). Yet 640,000 of them are 48 MB, and nothing may delay the ceiling or the lease.

**The log holds only what nobody can say again:** node records, rules and settings, the first range, IDs, the GC safe point,
and a few etcd keys. A storage node can always repeat its reports. One small record is a surprise: how long each silent
node has been silent, in steps of 10 s. Without it each failover would start the five minutes before repair again. It holds
durations, so no two clocks need agree.

## Keeping followers warm

Three designs were weighed on paper, and the last was built.

- *Routes in the Raft log.* A flood puts 48 MB in front of the next ceiling, and into every snapshot.
- *The leader streams a numbered history*, as PD does. A follower can fall off its end (PD 10666). Worse, a follower may hold
  changes from an old term that the new leader never had, and later give them out as leader although no majority has them.
  Mending that means terms, prefixes and truncation: a second Raft.
- *Every member pulls from every other* (`placement/mirror`). A newer route always wins, so order does not matter and there
  is nothing to truncate. A cursor is a count of changes in the peer's view, and the view lists each range once by its last
  change, so no reader is ever too far behind. The file on disk is one more reader.

Two waits then give the promise. A leader gives a route out only when a majority has synced it, and a new leader first
catches up with a majority. Only a lookup of a range that has just changed ever meets the first. Tests cut a follower off
and elect it; taking out either wait fails one (`TestEachGuardIsMissedWhenTakenOut`).

**The price is echo.** Each member hears every route twice, and on the leader that shared the view's lock with the flood. Pulling
from a member that does not lead now pauses 20 ms after each page, except while a new leader gathers. That took the leader's
CPU for a flood from 9.2 s to 7.5 s, and each follower's from 4.9 s to 3.5 s (`a9a1b22` against `5e89380`, one run each, shared machine).

**A wrong guess.** A follower's profile showed two seconds of learning, in series with its pulls, so I had it fetch ahead
(`019f330`). Alternate runs gave 3.67 and 3.64 s with that, and 3.02 and 3.31 s without. The leader was the bound. It was taken out.

## Epochs and fences, on the coordinator's side

- A report loses to a higher epoch or Raft term of its range, and to any range that it overlaps and is not newer than.
- Evicting is not enough. When half a split has reported, the other half is a gap, and a late report from before fits in it.
  So a gap keeps the version of the range that it came from.
- That was still not enough, and I had believed that it was. The property test found, after 129 cases, a range that splits
  and merges its way to quite other keys, is evicted there, and then returns by a late report of its old place. The view
  now also remembers the epochs of at least the last 65,536 evictions.
- A report is fresh only if it names this term's fence as already known to its node. Arriving on this term's stream proves
  nothing: it may have waited in the node while a deposed leader's command was carried out. Nodes that know nothing of
  fences, such as TiKV, are taken at their word, and so get less.
- Every answer, refusals included, and every round of commands is confirmed by witnesses after the view was read.

## A member that has lost its routes

It used to count toward a new leader's majority while it pulled them again. We had called that a limit. A test showed it to be a
broken promise: two members have a split, one loses its disk and the other dies, and the third gave out the route from before.

So routes now follow the log's own rule. A member is *whole* if a mark outside the disk names its route file, or once it has
gathered from a majority of whole members, or from every voter. A new leader needs the same. Holding back a member's vote until
it had its routes would have been simpler, but puts 48 MB in the way of a timestamp.

Routes can be said again, so the leader does not just wait. After 2 s it gives out those that have been reported in its term,
and refuses the rest until the missing member is back or removed.

## Limits

In that state, a range's deposed leader that has yet to notice could still report an older route. Gap floors and evictions are
not mirrored or saved. Either way the storage node refuses the stale route, so this costs a retry and no data.
