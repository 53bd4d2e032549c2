# Answering "is my data safe?"

## The problem
`meridian status` must say what more could fail. It is needed most when the cluster is worst off, and a wrong
"healthy" is worse than no answer.

## Who answers
Any member, by asking each of the others how it is, and believing only a member that names *itself* leader. A
follower's word for who leads may be old, and the leader's word is not to be had without a majority. It is a path of the
API, not code in the command, so one reachable member is enough and the dashboard shows the same verdict.

The first version looked once. Members answer at slightly different moments, so during a handover none might name
itself, and a healthy cluster would be called unavailable. While a majority can vote, it now looks up to four times.

## Counting the replicas
| option | cost at 640,000 ranges | what it knows |
|---|---|---|
| the planner's counters | 1 ms | only ranges that need something; a silent node after 15 s; nothing of racks |
| count every range | 181, 208, 248 ms | the fewest spare voters, and whether any one rack can go |
| the same, reusing the last count | 3 to 4 ms | the same |

Measured with curl at the leader, under `bench reports --stores 320 --ranges 640000 --stay`, on a shared machine at a load
average of about 120. The first row is `/api/explain`, which reads only the planner; the others are `/api/overview`.

I chose the count, in pages of 1,024 ranges so that routes and reports get the view in between. The planner is patient
because it acts on what it concludes; a person should hear of a silent node after 3 s. The count is also a second opinion:
it shares no code with the planner, so a planner that overlooks a range cannot hide it.

A count is reused for twenty times as long as it took. That bounds its cost at a twentieth of a core with no setting, and a
small cluster is always counted afresh. My first cache went by time alone, so for some seconds a large cluster could show a
silent node beside "every range has all its replicas". A change in any node's state now voids it.

Each look at the view is normally confirmed by a majority. For 625 pages that would be 19 s with 30 ms between members, so a
sweep is confirmed once, at its end. PD's list of all regions is the exception: it is sent as it is read (294 MB in 5.0 s
in the same run), so each page of it is confirmed before it leaves.

## Wrong guesses
- I counted a voter that is far behind as one to spare. It keeps a range alive, since it will catch up, but a range that
  loses another voter stalls until it has. It now counts for the first question and not for the second.
- A split seemed done when the range's epoch rose, but the other half reports a moment later, so the command could
  show one half. It now waits until the old keys are covered again.
- Completion by a library brought five modules for three lines of shell. Fifty lines walk the command model instead.
