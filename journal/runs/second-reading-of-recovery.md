# A second reading of lost zones, swapped addresses and quiet restarts

A model that wrote none of this code read it, and played these scenes on real processes, once each and without load.

| scene | result |
|---|---|
| After a restore, an old disk returns at its own address, while the notary that knows better is down | It waits. |
| The same, at that notary's address | **An old value** ([displaced-notary](../bugs/displaced-notary.md)). |
| A zone is lost, and another's member and node are put back. The member has its rollback marker. | **A lost rule, or an old value** ([stale-voucher](../bugs/stale-voucher.md)). |
| The same, after both have rebooted | **An old value.** The documents then allowed that, and the rule has been [taken back](../double-failures.md#taken-back). |
| The zone with both leaders is only cut off, and the others reboot and recover, under that rule | Timestamps kept their order. The zone gave none afterwards, and took no write. |
| Of 4,000 ranges, 30 are written and two are moved while a node is down. Then all nodes reboot, and another returns late. | Every read was right, and 60 keys took a write. Over 1,000 leaders stayed quiesced. |
| The same, with an old disk on the third node | The same. |

These were only read, and showed no way to a wrong answer: the route check in a joint consensus, the excusing of keepers, the keepers' refusal of an old log,
the common witnesses, and the change of seats after 3 s.

Two leads were not tried:

- In a joint consensus, only the two replicas that stay can agree to a route check. A request to one of them therefore needs the coordinator.
- `store/hugebound.go` destroys a sliver without looking whether it is part of a merge.
