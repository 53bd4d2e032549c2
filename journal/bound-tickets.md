# Bound tickets

With a gateway's key and state directory, [a thief could pose as every member](bugs/stolen-state-poses-as-members.md). Now a saved
ticket opens a session only with whoever has an X25519 key that its frontend has signed. A start from the directory still needs no
handshake. An Open of such a ticket costs the frontend 69 µs, and not 8.

## The options

| option | what it leaves or costs |
|---|---|
| Members sign each admission whole | This was the first plan, and a wrong guess. The thief forges no admission. It uses the secret of a true one, which is in the file. |
| Save no tickets | It is the least code. But every start is then a first contact: 7.5 s and not 2 s for the fleet below, and 22 s and not 3.5 s for [10,000 gateways](first-contact.md). |
| Sign each Opened | A signature and its check for each session. And it is not enough: the thief lets the true Opened pass, and knows the session's keys. |
| **Mix a Diffie-Hellman exchange into the session's keys** | One X25519 operation for each Open at the frontend. The gateway makes one for each ticket. |

The frontend's key is derived like its key for tickets, so it outlasts a restart, and is signed once for each certificate. The
gateway's is drawn at each start. The signature is saved and checked again, so a planted file cannot swap the key either.

A gateway without a state directory does not bind. Its tickets are only in its memory, where the key to bind them would be too.

## No way down to the old form

Nothing is negotiated. A ticket whose admission has the signed key is bound from its first use, and may be saved. One without is
never saved, and a file of 0.3.0 gives no ticket. A forged Gone only makes the gateway apply again, over TLS.

One path nearly got this wrong. A gateway keeps its ticket when it applies for a new list of revocations. After that member's upgrade,
the new admission's key would have let the old ticket be saved, while its sessions were unbound. It now takes the new ticket then.

Frontends take both forms, so gateways of 0.3.0 work as before, and stay open to this theft until they are upgraded. An agent of each
release, both with state directories, served through a rolling upgrade of three members and its rollback, on real processes. Each
also started from the other's directory. With old members and an old file, the thief got nothing out of a new agent.

## The cost

The fleet is `meridian-lab bench all --gateways 2500 --relays 2 --rate 5000 --burst 1 --ranges 0 --server-cores 2 --saved-state
--duration 2s --events fleet-start`. It ran alternately on 4 cores of a busy machine, and the generator was the limit.

| | 917675b2 | bound |
|---|---|---|
| All gateways served after, in s | 2.08, 1.58, 2.07 | 2.09, 2.66, 2.48 |
| Connections for each gateway | 0.010, 0.011, 0.005 | 0.010, 0.026, 0.026 |
| An Open's cryptography at the frontend, in µs | 7.5 to 8.9, as an unbound one's today | 64 to 73 |

The second bound run had an election. One goroutine answers a frontend's Opens, so by arithmetic 10,000 gateways with state
directories add 0.6 s to their start, and to that frontend's return. That size was not run. A flood of bound Opens, even replayed or
of a revoked gateway, now fills that goroutine at about 14,000 a second, and links then connect over TCP.

While a frontend runs 0.3.0, a new gateway saves no ticket for it. The path of a timestamp is unchanged.

## What remains

The file still has the gateway's keys for proofs, and the X25519 key that they were made for. A thief who also has a relay's key can
forge proofs with them, and admissions as a contact. That takes two stolen certificates. To close it, a gateway would fetch new keys at
each start, which needs a handshake in just the large fleets that use relays.
