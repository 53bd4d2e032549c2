# Revocation is a set that only grows

**Summary.** A stolen certificate worked until it expired, and its open connections for longer
still. A revocation is now a record in the Raft log, which every server fetches from any member that
it can reach, and which can never be taken back. Lists of revocations therefore merge by union, with
no order, fence or version, and a server closes a revoked certificate's connections as soon as it
hears.

The options were reasoned about, not measured.

| question | chosen | instead of |
|---|---|---|
| What is revoked? | A serial number, or a role and name for good. | "All issued before now", which would rest on the issuer's clock. The name is for a certificate that the operator no longer has. |
| Can it be undone? | No. Issuing a new certificate is the way back. | An undo, which a lagging member or an old backup could imitate. |
| How does it travel? | One long poll from each server to each member. | Carrying it in storage nodes' heartbeats and in the roster of frontends. Those are two protocols, heartbeats need a leader, and the roster goes to gateways too. |
| Where is it enforced? | In the handshake, and by closing tracked connections. | A lookup in the list for each request, which would slow timestamps. |
| What about a restart? | Members and storage nodes keep a file. | The log alone, which a restarted process has not applied when its port opens. |

We first assumed that closing a connection ends its datagram session at once. On a busy machine a
test got one more timestamp, after another connection of the certificate had been closed: a session
ends only when its reader wakes. All connections are now marked before any is closed, and a frontend
reads that flag for each message.

A certificate revocation list (CRL) would need the authority's key, which should be off the cluster,
and would still have to travel.

Running members do not learn revocations from storage nodes, since a `store` certificate could then
revoke the admins. Only `restore` and `recover` do, on the word of two certificates
([restore-revocations](bugs/restore-revocations.md)).

The leader refuses to revoke its own certificate, since all members may share it. The command
refuses to revoke its caller's. Neither mistake would be final: certificates are read again at each
handshake, so a new one brings a process back without a restart, and a test shows that for a member.

At first gateways did not get the list, and every server took one member's word as final. A revoked
member could use both ([revoked-member](bugs/revoked-member.md)).
