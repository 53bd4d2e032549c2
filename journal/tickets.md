# Sessions that a ticket opens

Each gateway kept a TLS connection to every member, at 1.6 ms and 50 KiB each. That capped a fleet at
16,400 gateways, and made its start feed itself. [The frames](new-frames.md) for sessions without
connections were settled first. This entry is about the frontend's side of them: what was built, where
it left that design, and what it costs. Such a session takes 2.5 KB, and opens in about 25 µs.

## What it gave

These are three runs of 3a63c4d0 on a 32-core EPYC VM, under TLS and with 20,000 descriptors. No answer was wrong.
**Only the number of gateways meets its target.** The figures of 0.2.0 are from earlier runs on other machines, and were
not repeated in turn with these.

T is `bench all --ranges 100000`, which has the target's gateways and rate but a fortieth of its ranges. G is `bench all
--gateways 10000 --relays 4 --rate 20000 --burst 1 --ranges 0 --server-cores 4`, on 10 cores. L has `--light 100000` beside 100
real gateways, on 12 cores. The two kinds of G and L ran at the same time, on cores and in network namespaces of their own. The
host withheld up to 0.9 cores in the first two runs.

| | 0.2.0 | run 1 | run 2 | run 3 | target |
|---|---|---|---|---|---|
| T, `fleet-start`: all served after, s | 13 | 10.7 | 9.9 | 9.4 | 3 |
| Its connections for each gateway | | 1.8 | 1.8 | 1.7 | |
| Its longest wait of a started gateway, ms | | 136 | 134 | 120 | |
| G, `fleet-start`: gateways not started after 17 s | some after 90 s | 2,183 | 1,863 | 934 | none after 10 s |
| Its connections for each gateway until then | 59 | 3.2 | 3.0 | 2.9 | 2 |
| G with `--saved-state`: all served after, s | | 3.9 | 3.7 | 3.2 | 2 |
| T, `member-restart`: nine in ten are back after, s | 9.7 | 1.6 | 1.8 | 1.2 | 1 |
| G, the same | | 2.7 | 3.2 | 1.4 | 1 |
| T, `majority-off`: the usual p99 is back after, s | 7 to 20 | over 11 | 8.6 | over 11 | 2 |
| L: all 100,000 are served after, s | cannot attach | 11.4 | 7.8 | 6.9 | |
| L: a member grows by, MiB | | 327 | 333 | 328 | |
| L: the real gateways' p99 meanwhile, ms (1.0 to 1.2 before) | | 8.6 | 6.8 | 7.6 | unchanged |

- **Without saved state, first contact is the limit,** and not the opening of sessions. The start no longer feeds itself.
- **`majority-off` says little about the members.** Twenty million requests fall due in the outage, and the generator's own lag was
  5 s while it made them. It needs a generator that drops what has waited for seconds.
- In the runs with saved state and in L, the generator's own lag was about as long as the waits, or longer.
- On a crowded machine, 30,000 real gateways attached once, and a member held 59 descriptors and 262 MiB.
- **Memory.** A member with 100 gateways held 209 MiB after 70 s, most of it garbage that it is allowed. 10,000 light gateways
  added 28 MiB, in one run. With 10,000 real ones it held 262 to 304 MiB. So the gateways cost under 100 MiB, and the member more.

## Where the design changed

**The table holds pointers, and is not flat.** The plan was a slot without pointers for each session.
But a request waits in a loop with a reference to its session, for as long as there is no leader. If the
slot were reused meanwhile, the answer would be sealed under the next session's key, with the old
serial. That session could take a timestamp from before its own request. A generation number in every
waiting request would cure it. Leaving the old object to the collector cures it with no code, and the
loops then serve both kinds of session through one type. Go's AES-GCM is also a heap object, so a flat
slot would need `unsafe`, or a key schedule for each datagram. Two ciphers are 1.8 of the 2.5 KB, and
the collector does not scan them. While 100,000 sessions opened, marking took 4% of a member's time.

**A pending session is already in the table.** The design kept it in a ring until its address was proved.
Then a loop would have had to build the session, and so allocate, or hand the first Ask to another
goroutine. Now the desk builds it, the ring only bounds how many are pending, and the loop changes
one word. An Ask can be the proof.

**There is a Goodbye.** A closed connection told the frontend at once. Without it, a fleet that restarts
counts twice for 20 s, and the members remember their largest count for minutes. It is taken from any
address, since a gateway behind a NAT that has rebound has no other. If it is lost, two reports with
one ID are listed once. A gateway that is killed stays listed for 15 s.

**Pages are plain pagination.** Repeating the members on every page needed rules for merging, and for
members that fill a page. Now the gateway reads on at once, and gets the body of a whole Roster.

**Without TLS the path is the same.** The issuer's key is then public, so every gateway has one constant
ticket and needs no first contact. Its datagrams are sealed, which protects against nobody who can read
them. It saves a second kind of opening, and the frontend's nonce still proves the address.

**Gone is sent only for IDs with the top bit set.** Without TLS, a gateway of 0.2.0 takes any datagram
with its session's ID as a sign that datagrams get through.

## What the design had missed

| problem | what was done |
|---|---|
| A socket on a wildcard answers from the host's primary address. A connection had told the frontend which address was called. | Such a socket asks for `IP_PKTINFO` with each datagram. |
| Whoever steals a frontend's key can forge tickets with any name and end. | A session lasts six hours at most, whatever its ticket says. It ends when the issuer's certificate is revoked, also after a renewal. |
| A handshake checks the authorities that are trusted now, and a ticket would not. | The key for tickets is derived from `ca.crt` too. |
| A renewal between making a ticket and signing its admission would let the old key's thief pass for the new certificate. | `Issue` returns the certificate, and the caller compares. |
| A CheckIn that is lost takes its hold with it, where TCP would have repeated it. | A RosterPage is sent only once the hold has been noted, and the gateway repeats until it has one. |
| A suspended certificate may become good again. | A revoked grant is never reused. |

## A revocation was a fleet's start

In the design a Notice only named a new version of the list, and the gateway then applied anew. We had
not multiplied that by the fleet. With 10,000 gateways, four relays and four cores for the servers, one
revocation of a name that nobody had caused 14 connections a gateway, and waits of 11 s. The applications were
spread over 8 s, so a revoked member was also believed for that long, where a long poll had taken one round trip.

An errand for the list would have been 30,000 requests at once, with paging and retries. Instead the Notice
carries the added entries, and the version to which they were added. A gateway that has that version takes them
as the member's word, and one that has lost a Notice applies as before. That run then made 0.005 to 0.011
connections a gateway, and its longest wait was 52 to 65 ms, all of it the generator's own lag. Both figures
are from a crowded machine.

**So was a member's new certificate.** Each gateway needs a new key for proofs, and so must apply. They did that
within 8 s, and the member changed its secret after 5 s, which had been ample for a long poll. The same run made
27 connections a gateway, with waits of 8 s. Sending the key in the session would need the new certificate's
signature and chain, which fill more than a datagram. So the Notice says that only the certificate is new, and
gives the fleet 32 s, and the member waits for 67 s. That made 1.03 connections a gateway, and the longest wait
was 32 ms. The run also had the links' cure for overload, so it does not show this
change by itself. A member that is restarted with a new certificate, or whose old one is revoked at once, still has
the fleet apply within 8 s.

## Sharing the table

A fixed limit for an identity would be wrong, since a whole fleet may have one certificate. So an
identity may open a session only while it has fewer than are free, as a switch shares its buffer. One
name gets half of the table, which is 122,880 sessions, and the next gets half of the rest. Evicting the
largest identity's sessions, as the port does with connections, would let a replayed Open end a live one.

The ring has no such share. A replayed Open carries its victim's name, so a share would let a
bystander lock a fleet out. In a ring, a flood only shortens the time for the proof, and the desk's
own speed keeps that above 160 ms. A flood beyond that speed drops honest Opens too, and their
gateways then connect.

## What was not deleted

The port's intake stays. It lets handshakes in slowly while a member has no leader. A running fleet no
longer needs it, but gateways of 0.2.0 do, and so does a fleet that is switched on with the members.

## How it is checked

The simulator in `internal/tso/ticketed` runs the shipped opening against an attacker who replays every
datagram, from any address. Frontends restart with the same session IDs, gateways restart and are copied
with their tickets, and certificates are renewed, revoked and suspended. Seventeen mutants remove one
rule each. Its only failure on fresh seeds was the test's own: a copy of the thief shares the thief's
limit, and was rightly not served. `spec/opening.pml` has the two nonces, the address and revocation.

**What no nonce can cure:** a VM that is copied or put back in the middle of a session has that
session's keys and serials. So has one with a TLS connection.
