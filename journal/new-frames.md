# The fast lane's new frames

A gateway's TLS connection to every member costs more than its timestamps do, and the pacing rule
doubles its wait. So four features join version 2 of the fast lane, and their frames are settled here
together, before any is built: lingering, check-ins, errands as datagrams, and tickets. QUIC was timed
first, and a resumed connection costs a server over 30 times as much to open as a ticket does.

This entry is a design. [The manual](../docs/fast-lane.md) has the features that are built, and
[tickets](tickets.md) says where they differ.

## QUIC, or tickets of our own

One program ran both servers, each in a process of its own, with 4,000 sessions from 32 callers on
loopback. QUIC was quic-go 0.66.0, with mutual TLS, P-256, resumption and datagrams, and without
path MTU discovery. The other server opened a ticket with AES-GCM, derived keys with HKDF, and kept a
slot. It made one system call for each datagram, and checked no replay, expiry or revocation. The
figures are the server's processor time, in three alternating runs on eight crowded cores. The
commit "journal: time resumed QUIC against tickets" has the program.

| | resumed QUIC | tickets |
|---|---|---|
| Opening a session, µs | 1,152 to 1,221 | 25 to 38 |
| One request and its answer, µs | 106 to 123 | 9 to 12 |
| Memory for a session, bytes | 39,000 | 1,600 |
| Goroutines for a session, with our one reader | 3 | 0 |

QUIC is not near, so tickets it is. A quiet session is QUIC's worst case, since each request wakes its
goroutines and is acknowledged by itself. But that is the load which 10,000 gateways bring. The
callers did not use 0-RTT, which saves a round trip and no work.

## Bits and kinds

The header, the sealing and every frame of version 2 stay. A caller asks for a feature in its Hello,
and has it if the Welcome has the bit too. A session that a ticket opened has them all.

| bit | feature | kinds |
|---|---|---|
| 16 | Lingering | None. It changes one field of the Answer. |
| 17 | Check-ins | 32 CheckIn |
| 18 | Errands: Lookups as datagrams | 24 as a datagram, 34 Routes |
| 19 | Tickets | 35 Open, 36 Opened, 37 Gone, 38 Notice |
| 20 | Errands: CheckIns as datagrams. It needs bit 17. | 32 as a datagram, 33 RosterPage |

Sizes in brackets are in bytes.

### Lingering

The Answer's interval (4) becomes a **linger** (2) and a **pause** (2), both in units of 4 µs. A batch
leaves the linger after its first request, and no sooner than the pause after the batch before. The
frontend holds the linger steady between bursts. The pause is today's interval, and is left for
surprises. A session without the bit gets one interval that stands for both.

We chose two numbers because the prototype needed both, and one field because the Answer is the
commonest datagram. Neither number can affect P1: a request joins only a batch that has not left.

### Check-ins

A Check's serial holds the gateway's hold, so it cannot be a datagram's nonce. A **CheckIn** takes its
place, with a counter as its serial. Its body is the hold (8), the place in the roster from which the
gateway wants to go on (2), and then optionally the gateway's **self-report**.

A self-report is a list of fields, each a tag (1), a length (1) and a value, in at most 512 bytes. An
unknown tag is passed over. It has the gateway's name, zone and version, its rate and waits since
its last report, and the storage nodes that fail it. A gateway sends it to one frontend only, so the
cluster counts it once. It is advice for operators, and nothing is decided by it. The certificate's
name and end come from the session, and not from the report.

Over a connection, a Roster answers a CheckIn as it does a Check.

### Errands as datagrams

An **errand** is any small request but an Ask or a Poll. Three rules keep fragments, acknowledgements
and a second congestion controller out of the protocol:

1. **One datagram is answered by at most one.** An answer that would not fit ends early, and the
   caller asks for the rest. What cannot fit even alone, such as a route with very long keys, goes
   over TCP.
2. **A retry is a new request,** with a new serial. Errands count their serials apart from Asks, and
   have their own replay window. A frontend answers a serial once, so no nonce is used twice.
3. **Only a proved address is answered,** since these answers are larger than their requests. In a
   session over TCP that is the connection's IP address. Any other caller keeps to the connection.

