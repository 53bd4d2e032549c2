# A second reading of the seats' letters, and of `--disk-lost`

A model that had written none of this code read the fixes of [stranded-seats](../bugs/stranded-seats.md) and
[named-survivor](../bugs/named-survivor.md), and played each scene once on real processes, at the commit "docs: state the last check of the promises,
and move the older ones". It found nothing in the letters, and was wrong about one case. The fix of named-survivor did not: three scenes read an old value after a newer one had been acknowledged.

## A restore from before a rebuild

| scene | result |
|---|---|
| Both nodes of a range are cut off, and it is rebuilt on four others, with no `--switched-off`. The restore truly names those four as switched off. | **old value** |
| The range is rebuilt on its survivor, and repaired onto two heirs. The survivor's disk is lost, and the heirs are switched off. The operator says just that, and runs the `node remove` that `status` prints. | **old value** |
| Six nodes of seven are truly off for the rebuild, and are started later. The restore truly names the survivor. | **old value** |
| The first scene, with a range of one node beside three others. | held, but only because that node had no notary left |
| A second restore, from the same backup, while the survivor is still off. | held |
| A second restore, from a backup of the restored group. | held |

The first two have one cause. The fix falls back on witnesses, who are a range's own peers, while the record of a rebuild may be on any silent keeper.
In the third, a recovery may do without one keeper of seven, so the named survivor was never suspected.

By reading only: `roll.Inherit` did not set `AwaitsWitnesses`, so a log that is recovered again before it has published a roll might forget the wait.
Torture gives `--disk-lost` for every node that it names, so it never meets the wait.

## The letters

| attempt | how | result |
|---|---|---|
| Four nodes are parted two and two, and change seats by letter. One is put back to before that, with a reboot of the member, and meets the replica that lagged. | real processes | held |
| An answer waits in a mailbox, and reaches a process that was put back with its memory and has reused the probe's number. | reading | **Wrongly judged safe,** since the next seats must agree too. Spin later found a stale read here, which `Rounds.HearLetter` mends. |
| A banned node, or the original of a clone, sends a letter. | reading | The notary drops the first, and the coordinator refuses the second's heartbeat. |
