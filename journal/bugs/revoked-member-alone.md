# revoked-member-alone: a process that hears no honest member believes a revoked one

**Status:** fixed. What no server can prevent is [in the threat model](../../docs/threat-model.md#what-a-revocation-cannot-do).
The last part of the fix is under "Names, and never addresses". The text before that describes release 0.1.1.

**How it showed.** A member's certificate was revoked, and the other members were then stopped. A new
gateway took a repeated timestamp from the thief, which listened at that member's address.

**Found by** the author of the fix of [revoked-member](revoked-member.md), on real processes.

**Cause.** A gateway or a relay keeps nothing across a start. If it reaches only the thief, it sees a valid
certificate of a member that says it is the only one. The thief has that member's key and disk, and can run
`meridian recover` on its copy. So nothing that the member says by itself tells the two apart.

**Fix.** Such a process believes no member until it has a second word (`client/revoked/second.go`). Members of two names at
its addresses will do, or members at most of its addresses. Otherwise it sends a nonce with its poll, and the member fetches an
**endorsement** from another member or a storage node. That is a signature over the nonce, the member's certificate and the
cluster. A server signs only for a certificate that has answered its own polls for its cluster, and is not revoked.

A second word lapses after 5 minutes (`client/revoked/lapse.go`). A gateway then drops every answer and tells its observer, and a `Router`
or a relay closes its connections to members. The long polls renew the word while two members answer. Otherwise the process asks for an
endorsement when the word is 75 to 150 s old, with a new nonce each time. For a renewal, members of its own cluster count at any address.

**A guarded client of PD** is made with `stockclient.RefuseRevoked` and a `Router`. Each of its gRPC answers counts only if the Router believes the
certificate that gave it, and a refused connection is closed. That takes a few locks for each batch of timestamps, whose cost was not measured.
Such a client stops whenever its Router has no second word, as under **Cost**. A second reader found no fault. On real processes, guarded clients came through a
rolling restart, a killed leader, a frozen one and an outage, with about as many errors as unguarded ones. Relays were only read.

**What failed.** Asking for two names, with no endorsement, kept every new gateway from starting after a `recover` onto one
member, and broke [P8](../../docs/promises.md). Two other designs were weighed and not built. A follower's tag in a proof is
no second word, since every member has the secret and can make it. A tunnel to a storage node would need gateways to accept that role,
and would let a node's thief have members carry bytes to any address.

**Cost.** A gateway tests one flag and compares two times for each answer, with no lock and no further reading of the clock. A poll has a new optional parameter, and its answer a new field.
On real processes, a gateway that reached one member had its first timestamp after 0.2 to 0.3 s, and after a `recover` in 0.2 s.
Of 120 gateways that started while the leader was killed or frozen, none failed, and the slowest took 2.5 s.

**Under TLS, a gateway or relay that reaches only one of several addresses does not start while nobody can endorse that member.**
One that already runs stops within 5 minutes, and after 2.5 at the soonest. It starts or resumes as soon as a second member or a storage node is up, or if it is given that address alone.
A process that has lost half or more of its addresses, even its only one, is in the same case, whichever members it has found since. That happens:

- after a `recover` onto one member, while no storage node runs;
- in a group of one with no storage node, if half or more of the addresses are dead;
- if the members share one certificate name, while no storage node runs;
- if that member runs release 0.1.0, or all that could endorse it do. This is an exception to P8 until they are upgraded.

After an outage or a pause of over 2.5 minutes, a word may have lapsed, and the first timestamp waits for another. On real processes, once each:

| fault, for 320 s | first answer with lapses | without |
|---|---|---|
| all members frozen | 2.5 to 2.9 s | 1.4 s |
| the gateways and Routers frozen | 0.1 to 1.2 s | under 0.1 s |

By reading, it can take 4 s more if packets were dropped silently. With members and relays of 0.1.0, one member dead for 340 s, and then a
rolling upgrade, no word lapsed and no request failed. In an outage, a gateway tries each relay's tunnel about 300 times an hour, twice as often as before.
A gateway that hears one member, or only relays, asks for at most 48 endorsements an hour. If 10,000 all do, that is about 90 a second, each
signed by the members and three storage nodes. That figure is computed, and was not measured.

**What 0.1.1 left.**

- A stock client that is not guarded asks nobody, and a process whose addresses are mostly the thief's cannot tell it from a group of one that has no
  storage node. No server can fix either, short of refusing every such group. `txnkv.NewClient` takes no options for the client of PD that it makes, so it
  cannot be guarded. Nor does the guard cover etcd's client, PD's HTTP client or connections to storage nodes. And it believes a relay until its Router
  hears that the relay is revoked, with no bound.
- A process that started before the revocation, and has heard no honest member since, believes the thief for up to 5 minutes. If most of its
  addresses are the thief's or honest relays in the same plight, their tunnels renew its word until their own lapse, which makes 10. No message can tell
  it sooner, so only a second signature on every answer would end that. Processes of release 0.1.0 have no bound.
- A second stolen certificate, of a member or a storage node, can endorse the first. So can an honest server that has missed the
  revocation, and an honest member of 0.1.0 counts as a second name although it gives gateways no list.

**What avoids it.** Keep the thief from that member's address, or take the address out of the gateways'
and relays' lists. Certificates with a short life bound the harm, since [connections end at the expiry](expired-connection.md).

**Tests.** In `internal/lab/checks/safety`: `TestAGatewayThatReachesOnlyARevokedMemberTakesNoTimestamp`,
`TestARelayThatReachesOnlyARevokedMemberGivesNoTimestamp`, `TestAGatewayOrRelayStartsWithOneHonestMember` and
`TestAMemberIsEndorsedUnderItsNewCertificate`. `TestAGatewayThatIsGivenOnlyARevokedMemberTakesNoTimestamp` was marked as expected to fail.
`TestNoThiefIsBelievedOnceASecondWordHasLapsed` there is heavy, since it waits out the 5 minutes on real processes.
For the guard: `TestANewGuardedStockClientTakesNoTimestampFromARevokedMember` and `TestAGuardedStockClientLeavesAMemberThatIsRevoked`.
In `client/revoked`: `TestAMemberWithNoListCountsForItsAddress`, `TestASecondWordLapsesWhenOnlyAThiefIsLeft`,
`TestASecondWordIsRenewedThroughOrdinaryFaults` and `TestALapsedWordIsRenewedSoonAfterAnOutage`.

**Second reader,** before words lapsed. On real processes, gateways and relays that reached one of three addresses started within 1 s: behind a load balancer,
at each step of a change of authority, with a shared name, after a `recover`, after a `restore`, and once two members had left release 0.1.0.
Before that they waited, as said above. Crowds of 500 and 1,500 gateways on three cores started as fast as before the fix, within a wide spread,
and took about twice as long as with 0.1.0 or more. Three faults were mended:

- A new storage node endorsed the thief: [new-node-joins-thief](new-node-joins-thief.md).
- A `Router` that started through a relay could be left without a second word: [second-word-not-sought](second-word-not-sought.md).
- Nobody endorsed a running member whose new certificate had another name. A server that is asked about an unknown certificate now polls
  every member on a new connection (`TestAMemberIsEndorsedUnderANewName`).

**Second reader,** of the lapse. Gateways and Routers, busy, idle and pinned, ran on real processes for over 6 minutes in each case below. They were given all
members, one, or relays, and some could reach only relays. None that had a way to the group lost its word with a dead relay, relays of 0.1.0, trusted relays,
a load balancer, a group of one with a storage node, all members replaced (also under a shared name), a change of authority, a `recover`, a `restore`,
or its links to all members cut. After 330 s with no member, all had answers within 2 s, and a new storage node that had waited joined.

- A Router among members of 0.1.0 stopped, which is mended: [lapse-with-old-members](lapse-with-old-members.md).
- In a group of one with no storage node, a gateway whose only given relay had died stopped after 5 minutes, though it reached the member. That is the cost above.
- A revoked member was recovered into a group of one beside the honest cluster. The gateways that were given the members, and a relay, left it within 5 minutes.
  Gateways that were given that relay still believed it after 6, when the run ended.

A step of the wall clock was not tried. By reading, only the monotonic clock counts.

## Names, and never addresses

Release 0.1.1 also took members at most of the given addresses for a second word, whatever their names, so that a group of one could start.
A gateway that was given only the thief's address, or a load balancer's, therefore believed the thief for ever.

| option | result |
|---|---|
| Ask the member how large its group is. | Weighed. The thief says one. |
| Refuse every group of one under TLS. | Weighed. Its first storage node could never join, and a recovery onto one member would be useless without nodes. |
| **Count only names, unless the operator gives `--lone-member`.** | Built. The marked test passes with its steps unchanged. |

The rule was in three places, and the first plan named only two. The third chose which cluster's lists to obey before the process had chosen
its cluster. There a thief at two of three addresses could name an invented cluster, and so have the honest member's list dropped, while that
member still counted as the second name (`TestAThiefAtMostAddressesSilencesNoMember`).

A member that answered with an error in place of a list used to count as a name, for the sake of 0.1.0. That has gone too. So has the bound of
10 minutes behind a relay: a relay's tunnel no longer counts as an address, so a gateway's word never rests on a relay's.

The bound of 5 minutes starts only when no honest server would endorse the thief. So `cert revoke` asks every member and storage node whether it has
confirmed the revocation, and names a time only then. The command asks them itself, since 1,000 handshakes at once could cost the leader its lease.

**Cost.** A gateway that is given one address of a larger group now needs an endorsement at its start, and asks for it at once. If it reaches
a second member, that renews its word from then on. A group of one with no storage node needs the option at its gateways.

**Tests.** `TestOneNameIsASecondWordOnlyIfTheOperatorSaysSo`, `TestAGroupOfOneUnderTLSNeedsTheOption`, `TestRevokeSaysWhenItIsInForceEverywhere`,
`TestRevokeWaitsOutTheLastEndorsement` and `TestMutantsOfTheGuardsAgainstOneStolenKey`.
