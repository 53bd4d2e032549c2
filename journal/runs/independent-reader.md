# Reading the repository as a newcomer

An engineer who had never seen Meridian was given commit d05e2f1, without its history or its issues,
and three questions. All three could be answered from the documents and checked against the code. The
two safety arguments held, but the overview credited one of them to the wrong rule, and the recipe for a
new placement rule lacked three steps.

This was a reading. Nothing was run to test the answers, and the rule in (c) was not built.

## The three answers, as first written

**(a) Why a paused leader cannot repeat a timestamp.** A leader hands out timestamps only below a
ceiling that it has committed through Raft (`Oracle.Take` refuses at the ceiling). A successor first
applies an entry of its own term, so it knows every committed ceiling, and its oracle starts at the
last one (`openTerm`, `applyOwn`). The paused leader can commit no higher ceiling, so the two spans
never overlap. That alone rules out a repeat. The woken leader could still hand out an unused but
*lower* timestamp, and the quorum check stops that: a frontend polls the members after the requests
arrived, and uses the grant only if a majority of the grant's voters reports no later term
(`QuorumTally.Add`). Any majority contains a member that voted for the successor. Neither argument
uses a clock, and the lease is only a hint.

**(b) Why an old disk cannot vote.** *A member:* each synced write has a random stamp, which is copied
to a rollback marker in `/dev/shm` before anyone is told (`disk.sync`). If the disk does not match the
marker at a start, or there is no marker (`Log.DiskState`), the process draws a new Raft ID and runs no
Raft node. Its poll replies have `From` zero, and count for nothing. It votes again only after it has
replaced its log with a committed state that lists the new ID, which must be later than all that its
old ID promised. If no leader can be elected to commit that, every voter takes part in a regrouping
around the best log. This assumes that only a minority of the disks is old.

*A storage node* keeps its IDs, since a new ID would mean copying all its data. Each start gets an
incarnation from the coordinator, and each message carries a signed count of synced writes, which the
receiver stores before relying on it. Unless a clean shutdown or the rollback marker shows that the
disk ends where the last process ended, each replica abstains (`mustAbstain`, checked in `receive.go`
and `ready.go`) until the range's other nodes have fenced the earlier process and shown the last stamp
that they had from it. If the disk lacks such a stamp, it is old: it is set aside, and the node joins
empty under a new ID.

**(c) A rule that two replicas never share a `power` label.** All decisions are in
`internal/placement/planner`. I would not add `power` to `levels`, because those nest, and a power feed
crosses racks. I would add a field `Apart string` to `Rule`, and check it in `Rules.Validate`. Then:
`rule.allows` requires the label; `refusal` turns down a node that shares it with a replica that stays,
beside the test for `SameDomain`; `placementNeed` returns an `AddLearner` need, with a new `Cause`, for one
of two replicas that share it; `vacancy` lets that cause make the spread worse; `voterToRemove` prefers
such a replica; `checkRoom` counts the distinct values; `reason.go` and `counts.add` learn the cause. Then
come the flags in `cli/policy.go` and `placesim/operator.go`, and a transcript. From the code, though not
from `doc.go`, I think that `idealPlacement` must obey the rule too, and that `node.go` must notice when
the label changes.

Two faults in those answers came to light afterwards. `store/ready.go` is the readiness probe, and not
Raft's `Ready`: a replica is kept from voting in `receive.go`. And (c) misses that a new field needs a
new format level, which the reader found only later, in `docs/upgrading.md`.

## The stumbles

| where | the stumble | what became of it |
|---|---|---|
| `docs/architecture.md` | It said that the quorum check is why a paused leader cannot *repeat* a timestamp. The ceiling does that, and the check keeps the order. | It now gives both rules. |
| the same | Members and storage nodes treat an old disk in opposite ways. It described only the members' way, and did not say why there are two. | A new section compares them. |
| the same | Grant, voter ID, stamp, attest, core and shell were not among its words. | They are defined. |
| the same | It names files such as `planner/doc.go` without saying where those directories are, and its tree lacked `internal/incarnation`. | Both are added. |
| `quorum/doc.go` | Its example begins with a lease that has not been introduced. | The lease is explained first. |
| the same | "Any two majorities have a member in common" lacks a premise while members change. | It points to `membership.go`, which has it. |
| `store/doc.go` | It did not say where abstaining is enforced, cited "P4" with no source, and left out why a lost peer matters. | All three are added. |
| `planner/doc.go` | The recipe did not mention the format level. Followed as written, it lets an older member lead and ignore the rule. | Added. |
| the same | It left out `idealPlacement`. A rule that forbids the ideal spread would leave its ranges `Crowded` for good. | Added. |
| the same | It said that `rule.allows` is all that a rule about one node needs, but `surveyNode` notices only changes of zone, rack and host. | The recipe warns of it. The code is unchanged: see below. |
| the same | Adding a label to `levels` looks like the short way, and is wrong. | It says why. |
| `frontend/share.go` | A renaming had turned "cache line" into "cache session". | Corrected. |
| many places | "Fence" is both a generation with a term, and what a peer does to an old process. "Stamp" is random on a member, and a signed count on a storage node. | Both meanings of each are defined. The names stay. |
| `store/ready.go` | In a package that drives Raft, the name suggests Raft's `Ready`. | Now `readiness.go`. |
| `machine` | `RollbackMarker` and `Marker` are both rollback markers, one for members and one for storage nodes. | Now `MemberMarker` and `StoreMarker`. |
| `README.md` | Gateway, relay, stock client, route, budget, "the bank" and "prove its disk" come before any definition. It does not say how a "frozen" leader differs from a "stopped" one. | Left for the rewrite of that page. |

## The operator's guide and the threat model

The same reader then rewrote what a stranger could not follow in `docs/operating.md` and
`docs/threat-model.md`. Most of their limits were compared with the constants in the code, and these claims
were corrected. What a stolen `store` certificate cannot do was reworded, and was not checked in full.

| the claim | what the code does |
|---|---|
| Without TLS, a caller's host stands in for its identity in all limits. | The limits on one identity's memory, and on route scans and lists of nodes, do not apply. |
| A member's certificate is exempt from all limits. | It is exempt from those on connections and memory. |
| One identity may build 4 large replies at once. | The 4 are shared by all identities. |
| False delays lengthen only the liar's own interval. | The pacer has 16 buckets, so they also affect the identities in the liar's bucket. |
| The leader hands over when most frontends would gain 2 ms. | Over a third by weight must gain, and by a quarter as well. |
| A message is at most 16 MiB, or 32 MiB between storage nodes. | Between members it may be 64 MiB. |

## Left open

- **A possible defect, found by reading and not reproduced.** If a node registers again with a change to a
  label that a rule's `Require` or `Leader` names, other than zone, rack or host, `surveyNode` does not have
  its ranges reviewed. Unless the node's health changed too, a range that now breaks the rule stays until
  something else causes its review.
- Old words remain in JSON keys and values and in paths, which must not change: `standing`, `rebuff`,
  `Ticket`, `Shape`, `Marks`, `shunned`, `partial-view` and `/mirror/v3`.
- They also remain in some unexported names, and in `check/`.
