# Lessons from the bugs

[The bugs](bugs/README.md) number about 280, but eight causes come up again and again. Where we
mended one case at a time, the next case soon followed.

A model grouped them, by reading the start of each entry's stated cause. The examples are not a full
count.

## 1. The evidence was lost with the thing that it vouched for

A disk, a list of peers or a backup cannot show that it is itself out of date. An old disk asked
only the voters on its own old list ([old-list-recovery](bugs/old-list-recovery.md),
[fifth-voter](bugs/fifth-voter.md), [outgrown-range](bugs/outgrown-range.md)). A restore took back
the very log that recorded a rebuild or a revocation
([restore-before-rebuild](bugs/restore-before-rebuild.md),
[restore-revocations](bugs/restore-revocations.md)). Each patch found one more witness, and left one
more case.

**Keep the record somewhere that fails separately, and write it before anyone acts on it.** That is
what [notaries](notaries.md) and [the roll](roll.md) do.

## 2. Absence was taken for proof

No commit record meant "rolled back" ([gc-repeated-commit](bugs/gc-repeated-commit.md)). A node that
was not listed counted as drained ([drain-outlasts-restore](bugs/drain-outlasts-restore.md)), and
keys without a route were in no alert ([no-alert-without-route](bugs/no-alert-without-route.md)). An
empty node at an address proved that the old disk was gone
([unmounted-witness](bugs/unmounted-witness.md)). A silent majority counted as a dead one
([recover-unreached-majority](bugs/recover-unreached-majority.md)).

**Give every such question the third answer, "unknown".** Where only the operator can know, ask for
exactly that fact, with one flag for each ([named-survivor](bugs/named-survivor.md)).

## 3. The server guessed what the request did not say

A raw write has no timestamp, so a late copy looks like a new write ([raw-swap](bugs/raw-swap.md),
[late-first-try](bugs/late-first-try.md), [late-delete-range](bugs/late-delete-range.md)). A request
that names no cluster is answered by whichever has the address
([router-cluster](bugs/router-cluster.md), [stock-reused-address](bugs/stock-reused-address.md)).
The guesses grew to about 1,500 lines for raw writes alone, and still left wrong answers.

**Make the request say it, or refuse the request.** So
[every write has a timestamp](every-write-has-a-timestamp.md), and transactions have
[our own client](transaction-client.md).

## 4. A clock crept into a safety argument

It was always in a rare path. A lease stood still in a suspended machine
([suspended-range](bugs/suspended-range.md)), one fast clock ended a wait early
([fast-clock](bugs/fast-clock.md)), and slow ones set a restore's floor too low
([restore-slow-clocks](bugs/restore-slow-clocks.md)).

**Test each argument with clocks that stop, leap and go back.** A timestamp can often bound what a
clock cannot ([ban-check](ban-check.md)).

## 5. Stored, committed and applied are three different moments

Raft changes its voters when an entry is applied, and each replica does that in its own time. Code
that read "the list of voters" often read the wrong one
([unapplied-demotion](bugs/unapplied-demotion.md), [leaving-voter](bugs/leaving-voter.md),
[early-commit](bugs/early-commit.md), [unaware-voter](bugs/unaware-voter.md)). The same went for
splits ([skipped-split](bugs/skipped-split.md)).

**Say which of the three a rule means, and model the gaps between them.**

## 6. The limit was on the wrong quantity

A message was bounded in bytes, but not once decoded, compiled or applied
([nested-request](bugs/nested-request.md), [label-patterns](bugs/label-patterns.md),
[false-leader-stall](bugs/false-leader-stall.md)). A step was bounded by what it deleted, and not by
what it passed over ([delete-range-stall](bugs/delete-range-stall.md)). Retries had no budget, and
so grew just when the server was slow ([lookups-feed-overload](bugs/lookups-feed-overload.md),
[piling-lookups](bugs/piling-lookups.md)). Small test data hid the rest
([bulk-removal](bugs/bulk-removal.md), [compressed-move](bugs/compressed-move.md),
[regroup-large-log](bugs/regroup-large-log.md)).

**Bound the time and the memory themselves, for each identity, and test with real sizes.** Made-up
nodes over loopback hid [a whole collapse](runs/whole-target.md).

## 7. One party's word was enough

A node installed a copy on its sender's word ([unordered-copy](bugs/unordered-copy.md)), a client
took any range's route from any node ([planted-route](bugs/planted-route.md)), and a revoked member
vouched for itself ([revoked-member-alone](bugs/revoked-member-alone.md)).

**Believe a party only about what it owns, and ask a second name about the rest**
([corroboration](corroboration.md)).

## 8. The fix was the next bug

A guard against a rare hazard made an ordinary fault costly ([one-cut-link](bugs/one-cut-link.md),
[outage-election](bugs/outage-election.md), [cut-and-dead](bugs/cut-and-dead.md)). Or a fix covered
the caller that had shown the bug, and missed its siblings
([revoked-router](bugs/revoked-router.md), [python-foreign-cluster](bugs/python-foreign-cluster.md),
[status-after-rebuild](bugs/status-after-rebuild.md)).

**With each guard, try the peak load, one cut link, and a reboot beside a dead node.** Then have
someone who did not write the fix look for the same hole elsewhere.

## What found them

About a third came from one review that read release 0.1.0 against its documents, and then broke it
from outside. The project's own tests passed on that release, since they shared their author's
assumptions. Twice the lab had even hidden a bug, by wrapping or avoiding the client that users
would run ([stock-old-timestamp](bugs/stock-old-timestamp.md), [raw-swap](bugs/raw-swap.md)). We
also once called a bug impossible to fix, because we believed two requests to be identical, and they
were not ([client-go-status-after-rebuild](bugs/client-go-status-after-rebuild.md)).