A **RosterPage** answers a CheckIn. It has the version of the sender's list of revocations (8), the
number of its gateways (4), the place to go on from (2), and entries as in a Roster. The sender and the
members come first, and then as many relays as fit. A member's page is sealed by that member, so it
counts as that member's word, and replaces the long poll. The gateway fetches the list only when the
version changes.

**Routes** answers a Lookup. It has how long lookups are queued, in ms (2), and then what the Result
has today. A loop only hands a Lookup over. They are served together in ticks, with one quorum check
for each tick. [Lookups in ticks](lookups-in-ticks.md) says what was built.

### Tickets

A **ticket** is a random secret (32), and a blob that only one frontend can open. The blob holds that
secret, the ticket's end, and the role, name and serial number of the gateway's certificate. Its key
is derived from the frontend's private key and the cluster's ID, so it outlasts a restart and ends
with the certificate. A ticket ends after six hours, or sooner with either certificate. Today's
"ticket" in a relayed Lookup takes another name.

- **Open** has a nonce from the gateway (16), the blob, and a tag under a key derived from the secret
  and that nonce. Its serial has the features that the gateway wants.
- **Opened** has the session's ID in its header, and a nonce from the frontend (16). Sealed under the
  new keys follow the cluster's ID, the features and the version of the revocations. It is smaller
  than the Open.
- The session's keys are HKDF-SHA256 of the secret, with both nonces as the salt and the session's ID
  in the info. They are one key for each direction, and one for the tags of relayed lookups.
- **Gone** is a bare header that repeats a session's ID and serial. It answers a datagram whose
  session is unknown, or is known at another address, and an Open whose ticket is of no use. It cannot
  be sealed, so it is only a hint: the gateway opens a new session beside the old one, within its
  budget for retries.
- **Notice** is the one datagram that a frontend sends unasked, with a serial of its own. It says that
  the revocations have changed, or that the frontend is stopping. If it is lost, the next CheckIn
  tells the same.

**A session belongs to the address that opened it, and never moves.** The first draft had QUIC's
path validation, with a cookie and one more frame. But a new session costs the same one round trip, and it
gives a copied VM keys of its own. So a NAT that rebinds, a forgotten flow and a restarted frontend
all have the same cure.

An Open makes only an entry in a ring of fixed size, and a repeated Open makes none. The entry becomes
a slot of the table when a sealed datagram comes from the same address. Only a holder of the secret
who has received the Opened can make one, so that proves the address too.

We considered deriving the frontend's nonce from the Open, which needs no ring. That is unsafe: once
the slot was freed, a replayed Open and Ask would be answered under the same key and nonce with other
timestamps.

A dead frontend's machine answers with ICMP, which the gateway reads through `IP_RECVERR` as the same
hint as Gone. A dead machine is left by hedges, as it is today.

### First contact

[First contact](first-contact.md) says what was built, and where it differs from this.

A gateway without tickets makes one TLS connection, to any member or relay, and reads the roster. It
then sends one **application**, as a call. That is a signed statement of its public key for proofs, a
nonce, and the addresses of the frontends that it wants. The contact passes it to each of them.

Each checks the signature and the chain, and answers with a signed **admission**. That covers the
application's hash, the cluster, and the version of its revocations. It holds the ticket, and from a member
also the key for proofs, sealed to the gateway's public key with the standard library's HPKE. So the contact can
withhold an admission, but cannot read, change or replay one, or apply in another's name.

An admission is a member's word, bound to a nonce. So a gateway that reaches only relays renews its
second word by applying again, and the tunnels go. Tickets are renewed by a new application, at a random time in
the second half of their life, and never from an old ticket.

| step, in the same runs | µs |
|---|---|
| Verifying a P-256 signature; twice, unless the chain is known | 87 to 95 |
| Signing | 38 to 46 |
| Sealing to an X25519 key | 126 to 140 |
| The same with P-256 | 90 to 101 |
| The same with ML-KEM and X25519 | 176 to 204 |

By that sum an admission costs about 0.3 ms, against 1.6 ms for today's connection. For 10,000
gateways that is 3 s of one core at each member. If the relays' share of this proves too dear, members
could issue the relays' tickets under keys that the relays deposit, as Kerberos does. That needs no
public-key step, but it is a second mechanism, and a ticket would then end with any of three certificates.

## What no frame decides

Whether the loops share a process with placement does not show on the wire. Either way a loop only
copies an errand into a bounded queue, and allocates nothing for it.
