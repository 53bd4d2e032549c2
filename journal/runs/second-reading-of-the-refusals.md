# A second reading of the refusals and the new defaults

A model that wrote none of these fixes read each for its neighbouring hole, and tried that on real processes at commit 3fab2c4d. Each host had its own network
namespace, and the machine was saturated by other work. Each scene ran once. Its gateways checked every timestamp for order and uniqueness, and in most scenes a
counter for lost or doubled commits. The operator was a script that added just the flags that each refusal printed, with the true time.

## Found

| what | how it showed | now |
|---|---|---|
| [A suspended only voter is replaced unasked](../bugs/suspended-only-voter.md) | Old timestamps in the simulator. On real processes, `recover` asked nothing about a recovered member that was off. | Fixed for `recover`, and [later](../bugs/learners-replace-suspended-voter.md) for unattended recoveries. |
| [Two restores take time back after moving in](../bugs/early-backup-brings-lead-back.md) | In the simulator. A real run of 3 minutes did not show it, since a lead only begins to shrink after 5. | Fixed. |
| `--ignore-store` for three keepers of five, and the old site returns behind a cut link | The old group served within 2 s if its members kept their disks, against the refusal's words. Emptied, they gave nothing for 70 s. | [Fixed](../bugs/old-members-return.md). |
| Nodes that are turned away become keepers | Three such nodes were a cluster's only ones, and refused its roll. Timestamps stopped within 45 s. That cluster had reused the ID of one that Meridian had served, which the manual forbids. | [Fixed](../bugs/refused-node-keeps-roll.md). |
| `init --cluster-id` beside the running nodes of a cluster that Meridian had served | The new group took them over, and their data was read and written. They stored no roll, so the timestamps' time stood still within 40 s, under DEGRADED. | [Fixed](../bugs/init-takes-over-meridian-nodes.md) unless a floor is given too. |
| An observer's certificate, used for timestamps | It is refused, but with "expected fast lane version 2, got 84", since the refusal is in HTTP. | Not changed. |
| Finalizing right after an unwrapped client's first timestamp at a relay | It went through, since frontends tell twice a second. Two seconds later it was refused. | Not changed: that client then gets an error with the remedy. |

## Held

| scene | checked answers |
|---|---|
| The README's first command. Then TLS, a relay and 200 uneven gateways, through a killed leader, a frozen leader and a `recover`. | 409,676 |
| Five members and five keepers. Three and two of them stop, and return on their disks behind a cut link. The old site gave nothing for 70 s. | 384,734 |
| Half of six keepers, and of four, stop with most members. `--disk-lost` was asked for, and the site returned empty. | 1,187,793 |
| A power cut from which one member and three keepers of five return, with wall clocks that are 45 s slow, and 10 minutes slow. The time was asked for. | 625,289 |
| One keeper. Two recoveries in a row, at different members, and then the first returns. | 215,730 |
| `--ignore-store` for two running keepers of three, under TLS. An admin's certificate was refused, and the member's own was taken. | 103,758 |
| Power cuts of everything and of the members alone, with three, five and one member. With three and five, also two from which one stays down. None needed an operator. | 886,135 |
| Moving in 50 minutes ahead, with IDs above 4×10^15 and the largest cluster ID: a failover, a power cut, `recover`, `restore`, and a `restore` that heard no node. Two nodes joined meanwhile. | 359,054 |
| A cluster of 0.1.1, rolled to 0.2.0 and not finalized, under TLS with a relay: rolled to this release, back, and forward again, then finalized, given a new node, and recovered. | 520,348 |

- Nodes whose data was 10 minutes ahead were turned away, and no read was served.
- `gc hold` refused a collected snapshot in all 23 tries: before a restore that heard no keeper, before and while the nodes started, after deletions were resumed, and after a failover and the nodes' restart.
- Six unlabelled nodes on three machines spread all 16 ranges over the three.
- An observer made 780 HTTP requests and 670 gRPC calls, at members, a relay and a storage node. It reached only the listed reads and the health check. It does see the ranges' bounds, which are keys. Revoking it shut it out.
- A revoked member founded a cluster of its own at its old address. Of 8 commands that reached only that one, 7 refused it. `init` needs no second word, and said that the cluster exists.
- Finalizing was refused beside an unwrapped caller at a relay, also after the leader's restart and the relay's death, and kept an explicit admission.
- Of 18 spellings of `--off-by`, 9 were taken, and each of the others was refused with its cause.

## Not tried

Keepers that change during a partition, which a test in the simulator covers, and a restore of a group whose clocks had been far ahead.
Nodes that report no timestamp: the README lists the two ways in that their author knows of. Nor was 0.2.0 put through the same power cuts.
