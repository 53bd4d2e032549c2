# One connection from a gateway to a member

**Summary.** Under TLS a gateway with a `Router` had four or five connections to each member, so 10,000 of them could not connect. Now its fast lane
session also carries its lookups and its polls for revocations. A gateway costs a member one socket and 31 KiB, and 10,000 fit in 0.6 GiB.

## The problem, and how we knew

A `Client` had a session and a long poll for revocations at each member. A `Router` had a second such poll, a connection for lookups, and at one member
a long poll for the list of members. A port with 20,000 descriptors takes 16,407 connections, and it priced each at 192 KiB of half the machine's memory.
So by calculation a member with 4 GiB held 2,048 such gateways. The next one finished its handshake, and then saw only EOF.

## The options

All but the last were weighed on paper.

| option | why not |
|---|---|
| Let the `Router` share the `Client`'s poll, and nothing more. | That leaves three connections, and 30,000 descriptors. |
| HTTP/2 for everything, with the session as one stream. | A gateway's Asks over TCP, and the keys for its datagrams, would go through another layer. Each connection has more goroutines and buffers than a session. |
| Put the list's version in the Check and Roster frames, and add frames for lists, keys, endorsements and routes. This was the first plan. | It needs no goroutine for a held poll. But storage nodes, tunnels and members of 0.1.1 need the HTTP form anyway, so every rule about thieves would exist twice. |
| **Carry the same HTTP requests over the session, as calls.** | Chosen. The handlers and the watcher's rules are unchanged. The held poll costs one goroutine. |

## What was hard

- **A session must carry the poll that decides whether it is believed.** So it opens in two steps (`fastlane/admission.go`), and at first carries only calls.
  That also gave the second word its own 10 s. It used to share the handshake's 1 to 4 s, and a finished handshake was thrown away if another member was slow.
- **An accused member must still be heard,** since its list may expose its accuser. Its session stays in the first step.
- **A member that is listed as down has no session.** Polling it at once would double the handshakes when it returns. Never polling it would let a thief's roster hide it.
  So while two other names answer, that poll waits 15 to 30 s for a session, and then connects by itself.
- **A cheaper price needs a tighter bound.** The port prices a session at 44 KiB. A caller that does not read could make it hold 128 KiB of unsent frames, so those are now charged to its identity.
  We first meant to charge open calls as memory too. But a fleet that shares a certificate would then lose sessions, and with them timestamps, whenever its caches were cold. Calls are refused instead.
- **A pass under a renewed secret takes its ID from the connection's number,** which each HTTP server counted by itself. Sessions and servers now share one counter.

## What a gateway costs a member

600 idle gateways with Routers, under TLS. Three members shared two cores of a very busy EPYC VM. The builds alternated, and are this change and its parent.
Where there is a range, it covers three runs before and two after.

| | before | after |
|---|---|---|
| handshakes | 4.33 | 1.00 |
| sockets (at the first address) | 4 (5) | 1 |
| goroutines (at the first address) | 6 (8) | 2 |
| heap and stacks, KiB (at the first address) | 127 (167) | 31 |
| processor time to start, ms | 5.1 to 5.6 | 1.3 to 1.4 |
| processor time at rest, µs a second | 137 to 161 | 15 to 25 |
| bytes a second at rest | 339 to 347 | 46 to 47 |

With polls held for 5 s as before, one run gave 61 µs and 151 bytes a second at rest. A session finds a dead connection by its Checks, so its polls are now held for 15 to 20 s.

One Router with 16 callers that look up one key again and again, in three alternating runs of 4 s, with everything on three cores:

| | own connections | over the sessions |
|---|---|---|
| lookups a second | 9,300 to 11,300 | 16,800 to 19,600 |
| p99, ms | 7.4 to 8.0 | 2.7 to 3.4 |

## 10,000 gateways

Four processes with 2,500 gateways each, three members and a storage node all shared three cores, under a limit of 20,000 descriptors. Each process dialled four
gateways at a time. Each gateway then took a timestamp and a route three times, rested for a minute, and did so once more. There were two runs.

| | first run | second run |
|---|---|---|
| time to connect all, s | 46 | 43 |
| gateways served in each round | 10,000 | 10,000 |
| most descriptors seen at a member | 10,991 | 10,530 |
| peak resident memory of a member, MiB | 589 | 598 |
| changes of leader that one member logged | 29 | 29 |

The changes of leader are real, and came while the gateways connected and asked, with the three cores full. These runs show what fits, and nothing about speed. The descriptors
above 10,070 went within the idle minute, and are probably the followers' connections for forwarding lookups. No run had a memory limit of 1 GiB. `TestAGibibyteHasRoomForTenThousandSessions`
checks that the port would take them all under one.

## What is open

- Lookups share one TCP connection, so one lost packet holds up all that are at that member until a hedge goes to another. That wait was not measured. One run of `TestSicknessesShowNoViolation`, edited to use such a Router, had no violation.
- A `Router` without a `Client`, a key of over 500 bytes, a member of 0.1.1, and the hints that a gateway behind relays takes from them, still use connections of their own.
- A caller that loses its place to another identity is told why only when it connects again.
