# Breaking the operator's tools of 0.3.0

An independent check of 917675b2, by a model. Each find has an entry that says whether it has been fixed since.

All runs were of the unchanged programs, as separate processes in network namespaces, on three cores of a crowded machine. So no time
below is a measurement. No run lost confirmed data, or gave a timestamp twice or out of order.

## Finds

| bug | class | what goes wrong | shown | controls passed |
|---|---|---|---|---|
| [restore-lowers-safe-point](../bugs/restore-lowers-safe-point.md) | wrong | A restore that hears every keeper takes a confirmed safe point back, and accepts a hold below it | 8 | 4 |
| [recover-counts-member-twice](../bugs/recover-counts-member-twice.md) | false; time moved for good | `recover` counts a member and its clock twice if `--addr` spells it otherwise, so one wrong date outvotes two right ones | 2 | 2 |
| [full-keeper-strands-recovery](../bugs/full-keeper-strands-recovery.md) | outage | A keeper with a full or hung disk makes an unattended recovery end the old group, and never begin the new | 7 | 5 |
| [rollback-breaks-host-spread](../bugs/rollback-breaks-host-spread.md) | repair stops | `--spread host`, set before finalizing, stops all repair after a rollback (a lead, now played) | 3 | 1 |

## What held

The checker had gateways that share a highest timestamp, which each later one must pass. With storage nodes they also made transfers
with a constant sum, and kept counters that must have every confirmed commit. It took about 176,000 timestamps and 6,500 transactions.

| scene | runs |
|---|---|
| TLS, two relays, gateways of both releases, two of them behind relays only: upgrade from 0.2.0, rollback, upgrade, finalizing | 1 |
| From 0.1.1, faults around finalizing. Just after the level rose: a pause, a cut, the members' power cut, `recover`, emptied disks. Before it rose: power cuts, a kill, `restore`. | 9 |
| Mixed releases under TLS: an unattended recovery, `range recover` beside paused nodes, and `restore` by either release | 2 |
| Members in DNS under TLS: `restore` at another site, the old site's return, and DNS pointed back at it | 2 |
| Five members with host names of 230 bytes, under TLS: a power cut, and `recover` | 1 |
| A change of authority with keepers and a relay, failovers, renewals with revocation, `restore`, and `recover` with `--off-by` 68 s ahead | 1 |
| Keepers that swap or change addresses in a power cut, a copied keeper, an emptied one | 1 |
| 18 keepers in three zones: a power cut without a zone, its return, and `restore` without it | 1 |
| A keeper whose syncs hang, with maintenance and a handover | 1 |
| `restore` of the backup from before finalizing, with keepers in `--stores`; settings with commas, bits and missing units | 1 |

## Leads

- Seen: a keeper whose disk hangs gains one descriptor a second, stays "ready", and had not exited 10 s after SIGTERM.
- Seen: `--stores` is not checked as `--addr` is. An address without a port, or with a space, causes no error.
- Seen: `drain 06` means node 6, so numbers are probably read in any base, and `010` would be node 8.
- Seen: after that restore from before finalizing, `status` advises to start the keepers, which run and are refused for the level.
- Seen: with DNS pointed back at members that a restore had replaced, they regroup, and `status` shows them as ok for over a minute.
  It says UNKNOWN, and nothing of the later generation. Timestamps through them stayed in order.
- Read: with just two clocks and no conclusive roll, `recover` believes the later, up to a year past a true `--off-by`.
- Read: `pause` is part of the roll's protections, but is confirmed before a roll has it, as the safe point is. A restore can then lose it
  and hold no deletions. `upgrade finalize` does not wait until it is saved at all.
- Read: a mistyped `--ignore-store` ignores nobody, and the plan says that the node was "ignored, as asked".
- Read: after an interrupted `raw drop --unconverted`, a plain `raw drop` skips the check that the raw keys are unchanged since their copy.
- Not run: 0.1.0, raw keys, full disks at members amid changes of members, random sequences of such changes, drains under load, and IPv6.
