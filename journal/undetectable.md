# Faults that no protocol can detect

[The promises](../docs/promises.md#what-cannot-be-detected) list five faults that Meridian does not
notice. For each there is a harmless history in which the servers in reach see the same bytes. To
refuse the one would refuse the other for good, so we chose between them. These are the pairs.

| the fault | its harmless twin | what we chose |
|---|---|---|
| Of three members, one is wiped, and another is put back by a second and rebooted. | A power cut in which one disk failed. | Serve, unless empty disks or rollback markers expose a majority, or the keepers show a later roll. |
| An operator calls a majority off that is only cut off. | It was destroyed, or the keepers and the other members have died. | It stops its timestamps, but answers operators and storage nodes, which would need it in the second case. |
| b and c are the voters. c went on with the learner while b was cut off, and was then put back. | c has rebooted, and b must vouch for its disk. | b and c hold the same bytes in both, so only one can be allowed. We let b vouch, and so the learner and one voter may not serve alone. With a roll, the keepers can show that the log is complete. |
| c is cut off. a and b commit changes, a dies, and b is put back with its memory. | b was suspended, and a died. | P8 has b and c serve in the twin, so the fault loses what no roll has covered. Time does not go back, however quickly b runs again, because c or the keepers have kept it. |
| Node x has notaries a, b and c. It acknowledged a write that only a and c recorded, and the disks of x and a were then put back. | x, a and b lost power, and c was destroyed. | Serve, so P4 and P7 need notaries that remember. |

Two mistakes of an operator have such twins too: [starting members that were called lost](bugs/lost-members-serve-again.md), and
[a second `init` while no node runs](bugs/second-init-sends-time-back.md).

A gateway or storage node that has seen a later timestamp or fence does notice. The members do not
stop on its word, because one stolen certificate could then stop the cluster.

[A second reading](runs/second-reading-of-limits.md), by a model, looked for ways round these limits.
