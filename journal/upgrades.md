# Upgrades

**Summary.** A new release must be able to run beside the old one, and to be rolled back, but
members silently skipped whatever they did not know in a log entry. We now keep a format level in
the log, which the operator raises once every member reads it, and a member stops rather than take
in anything that it cannot read in full. Data from before 0.1.0 is refused, because a trial showed
that converting it let an old disk through.

[docs/upgrading.md](../docs/upgrading.md) is the procedure.

## The options

| option | why it was not chosen |
|---|---|
| Only add keys, and let old members skip them. | An old member applies part of an entry, and writes its state back without the rest. If the key held a ceiling, it repeats timestamps when it leads. |
| Raise the level by itself once every member has the new release. | The last restart of an upgrade would end the chance to roll back, which is just when it is wanted. |
| Keep each member's level in the list of members. | That takes an entry at each restart, and still says nothing of what is installed on a member that is down. |
| The operator raises the level, if every member is up and announces it. | Chosen. |

## An announcement is no promise

A member can announce level 2, and be rolled back before the entry that raises the level reaches it.
We considered having it ignore that leader, so that the rollback wins. But a member that already
holds the entry could then never be reached by an old leader. So the old release stops as soon as it
is shown the entry, committed or not. The new release can always go on from there. In 200 simulated
races, the level rose in 193 and stayed in 7, and no old release ever stored the entry.

The check of the disk comes before the first write. A verified member rewrites its log at every
start, which would otherwise drop the keys that it had skipped.

## The test

`TestARollingUpgradeARollbackAndFinalizingUnderLoad` builds a next release that stores ceilings
under a new key. It rolls that through 3 members, 2 relays and 3 storage nodes under TLS, rolls it
back and forward again, and finalizes. Its first run checked 242,040 timestamps and 1,766 bank
transfers, with no violation and no error at a gateway. A release that uses the key without waiting
is caught when it first leads: both old members stop, and name the key.

The simulator has five more mutants, one for each check that finalizing and an old release make.

Only the members' format differs between the two releases. For relays and storage nodes, the test
shows no more than that they survive the restarts and a change of level.

## Data from before 0.1.0

We had assumed that it could be converted, and the code did so without a word. We started the
release candidate on directories that a3ea655 had written, with 3 members and 3 storage nodes.

| trial | a3ea655 | the candidate |
|---|---|---|
| All disks are intact. | | It served, and a bank ran without a violation. |
| The same directories, after the candidate had run on them. | It refused them, so there was no way back. | |
| One storage node's disk is put back to write 14, after its peer was told of write 2,431. | It set the disk aside, and joined as a new node. | It accepted the disk, and the node kept its replica. |

The last row decided it. Storage nodes now prove an old disk by signed stamps, and the earlier
build's unsigned counts were ignored, so at the moment of conversion every disk passed. No write was
lost in the trial, since the other two replicas were there. We found no such fault in the members'
conversion, but no model or simulator covers it, and it is of no use without the storage nodes. Both
now refuse.

## A trap in Pebble

Storage nodes opened their database with `pebble.FormatNewest`. A release with a newer Pebble would
have raised the format of each directory as soon as it started, and the old release could not have
opened it again. The format is now named.
