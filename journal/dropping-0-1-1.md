# Dropping what served only programs of 0.1.1

**Summary.** Release 0.2.0 could run beside 0.1.1, and paid for that with a second scheme of proofs
in the client, the frontend and the member. We deleted it, and now refuse servers of 0.1.1. Level 1
is still served, so every old disk and backup opens as before. The product lost 1,229 lines and
gained 265. The tests and the lab lost 1,420 and gained 436.

## The options

| option | why it was not chosen |
|---|---|
| Refuse level 1. | Stored data is never refused. |
| Finalize by itself at the first start, and delete level 1's protocols. | The group must reach its log at level 1 before it can commit the rise, and nodes must prove their disks before they have notaries. Nodes under PD stay at level 1 for good. So little could go, and the way back would. |
| Serve level 1, with each member's own secret, and refuse old servers. | Chosen. An own secret is in no log, so nothing but old peers had tied it to level 2. |

We built only the last.

## What went

| part | lines of the product |
|---|---|
| The pass and the shared secret: `proof/shared.go`, `client/sharedpass.go`, `member/sharedsecret.go`, `revocation/sharedpass.go` | 642 |
| The vouchers that ended that secret after finalizing: `revoked/sharing.go` | 87 |
| Lookups forwarded over HTTP: `pdapi/oldforward.go` | 103 |
| Their callers, the refusal to endorse a member that missed finalizing, replies for a relay without the leader's clock, and evidence that does not say whether it was verified | the rest |

`client/sharing.go` was on our list by its name alone. It shares sessions with Routers, and stays.
[The tests that went](replaced-tests.md#dropping-release-011) are listed with their successors.

## How the two releases meet

- **Members.** A member that reads only level 1 is not heard. If most voters are such, the new member
  stops, so a rolling upgrade ends at its first step and harms nothing. Otherwise the new leader
  tells the old member to stop. Both use the existing means for a mismatch and a refusal.
- **Relays** that do not ask for the leader's clock are refused in the Hello.
- **Storage nodes** that read only level 1 are refused by the coordinator, at any level. They log
  that, and go on trying.
- **Gateways cannot be refused.** We had planned to know one by its Hello, which asks for a pass and
  nothing else. But the published test vector had that very Hello, so a client that follows the
  documents may send it. Members give such a gateway right answers. It is sent a useless pass, so
  that no thief can use the secret that nobody renews: 26 lines that we had hoped to delete.

The first leader deletes the old secret from the log. If it stayed, a rollback would return to a
secret that a holder who was revoked meanwhile may have read.

## What stayed

| part | lines | why |
|---|---|---|
| The storage node's `level1_` files, `attest`, `stampcheck` and `hugebound.go` | 1,631 | They guard disks until an upgrade is finalized, and nodes under PD. PD refuses no old node, so the gates on newer messages stay too. |
| `placement/level1_restored.go` | 51 | A backup of level 1 can be restored beside finalized nodes. |
| Timestamps under Raft's term | | Level 1 is served until it is finalized. |
| Four allowances for 0.1.1 in `doubt.go` and `timekeeping.go` | about 10 | They are single conditions in the rules against a member that was put back. We did not show that today's members never reach them. |
| The bare page of `routesyncer`, and `uses_own_secret` | | They look old, but 0.2.0 asks for the first, and leaves the shared secret only on the second. |
| Rosters without zones, and sessions without calls | | The documents let a client ask for neither. |

## Wrong guesses

- Renewing the secret looked like all that followed a revocation. But that function also put the
  revocation in force at the leader before the command returned. Without it a revoked admin was
  obeyed for a moment more, which `TestTheLeaderRefusesARevokedCallerThatAMemberForwards` caught.
  That step now follows every revocation.
- A member that might have a disk from before finalizing refused gateways' polls. That also kept a
  member with no state from giving a key of generation 0, in place of the good one. That half stays.

## What it costs

A running cluster at level 1 has no rolling upgrade to this release. Nothing stops one from an
unfinalized 0.2.0, but members of the two releases then tag under different schemes, so with TLS a
gateway may get no timestamps through a relay until the last member is upgraded.
