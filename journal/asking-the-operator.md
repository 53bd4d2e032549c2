# One rule for what a recovery asks

**The problem.** `recover` and `restore` decided case by case when they could do without the operator, and five of those cases gave a wrong answer
to an operator who had said nothing false, or obeyed one who was revoked:

| bug | what the command had assumed |
|---|---|
| [site-returns](bugs/site-returns.md), [named-keepers-mislead-next-recovery](bugs/named-keepers-mislead-next-recovery.md) | That a keeper which is off never comes back. |
| [suspended-majority-after-recover](bugs/suspended-majority-after-recover.md) | That a silent majority's monotonic clocks run. |
| [named-keeper-beside-slow-clocks](bugs/named-keeper-beside-slow-clocks.md) | That most wall clocks are under 10 s slow. |
| [revoked-admin-recovers-stale-member](bugs/revoked-admin-recovers-stale-member.md) | That the asked member knows every revocation. |

In each, the machines in reach look exactly as they do after a harmless event. So no protocol can help, but the operator knows.

**The choice.** A recovery goes on unasked only if it hears most members and enough keepers. Otherwise it asks, in one refusal, for every fact that it
lacks (`internal/recovery/facts.go`). The test for "most members" is the one that unattended recoveries already had, so none of those has changed.

**The result.** The five are fixed. Gone are `--accept-slow-clocks`, the check of the clocks with its exception for a node that had read the oracle,
the time that keepers kept (`keptMillis`), the reasoning about which lone survivor ends the reserve (`endsReserve`), and a warning. The price is one flag
in most runs of `recover`, and that with half of the keepers off, one must start some or give their disks up.

## Keepers that may return

| option | outcome |
|---|---|
| Warn, as before | Two groups gave timestamps for all 40 s that were watched, on real processes. |
| Refuse only if the silent keepers could serve a restarted group, which takes over half | **Wrong, and it was the prototype's rule.** Exactly half can settle a roll. A site that served on for a while has then dropped the other half from its list, and needs nobody else. The simulator shows it with 3 keepers of 6, and that rule is now a mutant. |
| Lift the refusal once the keepers that are not given up are too few | Wrong in the same way, by reading: together with the lost ones they may have settled a roll that needs only them. |
| **Refuse until over half answer, or every silent keeper's disk is given up** | Chosen. It needs no new rule in package `roll`. |

We had guessed that this closes the matter. `spec/keepers.pml` found that it does not if the keepers that answer were removed one at a time, and still
run: they are most of an old list, and the old group needs none of them. A keeper with an old disk does the same. Nor does the rule help without a roll, or
where the keepers are ignored. What always helps is that the old members never start on their disks again. So whenever the latest roll may be missing, the
refusal asks for that, and the command's last words no longer advise starting them as they are. It first did so as part of `--switched-off`, which
[was not enough](bugs/old-members-return.md), and now asks for `--disk-lost`.

`--ignore-store` lifts the refusal for the nodes that it names. It must, since all nodes may share a stolen certificate, and giving their disks up would be a lie.

## The time

| option | outcome |
|---|---|
| Ask for the present time | It goes stale while it is typed, and when the command is repeated. "It had stopped by then" does not. |
| `--off-by now`, a default zone, or a refusal that prints a time to paste | Each takes the answer from the clocks that are in doubt. The refusal prints only the layout. |
| Start above any stated time that is under an hour ahead of the clocks, as the prototype did | Central European time typed as UTC passes, and puts timestamps an hour ahead for good. The next operator's true time is then below them. |
| Refuse any time that is ahead of the clocks | Safe, but it refuses the present minute, which is what people type. |
| **Wait for a time that is up to 70 s ahead, and refuse a later one** | Chosen. It is safe whether the clocks are slow or the time has yet to come. Clocks that are slower must be set. |
| Ask whenever the horizon does not bound time, as the prototype did | That includes a latest roll whose floor was once guessed, and so needed an exception for unattended recoveries. That earlier floor now rests on a stated time, so we ask only if the latest roll may be missing. |

A time without seconds means the end of its minute, since 09:30 on a phone may be 59 s before the group stopped. Abbreviations of zones are refused: Go reads
one that it does not know as UTC. The margin of 10 s stays, and now covers the operator's clock.

The prototype checked the time only in the first plan. With 15 keepers, one that falls silent between the two surveys could then have left the final plan on the
clocks. The questions are now part of making any plan.

## The caller

To check the caller against the plan is not enough, since the caller chooses whom the plan hears. To ask the ignored nodes anyway needs a second survey with limits
of its own. So a plan that may lack the latest roll takes the asked member's own certificate, by serial number. Its name would not do, since a stolen and replaced
certificate has that too. Another member's certificate is refused before any survey.

## What was played

The script of site-returns is refused, with and without its trigger. In an adapted copy the operator moves one node over and answers the refusal: the old group then gave no
timestamp in 60 s, and in the control one group served, in order.

The 27 scripts of earlier bugs that run `recover` or `restore` were played once each, on a crowded machine. Fourteen were adapted copies, which add `--switched-off` for a silent
majority, `--off-by`, or `--disk-lost`. None showed its bug. One could not finish its scene at first, and held on quieter cores.

## What is left

- Unattended recoveries were at first exempt from counting votes. [They no longer are](bugs/learners-replace-suspended-voter.md).
- Nothing can check that the members in `--disk-lost` are emptied, just as with any other statement.
