# Dialling by name

Every reconnection waited for DNS, so a short network fault during an outage of DNS lasted as long as that outage. All dials now go
through package `client/dial`, which remembers addresses and looks names up apart from any dial. The stall is the same as with IP addresses.

## Measurements

These are single runs of real processes against a mock name server, on a busy host. The figures before are of 1f55ea1.

| scene | before | after |
|---|---|---|
| Longest stall of timestamps, for a cut of 2 s while DNS is down for 22 s | 26 s | 2.3 s |
| Queries a second from two idle members and a relay, for one missing name | 2,500 to 3,100 | 17 |

Before, a group whose names listed a dead address first had not formed after 40 s. It now forms.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Longer time limits and backoff at each caller. | It ends the flood, but nothing connects while DNS is down, and a restarted peer is found later. |
| A cache that honours the records' lifetimes. | Go's resolver does not show them, and such a cache is empty in just the outage that matters. |
| Always dial the remembered address, and refresh behind it. | After a pod has moved, the first dial goes to whoever has its old address. Without TLS a gRPC connection could stay there for good. |
| **Wait 100 ms for the lookup, then dial the remembered address, and close that connection if DNS later disagrees.** | A healthy name server is obeyed, and a broken one costs at most 100 ms. |

"No such host" does not erase the remembered addresses. A deleted record is as ordinary a fault as a dead server, and no answer is trusted for its address.

The pause between lookups grows with the length of the trouble, from 0.5 s to 5 s. By calculation, a fixed pause of 1 s would leave 10,000 gateways
with a search list of three domains sending 80,000 queries a second. A limit of 30 s would keep them from a storage node that has returned.

## What is open

- A process that starts while DNS is down remembers nothing, and waits.
- So does the first dial of a name, such as that of a new leader to a storage node. To look up every node in advance would cost a million lookups among 1,000 nodes.
  A gateway does [look up the replicas of the routes that it uses](bugs/next-leader-without-dns.md).
- PD's own client dials by itself.
- Only TCP's handshake is raced. A first address at which some other server accepts connections is not got past.
