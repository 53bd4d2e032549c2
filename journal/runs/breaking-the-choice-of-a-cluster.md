# Breaking the choice of a cluster

Each find has an entry that says whether it has been fixed since.

An independent check, by a model, of a4f94f4c, on the unchanged programs. The machine was heavily overloaded, so no time here is a measurement.

## Finds

| bug | what goes wrong | showed | in 0.3.0 |
|---|---|---|---|
| [stranger-member-outvotes-relays](../bugs/stranger-member-outvotes-relays.md) | Under TLS with one authority, one foreign member outvotes four own relays, and timestamps go back. The manual admits it for one relay. | 17 of 30 starts | yes |
| [one-name-picks-other-cluster](../bugs/one-name-picks-other-cluster.md) | A name with three own records and one stale one gives the stranger | 21 of 80 starts | yes |
| [namesake-members-pick-other-cluster](../bugs/namesake-members-pick-other-cluster.md) | A stranger whose members have the same names is taken while two own members pause | 6 of 6 starts | yes |
| [slow-keepers-never-answer-survey](../bugs/slow-keepers-never-answer-survey.md) | The trial write makes keepers with syncs of 2.1 s count as silent, so no recovery happens | 2 of 2 | no |
| [kit-join-ignores-names](../bugs/kit-join-ignores-names.md) | A new node on nodekit does not join if half of its addresses are silent names in DNS. The journal admits it, and the manual does not. | 2 of 2 | not run |

Each passes with its trigger left out. The first three need another cluster at one of the addresses. No loss of data was found.

## What else was run

- **Starts.** Dial with and without datagrams, NewRouter, `timestamp`, `status` (also as an observer), `member list`, `range list`, and new relays, keepers and storage nodes.
  Each ran in plaintext, under TLS, and against servers of 0.3.0: with one member in reach and after `recover`. Gateways and commands did so by name and by IP address, and
  gateways also with only a relay in reach, and with one of two relays dead. Nothing failed beyond the finds and the first lead.
- **Transfers and new clients, 270 s,** amid kills, pauses, cuts and reboots, with a stranger at one of four addresses. 530 commits and 665 starts had no wrong sum, lost
  commit, old timestamp or wrong cluster. 52 tries of a transaction failed, and two starts, while one member was away beside the stranger.
- **The example engine, twice 290 s,** through the agent and the Python client, in directories with brackets. It had kills, pauses, cuts from the members, and outages of 20 s.
  The second run split into 16 ranges. Of 5,013 confirmed writes and 5,427 reads, none was lost or wrong.
- **Holds.** An idle gateway kept its snapshot for 150 s while its three relays and the only member in its reach were cut off.
- **The agent.** A Python process forked and ended its parent 20 times. Timestamps stayed in order, and the last child's hold arrived.

Not run: the Rust and Java clients, balancers, large fleets, the agent's PD port, and the kit's lock and copy deadlines.

## Leads

- Seen once, and admitted in the journal: against servers of 0.3.0, a new gateway with two relays does not start if one has died. The upgrade steps should say so.
- Seen: beside a stranger at one of four addresses, one absent member keeps gateways from starting, although the cluster names it.
- Read: with all members and as many relays in the list, no gateway starts after a power cut until a relay is back. docs/known-issues.md does not list these costs.
- Read: an observer's command should never start if half of `--addr` are relays, since it hears only of members.
- Read: one balancer with a stale backend has one vote, as one name has. client/README.md advises giving just one.
- Read: a stranger that is listed by both its name and its IP address has two votes.
- Read: a survey's trial write is not dropped when its caller leaves, and takes the keeper's lock, so surveys may delay the storing of rolls.
