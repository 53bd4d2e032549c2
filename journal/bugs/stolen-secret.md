# stolen-secret: the secret for proofs outlasts a member's revocation

**Status:** fixed. From format level 2 there is [a secret for each member](../own-secrets.md). The delay that no server can prevent is
[in the threat model](../../docs/threat-model.md#what-a-revocation-cannot-do). The rest of this entry describes release 0.1.1, whose scheme
runs until the upgrade is finalized.

**How it showed.** On real processes. A member's certificate was used to read the log, and was then revoked.
With the secret from that log and a relay's certificate, the thief forged a proof, and a new gateway took a
repeated timestamp. The revoked certificate alone gives nothing more, since a gateway refuses it as a frontend.
An admin's certificate can read the secret too.

**Found by** the review of 0.1.0, as a lead.

**Cause.** Only a restore drew a new secret. A pass named its generation but not its secret, and a gateway kept
its pass for as long as the generation lasted, even one that the thief had given it.

**Fix.** `cert revoke` draws a further secret, unless the certificate is known to be a gateway's, a relay's or a
storage node's (`client/proof/renew.go`). Repeating the command draws another.

- The leader closes the thief's connections first, and any member does so before it shows its log.
- Members keep the first secret and the last 16 others. A claim names its secret within its old 24 bytes, so relays
  and gateways of 0.1.0 work as before.
- The new pass comes with the answer to a gateway's poll for revocations. A gateway opens no session with a relay
  until those polls have been answered, or have taken 2 s. It drops a pass whose giver is revoked (`client/passes.go`).
- A gateway that hears too few members polls them through each relay's tunnel (`client/revoked/tunnel.go`). It does so at
  its start, when the relay says that its own list has grown, and at least every 4 minutes. It takes no pass through a tunnel
  before a member has answered such a poll, so a stolen relay gains nothing by dropping it.
- A gateway takes no answer once its [second word](revoked-member-alone.md) is 5 minutes old, and whatever renews that also brings
  the current pass. If the pass changes then, answers to earlier claims are refused, since the thief may have held them back.
- A renewed pass also has the key of the first secret. A tag under that, from a member that lags or runs 0.1.0, is
  refused, but not reported as a lie.

**What failed.** Two smaller designs were weighed and not built. Replacing the secret in place makes every running
gateway of 0.1.0 call honest relays liars. Raising the generation would renew their passes, but storage nodes take
that for a recovery. Polling through tunnels every few seconds, with no hint from the relay, would cost the members
thousands of handshakes a second.

**Cost.** After the first renewal, a member compares 3 bytes of each relayed claim with up to 16 marks. A gateway tests
one flag for each relayed answer. A renewed pass has 56 random bits of ID for 64, and 80 of nonce for 96. One older
pass in 16 million looks like one of a given renewed secret, and its gateway then refuses relays until it restarts.
A gateway that cannot reach the members in its list starts on relays up to 2 s later. While a member of 0.1.0 runs
after a renewal, new gateways refuse the answers that it has a part in, and ask the members instead. In a rolling
upgrade on real processes, with a revocation in the middle, no request failed and no relay was called a liar.

A gateway that starts through a relay makes 8 TLS handshakes for 4. While it hears too few members, it keeps one more
connection to each relay, and after a revocation opens four tunnels at each in about a minute. That was not measured with
many gateways. A relay of 0.1.0 gives no hint, and its tunnel carries only 64 KiB, so a gateway cannot start through
it once the list has over about 1,400 entries.

**What 0.1.1 left.**

- A gateway that reaches no honest member or relay keeps its pass for up to 5 minutes. No fix can reach it sooner: it sees just what it
  would if an honest relay's tunnels failed, and no message can come. A shorter bound costs more polls, and stops gateways in shorter faults.
- There is no bound if most of its addresses are the thief's, whose relay can tunnel to the revoked certificate
  ([revoked-member-alone](revoked-member-alone.md)), or while that relay can tunnel to an endorsed member that has missed the revocation.
- Gateways of 0.1.0, and clients in other languages that take no renewed pass, keep the first secret. They ask for no other.
- A leader of 0.1.0 draws no secret, a member of 0.1.0 can show it to the thief for 200 ms, and a `recover` from a
  stale member can lose it. Repeat the revocation afterwards.
- A member that has lagged, and leads within 200 ms of catching up, could send the new secret to the thief, if no
  other member has told it of the revocation. This was found by reading.
- A gateway that has missed 16 renewals, or whose members have all gone back to 0.1.0, refuses relays until it gets a current pass.
- A gateway that hears no renewed pass within 10 s of a `recover` goes back to the first secret, until it hears one or its word lapses.
- A thief that has given a gateway a pass with a false, high number keeps it from using relays until it restarts.

**What avoids it.** Let every gateway reach the members. Or take a backup, restore it, and restart the gateways.

**Tests.** `TestARevokedMembersSecretProvesNothing` and `TestRunningGatewaysLeaveAStolenSecretAndKeepHonestRelays`
in `internal/lab/checks/safety`, `TestAPassGoesWithTheMemberThatGaveIt` and
`TestAProofThatWasHeldBackOverALapseIsRefused` in `client`, and
`TestARenewedPassTakesOnlyTagsOfItsOwnSecret` in `client/proof`.
For tunnels, `TestAGatewayThatReachesOnlyRelaysLeavesAStolenSecret`, `TestARunningGatewayHearsOfARevocationThroughARelay` and
`TestAStolenRelayCannotLeadAGatewayToAPassOfAStolenSecret` in `internal/lab/checks/safety`.
`TestAGatewayThatIsLeftWithAThiefLeavesAStolenSecret` there asks at once. It was marked as expected to fail, and now passes.
`TestNoThiefIsBelievedOnceASecondWordHasLapsed` takes the same steps, and asks after 5 minutes.

**Second reader.** On real processes, gateways and relays of both releases ran through revocations, a member's new certificate, a
replacement of all members, a `recover` and a `restore`. No relay was called a liar. No record of a secret was in a backup, a plan, the
status or a log. Reading found no forgery for a relay's thief alone. Four faults were mended, of which the last three were found by reading:

- A gateway that heard only one member lost its relays once that member's old certificate was revoked, since its poll stayed on the
  old connection. It now connects again (`TestAMemberIsHeardUnderItsNewCertificate`).
- After a `recover`, a gateway used the first secret until its next poll. It now waits up to 10 s for a renewed pass, and takes no late
  answer to a claim from that time (`TestARecoveryLeadsNoGatewayBackToAStolenSecret`). After a `restore`, such a gateway so asks
  only members for about 25 s.
- Two connections from one name, host and port got the same renewed pass, so a gateway's thief could get another's key
  (`TestTwoConnectionsFromOnePortGetDifferentPasses`).
- By listing silent addresses as members, a relay's thief could hold up new sessions with honest relays for 2 minutes. That wait now
  ends 6 s after it first began (`TestListedAddressesDelayRelaysOnlyBriefly`).

**Second reader, of the polls through tunnels.** On real processes, 500 gateways that started at once through one relay all had a
timestamp within 13 s, against 11.5 s before, on three crowded cores. A failed first poll was repeated too late:
[second-word-not-sought](second-word-not-sought.md). Reading found no way to a pass that skips the poll.
