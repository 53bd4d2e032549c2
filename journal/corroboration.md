# Corroboration: no route changes on one certificate's word

**Summary.** One false report with a huge epoch replaced every route for good, and an honest storage
node then destroyed its replicas, because the routes said that they had been merged away. A report
that changes a route now waits until a replica under another certificate confirms it. Routes alone
no longer destroy anything, and `meridian range purge` removes a false route that got in.

## Options

All but the last were weighed on paper only.

- *Bound the jump of an epoch.* A lie that is one epoch ahead makes honest reports stale just as
  well, and an idle range never overtakes it.
- *Accept a report from any replica of the ranges that it displaces.* In a small cluster every node
  holds every range, so one stolen certificate could still take all keys.
- *Accept at once, and let a majority overrule later.* Overruling makes a route go back, which takes
  a commit and a purge on every member each time. Clients would also see the lie meanwhile.
- *Have every follower report.* That triples the flood of reports after each change of leader.
- *Ask the other replicas, and only when a route would change* (built). A report that repeats its
  route costs one more lookup and comparison. A change costs one round trip to the followers, in
  batches. Bulk confirmation after a change of leader can build on this, since it confirms only
  routes that have not changed.

## The rule

A report that would change a route is called a *claim*. The leader asks the nodes of the routes that
it would replace for their verdict, and accepts the claim only if each of those routes gives way, by
one of the rules in the table. The code is in `internal/placement/corroborate.go`. Only nodes under
another certificate name than the reporter's count, so a certificate gains nothing by registering
more nodes. Nodes that share one certificate are one party.

| a route gives way if | the honest case that needs it |
|---|---|
| it has no voter under another certificate, or has never had a leader | a single replica; the first range |
| one of its replicas holds exactly what is claimed, term and leader included | any split, merge, election or change of replicas |
| most of its other voters hold nothing that the claim would displace, or were removed; or were given up for good, if the reporter is one of its replicas or none objects | the range moved while the coordinator was not listening |
| its leader has been silent for 5 s, and a second node of the claimed range holds it | the same, with the old nodes dead |
| its leader has been silent for 5 s, and the reporter was one of its two voters, not counting those that say that they were removed | a range that shrank to one replica |

A node that is asked about a claim against a range that it leads reports that range at once, which
restarts the 5 s of silence in those rules. A split leaves half of its keys without a route for a
moment, so the leader remembers whose they were, and applies the same rule to them.

At first, a report of keys without a route got in unasked, since it displaces nothing. But then a
liar that is first after a `restore` keeps every honest report out. Such a report now needs a second
of its own replicas, or waits 5 s if it has none that can be asked. The first flood of reports in a
new cluster is exempt.

Nodes that speak only PD's protocol cannot be asked. With TLS, a plausible next step from one of the
route's own replicas is taken at once. Any other claim waits until the route's leader has been
silent for 70 s, or for 10 s if the route has not reported in this term. Without TLS such reports
are taken as before, because the sender could name any node.

## What each lie can still do

| lie | harm |
|---|---|
| a huge epoch or term, a false leader or false replicas, in a report or an announced split | None to a range on our nodes. The report is rejected after 10 s, and the leader logs it. |
| the same, by a replica of a range whose nodes speak only PD's protocol | A plausible lie takes that range's route until it is purged. |
| a report of keys that have no route | It gets in during a new cluster's first flood, or if the true ranges do not report within 5 s, or if no node can be asked. It then keeps honest reports out until it is purged. No data is lost. |
| false down or pending replicas, size or load, in the name of a range's real leader | It concerns only ranges that the certificate's nodes lead. It can cause needless moves of those, within the budgets. |
| false statistics in a heartbeat | They concern only the certificate's own nodes. |
| a flood of claims | One certificate's waiting claims are bounded to 2 MB, and one claim to 1,024 routes. |
| a false verdict | It can back another certificate's lie, but cannot block a claim that an honest replica backs. |

Raft does not tolerate a lying replica, so a certificate can still harm the ranges that it holds.

## Destroying a replica

A replica that had no leader used to ask for the routes, and destroyed itself if ranges with later
epochs covered all its keys. It now also asks its own partners, and goes only when so many lack the
range, or were removed from the cluster, that the rest are no majority. At least one must have
answered. Silence counts for nothing, so a replica whose partners are all gone is kept: it may be
the last copy. If they have all been removed, it goes only when the ranges that have its keys are
each confirmed under two certificates (`store/successors.go`).

## The price

A route changes only when a second replica can reach the coordinator too, or can send it a signed
confirmation through the reporter ([cut-and-dead](bugs/cut-and-dead.md)). Until then clients follow
the storage nodes' own redirections. After a power cut of all storage nodes, every range has a new
term and so needs to be corroborated, as it does after a `restore`. Those floods have not been
measured at full size.

These figures are from a shared machine with a load average of 100 to 530 on 32 cores, so only CPU
times compare, and only roughly. `meridian bench reports` sent a first flood of 640,000 ranges, for
which nobody has to be asked, but which takes the slower path through the rule. The leader used
14.3 s and 13.6 s of CPU, against 12.3 s for a3ea655. A second run of a3ea655 never finished. One
needless search for each new range was removed after these runs.

With three real storage nodes and 30,000 ranges, killing one node caused 10,000 elections. They came
at about 700 a second, and at most 9 claims were waiting at any of the samples, taken once a second.
