# Trial calls: a leader that is heard, but cannot be called

A leader whose link dropped large packets kept the lead, while commits fell to zero. Members now make a padded call to each other
every 2 s, and a leader that most of them cannot call hands over. The lead moves after three failed calls, and payments go on.

## The problem

With the MTU of the leader's link set to 1,400 at one end, no TLS handshake with it finished. Its heartbeats and poll replies are small
datagrams, so the members saw nothing wrong. At 9b665b4 no other member had taken over after 60 s, and a new gateway committed nothing.
Anything that stops calls and spares datagrams does the same: a full connection-tracking table, a stuck accept loop, or a stuck map lock.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Pad the heartbeats. | It finds a wrong MTU and nothing else. On a network with a small but correct MTU, it would break datagrams for good. |
| Let the leader call itself and its followers, and judge alone. | It needs no message. But it misses a firewall that stops only new inbound connections, and cannot tell its own fault from everybody's. |
| Carry the verdict in the frontends' link reports. | Those travel on sessions, which need the handshake that fails. |
| Let followers suspect such a leader. | Each heartbeat ends a suspicion, and an election costs more than a handover. |
| **Carry one bit in the header of members' messages.** | It arrives whenever the heartbeats do, which is exactly when it is needed. |

## What the rule had to allow for

- **A handover may never finish.** Raft waits until the successor has the whole log, and a large entry does not cross the link. So after 1 s the leader
  falls silent, if callable members are a majority without it. In the simulator, without that, no other member had taken over after 2 s.
- **One bad link is not a bad member.** With half of the complaints enough, the simulator showed a needless election.
- **The whole network may be at fault.** Then every member is uncallable, and none is a successor.
- **Uncallable is not `Sick`,** though the first plan said so. Other code takes that rank to mean that a disk cannot write, and would refuse changes of members.
- **TLS begins with small records.** Go lets them grow by about 1,200 bytes each, so by calculation it takes over 40 kB to fill a jumbo frame. That is
  now switched off in the servers, and 14 KiB are enough.

## Cost, and what is open

Each member of three makes and takes one handshake a second, and sends 28 KiB. If leading itself made a member uncallable, the lead would move about every 8 s.
A leader of release 0.1.1 ignores the complaints. A link that drops large packets only towards gateways or storage nodes is not found.

That last case was then staged three times, on real processes without TLS, with three members and three storage nodes. Packets of over 300 bytes were dropped both ways, or those of over 140 bytes from the leader, for 50 to 60 s.
The lead stayed, and nothing stopped. All 12 new gateways committed within about 1 s, a node restarted, another joined, and `status` said HEALTHY. Stock clients, TLS, and a gateway that was already connected were not tried.
