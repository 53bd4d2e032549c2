# Trying the threat model

This lists each thing that [the threat model](../../docs/threat-model.md) says a thief cannot do, and how someone who did not write
the code has tried it. The list was made at commit 78e2a09, by a reader who wrote none of the servers. **Three statements were false.**
Two of them have been fixed, and one [cannot be](../bugs/thief-decides-transaction.md). A second tester took the rows that were left,
and found **four more**, which have been fixed. A third took the parts that were left, and the statements that had been added, and found
**four more**. Three are fixed, and [one is in part](../bugs/pausing-relay.md). A fourth took what was still left, and found no hole, but
two figures that were stated too simply. Each row says what has still not been tried.

- A *scenario* is one of [the check from outside](promise-check.md). Those named here were run again, with the seed 90817, and passed.
- A *review's test* was written by an outside reader to show a hole, and passes since its fix.
- *By hand* is an attack that was written for this list, on real processes under TLS. Most were run once, and are not in the repository.
- An *author's test* is no attempt by an outsider. A row that has nothing else says "not tried".

Tests are in `internal/lab/checks/safety`, and were run again for this list, unless the row says otherwise.

## Any certificate

| statement | how it was tried | result |
|---|---|---|
| No caller can push timestamps far ahead. | Scenarios `stolen-gateway` and `stolen-relay` ask and poll for the largest batches. | held |
| A `gateway`, `relay` or `store` certificate does not stop the cluster. | The three `stolen-` scenarios, each through a failover. Review's tests `TestOneStoreCertificateCannotCutEveryOtherNodeOffFromTheCoordinator`, `…KeepEveryOtherNodeFromStarting` and `…KeepARebootedMemberFromRejoining`. | held |
| A role reaches only its own calls. | Scenario `rights`. By hand, each of the three roles sent 136 gRPC methods to a leader, a follower, a relay and a node. Each also sent about 80 HTTP paths with four verbs to the members and the node. All had a header that claimed an admin. | held: no state could be changed over HTTP, and no log, backup or profile read |
| The limits on one identity's memory hold. | Review's tests of [hidden streams](../bugs/hidden-streams.md), [nested requests](../bugs/nested-request.md), [patterns](../bugs/label-patterns.md) and unread answers. These were not run again. | held since their fixes |
| The limits on connections hold, and a member can always connect. | By hand, 900 connections kept redialling each member, whose limit was 600 files, while the leader was killed three times. | held: a member was back in 0.13 s, and old and new gateways were served |
| The limits on gzip hold. | By hand, 4,000 unread calls to a node, of each of five kinds: 7 MiB unpacked, 32,000 bytes, a false size, packed twice, and 200,000 keys. | held: the node peaked at 784 MB, and one honest call took over 1 s |
| A compressed batch unpacks to at most 4 GiB, and 2 at once. | By hand, batches of 3 GiB and of 5 GiB, then 8 of 1 GiB at once, and 60 of 12 GiB. | held: 5 GiB was refused, the 8 ended in pairs, and the 60 lost their connection; the node peaked at 205 MB, and an honest read took at most 0.3 s |
| At most 16 MiB of a larger batch are kept. | By hand, 400 MiB in one request and in 400, and 200,000 requests. | held: the node peaked at 325 MB |
| The limit on fast lane messages holds. | By hand, one session sent a million a second, and ignored its pacing. Then a relay sent polls, which are not paced, in datagrams, over its connection, and both ways. | held: an honest gateway waited at most 8 ms; at most 232,000 polls a second were answered over the connection, and 173,000 in datagrams, on three cores, so the limit was not reached; by reading, each way has its own allowance, which the model now says |
| The limits on reads hold. | By hand, 4,000 unread scans of 20 MiB or more, or reads of one large value 3,000 times, both raw and transactional. | held: the node peaked at 1,023 MB; some honest reads took over 1 s, which the model admits |
| The limits on route scans and lists of nodes hold. | By hand, 8,000 unread calls of each method, for 5,000 ranges or 600 nodes, and 32,000 of `ScanRegions` and of `QueryRegion`. | held for scans and lists, at up to 894 MB; **false** for queries, and [fixed](../bugs/query-flood.md) |
| Another cluster's list of revoked certificates is dropped. | The second reader of [foreign-revocations](../bugs/foreign-revocations.md), on real processes. No thief was run. | held, but for [one way](../bugs/thief-names-cluster.md) that reading found, and that is fixed |
| A revoked certificate loses its connections and stays refused. | Scenario `moved-member`, in the earlier runs. Review's tests `TestAGatewayTakesNoTimestampFromARevokedMember` and `TestARestartedRelayDoesNotFallToARevokedMember`. | held, but for the cases in the next row |
| A gateway or relay that starts, and reaches only a revoked member among several addresses, does not believe it. | The second reader of [revoked-member-alone](../bugs/revoked-member-alone.md), on real processes. | **false** where a new storage node endorsed the thief, which was mended; it is open for stock clients, for a process that already runs or is given mostly the thief's addresses, and with a second theft |
| A gateway, `Router` or relay that has had no second word for 5 minutes believes nobody. | By hand, a gateway lost its two honest relays before a revocation. The thief forged proofs with the stolen secret, and its tunnels hung, or led to the revoked member. | held for a gateway: the last forgery was taken after 4 min 57 s; a `Router` and a relay have only the author's test, and the bound of 10 minutes was not tried |
| A node does not store a revocation that only one of several members has told it of. | By hand, one member's certificate listed a false revocation at its own address and four more. The node was also restarted while the honest members were paused. | held: the node obeyed, stored nothing, and forgot it at a restart |
| Renewal needs no restart. | Scenario `certificates`. By hand, [four lifetimes of every certificate](../bugs/expired-connection.md) under load. | held |

