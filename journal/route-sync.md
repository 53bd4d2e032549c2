# Route sync: a watermark in the log, so that no member must judge its own routes

**Summary.** Older routes were served after every member's disk had been full and the members had
restarted, because each member judged for itself whether it still had the routes that it had
acknowledged. Now each page of routes says which leader's changes it covers, and a new leader
compares that with one small record in the Raft log, the watermark. That closes four ways for routes
to go back, at the price of one commit on the first lookup of a route that has changed.

This replaces the rule in [what the log holds](what-the-log-holds.md). A leader whose routes cover
the watermark is called *sure*.

## The problem

A leader gave a route out once a majority had saved it. A new leader asked a majority of the members
that had all their routes, or else every voter. A member counted as having them all if a rollback
marker in its machine's memory named its route file. Reading that code with the reported case in
mind showed four ways for routes to go back.

| how | regression test, which fails on a3ea655 |
|---|---|
| A member with a full disk acknowledged from memory, and its marker still matched its old file. | `TestRoutesDoNotGoBackAfterFullDisksAndARestart` |
| A member moved to another machine and back, and found its old marker beside its old disk. | `TestRoutesDoNotGoBackWhenAMemberMovesAndMovesBack` |
| The leader had evicted a range and had a gap there. Only live routes were synced, so a follower kept an older range for those keys. No disk fault was needed. | `TestRoutesDoNotGoBackWhereTheLeaderHadAGap` |
| A follower acknowledged the leader's changes up to some number after a page that was not the last. But one of those routes had changed again, and so had moved to a later page. | None on a3ea655. The mutant "any page covers" shows it on the new code. |

## Options

The first three were weighed on paper only.

- *Clear the marker when a write fails.* This mends the first case only while one member keeps
  running. After a restart of all, nobody counts as having all routes, and the rule about every
  voter then serves the old routes.
- *Acknowledge only what is on disk.* A full disk would then stop the routes of every range that
  changes, though routes can be recomputed. It also leaves the second and third cases.
- *A flag in the log while disks are full.* This keeps the markers, and adds one more special case.
- *A watermark in the log* (built). The log already survives old, cloned and moved disks, so route
  sync borrows that work instead of repeating it. The markers, the notion of a member that has all
  routes, and the rule about every voter are gone. [The package's
  documentation](../internal/placement/routesync/doc.go) has the rule.

The price is one commit, after the followers' sync, on the first lookup of a route that has changed.
Lookups share commits, and there are at most 100 a second. In return, a successor that covers the
watermark asks nobody, and one intact copy is enough where a majority was needed before.

After `recover` or `restore` the watermark itself may be old. Earlier versions served a survivor's
old routes then. Now a range has no route until it has reported. A leader stays in that mode, and
passes it on, until every key has reported within one term.

## Wrong guesses

- A *position* is a leader's fence with a count of its changes. I first gave positions a total
  order, so that one position would imply all earlier ones. That is false for a leader that is not
  sure, because it gives routes out without having its predecessor's. So the watermark is a list.
- I first let a member's routes go on covering their positions after `meridian range purge`. A purge
  also drops ranges that straddle its keys, and those differ between members, so the claim would
  have been false.

## The simulation

`go test ./internal/lab/sim/routesim` runs the shipped core with three and five members. It counts
nine rare states and fails if one is never reached. Its first checker looked only at the routes that
it happened to look up, and 3 of 15 mutants survived 600 seeds. It now judges every route of a
leader that is sure, after each election and each late report. Three mutants still survived 400
seeds, and each of those has a scripted history. The simulation does not run the code that gives the
core a disk and a network. The tests in `internal/placement` do that, with real ports and in-memory
disks.

## What is assumed

A leader that is not sure trusts a report made in its own term. A range's leader reports only if a
majority of its replicas' nodes has shown, within 3 s by its own steady clock, that it hears it. One
that was deposed within those 3 s, or whose clock stood still, could yet report an older epoch. That
needs the newer route to have been lost on every member in reach as well. The storage nodes refuse
the old route, so the client retries. [A later review](runs/independent-review.md#what-reproduced)
closed this: such a leader now has each range make a quorum check before its report counts.

## A Router that outlives its members

`client.Router` knew only its seeds and the last leader. Learning the members from answers is not
enough, because a warm cache asks nothing for days. So it keeps one long poll open. The first
version paused for 250 ms after each failed poll, and lost the group in a test that replaced all
three members within a second. It now pauses only after every address has failed.
