# First contact

A gateway under TLS made a handshake with every frontend that it used, and held a long poll at every
member. With 4 relays, 10,000 gateways that started at once made 590,000 connections in 90 s, and did
not finish. Now a gateway makes one handshake, with any seed, and gets an admission from each frontend
through it. It holds no poll. With `WithStateDir` it makes no handshake at all.

That fleet now starts, but **misses its target of 10 s**: the last gateway began after 18 s on a
crowded machine. [Tickets](tickets.md) has the figures from a quiet one, as far as there are any.

G is `meridian-lab bench all --gateways 10000 --relays 4 --rate 20000 --burst 1 --ranges 0
--server-cores 4 --events fleet-start`. Its figures here are single runs on 10 cores of a machine whose
load was 200 to 500, and other changes landed between them. Trust only the large differences.

## Where it differs from [the design](new-frames.md#first-contact)

| the design | what was built | why |
|---|---|---|
| The standard library's HPKE | X25519, HKDF and AES-GCM | HPKE came with Go 1.26, and the client must build with 1.25. It also lacks the authenticated mode. |
| Each admission is signed, and sealed with a new key pair | A frontend signs one X25519 key for each process and certificate | An admission takes 141 to 151 µs. The design's steps add up to 250 to 280. |
| The application is a call in a session | It has its own small protocol on the port | A call has 1 KB and one answer. Here answers stream, so a dead frontend delays no other, and frontends use the same code between themselves. |
| The tunnels and the search for keys go | They stay, as the fallback | Servers of 0.2.0 have nothing else, and Routers still fetch routes through tunnels. So the client has grown. |
| Tickets only for the frontends that are wanted | All relays' too, if there are at most 4 | A gateway uses 3, and a ticket costs a fifth of the handshake that trying the fourth would take. |

**Trust has no new rules.** An admission carries the same answer as a poll did, and a member's sealed
datagram repeats it by naming its version. So the second word, its lapse and the tally are unchanged.
An admission that a relay brings counts as a poll through its tunnel did. One that a member brings
counts for no seed, since a thief could fetch it from another cluster; the Opened from that seed does.

The version is a hash of what the answer says. The poll's version names the process, so with that each
restart of a member would have sent the whole fleet to apply again.

## The key exchange

One core ran both ends of a handshake over a pipe, three times each.

| | µs | bytes |
|---|---|---|
| Go's default, X25519MLKEM768, reading and checking the files each time | 1,410 to 1,429 | 4,054 |
| The same, with one `stat` for each file | 1,127 to 1,321 | 4,054 |
| X25519 | 861 to 876 | 1,733 |
| P-256 | 753 to 810 | 1,799 |

First contact uses P-256. All that is secret on that connection is sealed with X25519 anyway, so the
post-quantum exchange would protect nothing. Every other connection keeps Go's default, since those
carry users' data, and are now rare. A file whose time is under 2 s old is always read, because a
second write within one step of that time would leave no trace.

## The start of a fleet

| step | G: the last gateway began after | connections a gateway |
|---|---|---|
| One contact, a second dial after 250 ms, admissions at the work gate | 32 s | about 6 |
| A process remembers the chains and cards that it has verified | 27 s | about 8 |
| A port says that a handshake is queued, and the next dial waits 2 to 4 s | unfinished after 35 s | 33 |
| Handshakes wait at the work gate too | unfinished after 35 s | 27 |
| A gateway that has queued spreads its further handshakes | 23 s | 4.6 |
| Links stretch their waits in an overload (another change) | 18 s | 2.6 |

The first two counts are from a log of dials, and the others are the benchmark's. The links changed
between the second row and the third, so that row does not show the queue's signal by itself.

- **The collapse was not in first contact.** Saturated servers answered Opens late, links took that for
  blocked UDP, and each fell back to a handshake of its own: 100,000 of them in one run.
- **Gating admissions and not handshakes inverted the priorities.** Handshakes made the scheduler late,
  which shrank the gate's budget, so that admissions timed out and gateways dialled again.
- **The queue's signal** is a TLS warning before the handshake, only for callers that ask for it.
  Without it a gateway cannot tell a frozen seed, which it should leave in 0.5 s, from a busy one. A
  seed that lies about a queue costs up to 4 s.
- **The memory of verified chains mostly helps the benchmark,** whose processes have 1,600 gateways
  each. It was a fifth of their processor time. A real gateway saves that only at renewals. The
  servers' own memory of chains helps only fleets that share certificates, as the benchmark's does;
  with one for each gateway, an admission takes about 0.1 ms more.
- **`Timer.Reset` took 18% of the generator's time,** since the runtime then scans all of a processor's
  timers. A link now stops its timer and makes another.

| at the end, one run each | all served after | connections a gateway |
|---|---|---|
| G | 21.8 s | 2.6 |
| G with saved tickets | 3.5 s | 0.05 |
| G without relays, with 6 cores for the members and 6 for the gateways | 7.1 s | 1.8 |

The generator was the limit in the last two. In the first, gateways that had been served still waited up
to 2 s, which is a turn at a member; we guess that they had no session with a relay yet.

What is left in G is the members' work gate. With seven servers on 4 cores its budget stays near the floor
of a quarter of a core, which admits about 600 gateways a second. A handshake that has queued for 7 s is
refused, which accounts for about one connection a gateway, and the hedge for another. Neither gets as
far as any cryptography at the server.

## What lost

**Charging the gate half as much.** The last gateway began after 17.7 s, and not 18.2. The generator
was then the limit, and the p50 of the gateways that were being served rose from 49 ms to 416.

**Putting the relays' tickets off** until the fleet has started: "contact: put the relays' tickets off
while a fleet starts" (38b5056d), removed by "contact: do not put the relays' tickets off" (593cdffc).
The last gateway began after 14 to 15 s. But each needed a second handshake, and meanwhile
[the shield](shield.md) kept it from the members, so requests waited 2 s. With the shield down for that
time, the p99 was 11 s, for a reason that we did not find.

## Saved state

The file has the tickets, the members' answers, and the X25519 key for which the keys for proofs were
made. It is sealed under a key from the certificate's private key, so one check covers damage, planting
and a copy. A saved answer counts only once its member names the same version in a fresh Opened.

Whoever has the file and that private key can forge admissions to the gateway for as long as it keeps
its X25519 key. So a gateway stops saving once its certificate is renewed, and its next start draws a
new key. A gateway whose certificate is renewed daily therefore gains little from a disk.

## Wrong guesses

- That a second word could wait only 250 ms before it asked for an endorsement. In a start with saved
  tickets the second member is often later than that, and 4,600 gateways dialled for nothing.
- That waiting is free. Each waiting gateway polled for its cluster ten times a second, and each of its
  links kept a timer running, which together took over a tenth of the generator.
- That a gateway given one relay would start at once. It waited 2 s for polls of members that it was
  never going to make, until a scene measured that.