## A gateway

| statement | how it was tried | result |
|---|---|---|
| It cannot poll the members. | Scenario `stolen-gateway`. | held |
| It cannot announce itself as a frontend. | By hand, to the leader. | held: it got no session |
| It cannot register a node, allocate IDs, report a range, or move the safe point. | By hand, among the 136 methods, also through a follower and a relay. | held |
| It cannot split a range. | By hand, at the members, and in four forms at a node. | held |
| It cannot crash a replica with a large write. | By hand, six kinds of write in six sizes up to 20 MiB, with large values, keys and primaries, or up to 400,000 keys. | held |
| It cannot store a timestamp over about 5 s ahead. | By hand, each 64-bit field of ten transactional requests was set an hour ahead, and to three extremes. The locks and each node's latest timestamp were then read. | held |
| It gains nothing by ignoring its pacing, and false delays lengthen only its own group's wait. | Scenario `stolen-gateway` ignores the pacing, and the others are still served. By hand, 1,000 sessions reported long delays, steadily and in bursts. | the first held; the second was **false**, and is [fixed](../bugs/inherited-interval.md) |

## A relay

| statement | how it was tried | result |
|---|---|---|
| It cannot give our client a wrong timestamp. | Scenario `stolen-relay` tells each kind of lie. By hand, all nine again in datagrams, and an answer that was sent before its request. | held: each was reported as a bad proof, and 1,283 true datagrams were taken |
| It cannot give a gateway a false pass through a tunnel. | By hand, tunnels to a node, to an honest relay, to a member under another authority, and to the thief, at once or after two true ones. One more had bits flipped. | held: no session opened, and one did through a true tunnel |
| After a member's or an admin's certificate is revoked, its secret proves nothing. | The second reader of [stolen-secret](../bugs/stolen-secret.md), on real processes. By hand, a gateway had two honest relays, which were killed 8 s after the revocation, and a thief that forged proofs. The thief's tunnels were true, hung, were cut, or led to the revoked member. A new gateway then reached only the thief. | held: the first took no forgery later than 1 s after the revocation, and the new one took none; it is open for up to 5 minutes for a gateway that reaches no honest member or relay, and for one of release 0.1.0 |
| Its own key cannot forge a proof for another gateway, and backups leave the secret out. | By hand, a relay polled the members, and built seven false proofs: with its own pass, another nonce, the leader twice, a follower's grant, a shifted timestamp, and two wrong counts. Each bit of a true proof was flipped. A backup from after a renewal of the secret was read. | held |
| A false load keeps gateways only on a frontend that is a little slower. | By hand, six proxies to a relay were announced as idle, with 255 cores, to 12 busy gateways. Then a relay was late with one answer in eight, or in bursts, or demanded pauses with some answers. | held for delays: all 12 stayed at no added delay, and none after 1 s at 3 ms or 20 ms; **false** for pauses, and [fixed in part](../bugs/pausing-relay.md) |
| No stock client is sent to it without `--trust-relays`. | Scenario `certificates`. | held |
| A Router takes from it no list of members, and no final refusal. | Review's test `TestARouterDoesNotTakeARelaysRedirectForAMembersAnswer`. By hand, three statuses, each with six values for the leader. | the first held; the second was **false**, and is [fixed](../bugs/leader-with-path.md) |
| It cannot speak for another caller. | By hand, with the header by which a member names a caller. | held |
| It cannot vote. | By hand, on the members' own protocol. | held: it was refused at once |
| It cannot count in a quorum check, or affect other frontends' answers. | Scenario `stolen-relay` poses as the leader, and sends every kind of frame. Review's test `TestARelayCannotSwitchOffTheLeadersMetrics`. | held |
| It cannot reach any data. | By hand, every gRPC method of a node, and the protocol between nodes. | held |
| It cannot use up the timestamps. | Scenario `stolen-relay`. By hand, 8 sessions asked for many times the limits, for 3 s each, in polls and in detours. | held: polls got 171 million a second, and detours 21 million through each follower, which is those rates and a first burst that the model now names; an honest gateway waited at most 3 ms |
| It cannot pass for a member in the roster. | By hand, as the leader, a follower and a dead member. | held |
| It cannot replace another relay's entry. | By hand, beside a running relay, and one that restarted. | **false** for the second, and [fixed](../bugs/squatted-roster.md) |
| It cannot keep others out of the roster by filling it. | By hand, the roster was filled with long and with short addresses, and two honest relays then started. A gateway was given a roster of the shortest ones. | held in a member's roster; **false** in a gateway's copy, and [fixed](../bugs/cut-roster.md) |
| From one host it cannot cause a handover. | By hand, 70 frontends reported the highest load and a slow leader. Then the certificate posed as a silent gateway. | held for reports; **false** for the second, and [fixed](../bugs/relay-as-gateway.md) |

