# Each member has its own secret for proofs

**Summary.** One secret in the members' log could forge every member's tag, and a stolen admin's or member's certificate could read it
([stolen-secret](bugs/stolen-secret.md)). Now each member derives a secret from its certificate's private key, and seals a key from it for each
gateway. An admin's thief gains nothing, a member's thief loses its key with its certificate, and tagging costs what it did.

## The problem, and how we knew

Release 0.1.1 drew a new secret at each revocation. Its entry lists eight ways in which the old one stayed good, and a marked test showed one.
All had one cause: the secret outlived the certificate that had read it. The rule is in [package proof](../client/proof/doc.go).

## Where the secret lives

All but the last were weighed on paper.

| option | why not |
|---|---|
| In memory. | After each restart, every gateway needs a new key before it takes that member's tags. One behind a relay needs tunnels for that, just after a failure. |
| In a file in the data directory. This was the first plan. | Whoever broke into the machine has the file. The operator then gives the member a new certificate and revokes the old, and the member hands out the stolen secret's keys under the new one. The file also needs its own care for full disks and old disks. |
| **Derived from the certificate's private key.** | Chosen. There is no state, and the secret is known to just those who could pose as that member. |

The price is that a routine renewal changes the secret. So a member gives out both keys for 5 s before it switches. A long poll can outlast a
renewal, so each key names the certificate behind it, and goes if either that or the connection's is revoked.

## How all members agree on a gateway's ID

A claim has 20 bytes for the ID and the nonce, and relays of 0.1.1 carry no more. A member used to draw the ID, so a thief had to ask for each guess.
Now the gateway must name it, and a thief can search offline for another gateway's.

| option | why not |
|---|---|
| 8 bytes of a hash of the gateway's certificate and a nonce. This was the first plan. | Among 10,000 gateways a search takes 2^51 hashes. The ID changes when the gateway's certificate is renewed. And each member sees the nonce. |
| A hash of the certificate alone, which nobody can search. | A fleet often shares one certificate, so one gateway's thief could forge for all. |
| A claim of 32 bytes. | A poll would carry 37 claims for 49, and old relays none. |
| **10 bytes of a slow hash of a one-time public key, to which the keys are encrypted.** | Chosen. A search takes 2^67 tries of 512 hashes each. Nothing that a member sees helps it to another member's key. |

That leaves 80 bits of nonce, as under a renewed secret of 0.1.1. A relay that fetched and stored 2^40 answers in advance, which is a day at
the most that one session may poll, would meet one of them about once in 65,000 days at a gateway that sends 200 batches a second. Both figures are computed.

## Whose key checks a tag

A statement names its author by voter ID, and our first sketch looked keys up by that. But a member gets a new voter ID whenever it rejoins, and a
renewal changes the key under the same ID. So a tag gives 16 of its 64 bits to a mark of the secret. A tag with an unknown mark is no lie: the gateway drops the answer,
and looks for the key. A wrong MAC still ends the session, so 48 bits are enough.

## The switch

We wanted members to serve both schemes at once, so that gateways could move before the upgrade is finalized. But every bit of a claim of 0.1.1 is
random, so a member cannot tell the two kinds apart, and a marker would take bits that the ID cannot spare. So members give out both kinds of key while the level is 1,
and the level decides their tags. A gateway switches for good when it hears of level 2, which a member tells it within 200 ms. Meanwhile it knows the new tags by their
marks, and drops those answers without blaming the relay.

A running gateway of 0.1.1 would go on trusting a secret that nobody renews. So at level 2 its poll is answered with a pass that outranks all others and proves nothing.
A member that returns with a disk from before finalizing could lead a new gateway back, so at level 1 it answers none until it is verified.

## The cost

Single runs of the benchmarks in `client/proof`, on a busy EPYC VM:

| | 0.1.1 | now |
|---|---|---|
| tagging 49 claims, ns | 3,383 | 3,024 |
| checking an answer, ns | 127 | 146 |
| sealing a key, once for each connection, µs | | 131 |

A gateway that reaches only relays needs each member's key, and a tunnel leads to a random member. For three members that is 5.5 tunnels on average, by calculation, where it
was 3. After a member's renewal, such a gateway drops the answers that need the new key until it has fetched that. A pinned gateway gets the keys of members that it was not given only through tunnels.

One run on real processes began with the programs of 0.1.1, a relay of that release, and two gateways of each release. It upgraded a member, rolled it back, upgraded all,
revoked an admin, finalized, and renewed the leader's certificate. The new gateway that was pinned to the relay waited for at most 13 ms, and refused nothing. After finalizing, the old gateway that knew the members went on through
them, and the old one that was pinned to the relay stopped. Both called the relay a liar.

## What is open

- A tunnel cannot be asked for a certain member. That would halve the handshakes above.
- A member's thief can still forge a whole proof with its one key, as it can give a wrong answer directly, until it is revoked.
- In a group that has not been finalized, a member's thief can say that it has. Gateways that believe it then use no relay until they restart.
