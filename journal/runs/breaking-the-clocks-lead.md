# Breaking the fixes of the clock's lead

Each find has an entry that says whether it has been fixed since.

An independent check of 81b74f0e, by a model, on the unchanged programs. The machine was heavily overloaded, so no time here is a measurement.

## Finds

| bug | what goes wrong | showed | at 917675b2 |
|---|---|---|---|
| [slow-clock-beside-cut-repeats-time](../bugs/slow-clock-beside-cut-repeats-time.md) | Without a roll, disks that are put back repeat timestamps if one clock is slow and the link between the other two members is cut | 3 of 3 | yes |
| [slow-clock-backup-sends-time-back](../bugs/slow-clock-backup-sends-time-back.md) | A backup from a time of slow clocks throws time ahead. The next restore sends it back, and refuses the `--off-by` that would prevent that | 2 of 2 | no |
| [logged-id-lead-lowers-later-ids](../bugs/logged-id-lead-lowers-later-ids.md) | A passing gap is logged as the IDs' lead for good, so a quick second restore, of an earlier backup, begins lower | 5 of 5 | no |
| [rollback-throws-time-ahead](../bugs/rollback-throws-time-ahead.md) | After a rollback, 0.3.0 adds the logged lead without limit or veto: 30 days ahead beside right keepers | 2 of 2 | not alone |
| [founding-lead-overrules-keepers](../bugs/founding-lead-overrules-keepers.md) | A founding's lead that is long gone lets slow members throw time ahead beside right keepers | 2 of 2 | no |
| [cut-members-throw-time-ahead](../bugs/cut-members-throw-time-ahead.md) | Members that were cut off bring back the lead that was shed meanwhile | 2 of 2 with the final script | no |

Each passes with its trigger left out.

## What else was run

- **The lead.** Three random runs of about 7 minutes with a lead of 10 minutes: with keepers, without, and through a partial upgrade from 0.3.0. They drew about 35 faults: power cuts,
  pauses of all members, disks put back, killed leaders, and wrong clocks on one member or two keepers. One client ran throughout, and a new one asked after each fault. No timestamp
  went back. A fourth run, with an only voter, ended at its first put-back disk, which needs an operator as documented.
- **Floors of restores.** Two runs, one with `--ids-above` 10^15 and one with a lead of 10 minutes. Each had three restores by the roll, three power cuts, and three restores without
  keepers from early and late backups. No step back was seen.
- **The safe point.** Three scenes with PD's calls and keepers: one keeper dead and another paused, and then a restore; members put back behind a raise; the same with paused keepers.
  No safe point was told that was later lost.
- **Only read:** the parsing of `init`'s floors, and the dropping of samples when collection is switched on again. Nothing was run with `meridian-store`, TLS or a full disk.

## Leads

- Seen once: with two of three keepers away and an unsaved safe point, `meridian gc` gave nothing but "no answer from" the leader after 40 s. The wait is intended, but the message blames a healthy member.
- Seen once: two keepers that are 55 s fast stop timestamps for 55 s after a power cut of the members. The journal accepts that, but the times in the manual should be checked.
- Read: `hasTwoZones` wants exactly one space, and Go's parser takes several, so `14:32:26 -0500  UTC` should still be misread.
- Read: a date with a year of two digits, as `date +%y%m%d%H%M%S` prints it, is still taken for a counter.
- Read: `--off-by` should refuse any true lead of over 70 s that the backup lacks, also one from clocks that were once fast.
- Read: one fast member beside most keepers being fast lets a power cut move time by up to a year, since `latestMillis` takes the highest clock.
- Read: once the lead has come back, by a restore or by cut-off members, disks from before that should repeat timestamps if all are put back.
- Read: 0.3.0 never lowers `clock/keepers-lead-ms`, so it is stale after a rollback and a second upgrade.