## A storage node

| statement | how it was tried | result |
|---|---|---|
| It changes only the ranges that it has a replica of. | Review's test `TestOneStoreCertificateCannotReadOrChangeARangeThatItHasNoReplicaOf`. By hand, through a transaction's primary key. | **false** for the second, and [open](../bugs/thief-decides-transaction.md) |
| It cannot have a guarded `client-go` send it other ranges' requests. | A second reader's lead, and the tests of [planted-route](../bugs/planted-route.md), on real processes. Scenario `thief-replies`, in the earlier runs. By hand, routes in the replies to eight kinds of read and write, with streams and without, under a true ID or a false one, alone or beside another error. | **false** for an unguarded client, where no fix is possible; held for both guarded ones |
| A false lock changes no data, and makes no read wrong. | A second reader's attack, and the second reader of [false-lock](../bugs/false-lock.md). | held since that fix; it is open for the misled client's `GetTxnStatus` |
| It leaves at most 20 rollback records a second on each node. | By hand, 1,211 questions in 5 s, and one about a committed key. Then five nodes of one name asked 1,573 in 5 s. An earlier try of that had failed because a node calls a new asker back, and the attack answered under the wrong ID. | held: 119 were obeyed each time, which is that rate and a first burst, and the commit stayed |
| All its nodes count as one outsider, and its silence stops no range that has two honest ones. | By hand, it registered 300 silent nodes, each with its own rack and a false holder. The coordinator was then paused. | held: a raw write was served beside two honest outsiders, and not beside one, as the model says |
| It reads only what is copied to it. | The review's test in the first row. The questions between nodes were read. | held for values, but a question [tells whether a guessed version exists](../bugs/thief-decides-transaction.md) |
| It gives no wrong timestamp, and moves a recovery by at most a minute. | Scenario `lying-node`. Review's test `TestOneStoreCertificateCannotMoveARecovery`. | held |
| It blocks a recovery only until it is named. | Scenario `lying-node`. The review's [planted write](../bugs/planted-write.md). | held, but for that open bug, which the model admits |
| Invented addresses delay a recovery by at most 8 s, and crowd out no others. | By hand, 20,000 addresses that hang. | held: a dry run took 8.7 s for 0.2 s on a crowded machine, and heard every node |
| Alone it cannot have a restore revoke a certificate. | By hand, [at three addresses](../bugs/restore-revocations.md). | held |
| It cannot speak for another's node. | Scenario `stolen-store`, at the coordinator. | held |
| It cannot make a node believe that its disk is old. | Scenario `stolen-store`. By hand, with stamp checks that repeat, borrow and inflate stamps (`TestNoQuestionMakesANodeBelieveThatItsDiskIsOld`). | held |
| It cannot have the leader keep over 64 MiB of lists, or swell the members' state. | The review's tests of [the lists](../bugs/heartbeat-lists.md), which was not run again, and of [the state](../bugs/state-bloat.md). | held since their fixes |
| It cannot register over 2,000 nodes, or move the IDs beyond 2^52. | By hand, 3,000 registrations from 200 callers, and more after a restart. Nine huge values were given as a floor, and as the ID of a node, a range and a replica. | held for nodes; the IDs ended 2^32 past 2^52, so the model now says "about" |
| It cannot change the route of a range of which it has no replica. | Scenario `stolen-store`. | held |
| It cannot have a node accept a replica of those keys, or merge or freeze that range. | Review's tests `TestOneStoreCertificateCannotFreezeARangeThatItHasNoReplicaOf` and `…FreezeANeighbourThroughItsLog`, and the one in the first row. Second readers of [false-merge](../bugs/false-merge.md) and [unordered-copy](../bugs/unordered-copy.md). | held, but for the two gaps that the model admits |
| It cannot forge a confirmation. | By hand, with the honest replicas paused: signed by the thief, unsigned, and under an honest signature of another text. As a control, the honest keys did change the route. | held |
| False routes alone delete no replica. | The second reader of [merged-leftover](../bugs/merged-leftover.md) broke it, and mended it. | held since that fix |
| A bad entry halts a replica, and not its node. | Review's test `TestNothingThatAPeerSendsKillsAStorageNode`. By hand, questions of random bytes. | held |
| It cannot fill another node's memory, or keep its loop from others. | The review's tests of [splits](../bugs/split-flood.md) and [stalls](../bugs/false-leader-stall.md), which were not run again. By hand, bursts of 600 to 5,000 questions of each kind. | **false** for questions about old locks, and [fixed](../bugs/question-flood.md) |
| The limits on unread messages, logs and incoming copies hold. | A second reader's [attack on the logs](../bugs/kept-log-hog.md). By hand, 40 copies at once, and frames that claimed 1 GiB. Then 80 nodes asked for 1,680 MB of answers and read none, and copies of long keys and of large chunks were sent without end. On a disk of 8 GiB, one copy was of noise, and one began with over 16 GiB of zeros. | held for logs, for the 8 copies, and for messages, where the node stayed at about 520 MB more; **false** for a copy's memory and for the room on disk, and [fixed](../bugs/copy-index.md); since then, the first of those two copies left 256 MiB, and the second 5% |
| It keeps at most half of a copy budget for good. | The review's [simulation](../bugs/thief-holds-repair.md), which was not run again. By hand, a real node that copied 4 bytes a second held the whole of a small budget, and another node died. | held: 31 other ranges were repaired after 10 min 16 s, and after 21 s without the thief; with the default budgets they did not wait; a thief that keeps beginning new copies was only simulated |
