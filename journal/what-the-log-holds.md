# What the Raft log holds, and why routes are not in it

**Summary.** Routes must be served as soon as there is a new leader, survive a restart of the whole
group and never go back to an older epoch, yet 640,000 of them are 48 MB, which must not delay the
timestamp ceiling. So the log holds only what nobody could report again, and every member pulls
routes from every other, outside the log. Followers have the routes ready at a failover, and the
price is that each member hears every route twice.

> **Partly replaced.** Members still pull routes from each other. But the rule for when a leader may
> give a route out, and the last section, have been replaced by [a watermark in the
> log](route-sync.md). Gaps and evictions are now synced too.

A route that goes back has harmed others: see issue 1398 of client-go. Nothing may delay the lease
either.

## What the log holds

The log holds the records of storage nodes, the rules and settings, the first range, the IDs, the GC
safe point, and a few etcd keys. It holds no routes, because a storage node can always repeat its
reports.

One small record may be a surprise: for how long each silent node has been silent, in steps of 10 s.
Without it, each failover would start the five minutes' wait before a repair again. It holds
durations, so no two clocks need to agree.

## Keeping the followers' routes current

Three designs were weighed on paper, and the last was built.

- *Put the routes in the Raft log.* When all ranges report at once, 48 MB would be in front of the
  next ceiling, and they would be in every snapshot.
- *Have the leader stream a numbered history of changes,* as PD does. A follower can fall off the
  end of that history (PD's issue 10666). Worse, a follower may hold changes from an old term that
  the new leader never had. If it leads later, it gives them out although no majority has them.
  Mending that needs terms, matching prefixes and truncation, which amounts to a second Raft.
- *Have every member pull from every other.* A newer route always wins, so the order does not
  matter, and there is nothing to truncate. A reader's cursor is a count of the changes in its
  peer's range map. The map lists each range once, in the order of its last change, so no reader is
  ever too far behind. The route file on disk is one more such reader.

Two waits then kept routes from going back. A leader gave a route out only when a majority had saved
it, and a new leader first caught up with a majority. Only the lookup of a range that has just
changed ever met the first wait. Tests cut a follower off and then elect it, and taking out either
wait fails one of them (`TestEachGuardIsMissedWhenTakenOut`).

**The price is that each member hears every route twice.** On the leader, those echoes competed with
the flood of reports for the range map's lock. So pulling from a member that does not lead now
pauses for 20 ms after each page, except while a new leader is catching up. That took the leader's
CPU time for a flood from 9.2 s to 7.5 s, and each follower's from 4.9 s to 3.5 s. (That is
`a9a1b22` against `5e89380`, in one run each on a shared machine.)

**A wrong guess.** A follower's profile showed two seconds of applying routes, during which it
pulled nothing. So I had it fetch the next page in advance (`019f330`). In alternating runs, a flood
took 3.67 and 3.64 s with that, and 3.02 and 3.31 s without. The leader was the bottleneck, and the
change was taken out.

## Epochs and fences, on the coordinator's side

- A report is refused if the map has a higher epoch or Raft term for its range. It is also refused
  if it overlaps any range that it is not newer than.
- Evicting the ranges that a report overlaps is not enough. When only one half of a split has
  reported, the other half is a gap in the map, and a late report from before the split could fit
  into that gap. So a gap keeps the version of the range that it came from.
- I believed that this was enough, and it was not. After 129 cases, the property test found a range
  that splits and merges until it has quite other keys, is evicted there, and then returns through a
  late report of its old keys. The map now also remembers the epochs of at least the last 65,536
  ranges that it evicted.
- A report is fresh only if it says that its node already knew this leader's fence. That it arrived
  on a stream to this leader proves nothing: it may have waited in the node while a deposed leader's
  command was carried out. Nodes that know nothing of fences, such as TiKV, are taken at their word,
  and so have a weaker guarantee.
- The leader makes a [quorum check](quorum-check.md) after it has read the map, and before it sends
  any answer, any refusal or any round of commands.

## A member that has lost its routes

Such a member used to count towards a new leader's majority while it was still pulling the routes
again. We had called that a limit, but a test showed that it broke the promise. Two members had
saved a split. One lost its disk and the other died, and the third then gave out the route from
before the split.

So routes were given the same rule as the log had. A member counted as having *all its routes* if a
rollback marker outside its disk named its route file. It also did once it had pulled them from a
majority of such members, or from every voter. A new leader needed the same. It would have been
simpler to withhold a member's vote until it had its routes, but that puts 48 MB in the way of a
timestamp.

Routes can be reported again, so the leader did not just wait. After 2 s it gave out the routes that
had been reported in its own term, and refused the rest until the missing member was back or had
been removed.
