# thief-names-cluster: a revoked member led a new gateway into another cluster

**Status:** fixed.

**How it showed.** Two clusters shared an authority. A gateway started while only the thief of a revoked member's certificate
answered. The thief named the other cluster, and listed its members. The gateway then dropped its own cluster's revocations for
good, and took a repeated timestamp from the thief after the honest members were back.

**Found by** a second reader of [foreign-revocations](foreign-revocations.md), as a lead. It was reproduced on real processes.

**Cause.** One address could choose the cluster if the others were silent, and any two members of that cluster made the choice
final, also if only the thief had named them.

**Fix.** A gateway, a `Router` or a relay lets no member choose its cluster before it has a second word, as
[revoked-member-alone](revoked-member-alone.md) describes. Only members at its own addresses count for that. The other cluster
endorses no certificate that has not answered at one of its own members' addresses, even if it has a member of that name.

**Cost.** That of revoked-member-alone, whose limits apply too. For a new storage node, see [new-node-joins-thief](new-node-joins-thief.md).

**Tests.** `TestARevokedMemberLeadsNoGatewayToAnotherCluster` in `internal/lab/checks/safety`. Its thief also tries four false
endorsements. It fails without the wait, and without the check of the signer, of the statement, or of whom a server signs for.

**Second reader.** The same cause led a new storage node into the thief's cluster, and a gateway after it. That is mended.
Reading found no other way for one stolen certificate to get a second word, beyond the limits that are listed.
