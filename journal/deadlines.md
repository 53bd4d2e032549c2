# Deadlines that no clock can cut short

**Summary.** A leader whose wall clock was an hour ahead at once dropped a backup's hold on the GC
safe point, and ended a storage node's maintenance in the same way. Both deadlines are now set on
the cluster's uptime, a count that each leader takes from the log and advances while it leads. No
wrong clock can now end them early, although they can end a few seconds late.

These were placement's only two decisions by the wall clock.

Three options were weighed on paper.

- *The physical part of a timestamp.* A majority of the wall clocks steers it, but a group of one
  has only its own clock, and a recovery moves it ahead on purpose.
- *Each leader starts every hold afresh on its steady clock.* With frequent changes of leader, a
  hold whose owner has died would never end.
- *A logged uptime* (built). The leader commits it every 2 s, and only while a deadline is set. Each
  tick of a second adds at most 1.5 s, so a jump of the steady clock cannot end a hold either.

A deadline can come late, by the time without a leader and by about 3 s for each change of leader. A
late hold delays garbage collection, whereas an early one loses the versions that a backup is
reading. The wall clock still appears where a time is shown to people.
