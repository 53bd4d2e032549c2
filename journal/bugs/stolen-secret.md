# stolen-secret: the secret for proofs outlasts a member's revocation

**Status:** open. It takes two thefts, and a fix is possible but has not been built.

**How it showed.** On real processes. A member's certificate was used to read the log, and was then revoked.
With the secret from that log and a relay's certificate, the thief forged a proof, and a new gateway took a
repeated timestamp. The revoked certificate alone gives nothing more, since a gateway refuses it as a frontend.
An admin's certificate can read the secret too.

**Found by** the review of 0.1.0, as a lead.

**Cause.** Only a restore draws a new secret. A pass names its generation but not its secret, and a gateway keeps
its pass for as long as the generation lasts.

**What is left to try.** A new secret alone is not enough. Running gateways would go on accepting forgeries under
their old passes, and would report every honest relay as a liar. A fix needs all of these:

- The leader draws a secret only after every member has cut the thief off, or the thief reads the new one too.
- Passes and claims say which secret they are from, and members keep the old ones for older clients. That changes
  the protocol.
- A gateway drops its pass when it hears of the revocation. One that reaches only relays hears of none, so
  passes must also expire.

**What avoids it.** After the theft of a member's or an admin's certificate, take a backup, restore it, and
restart the gateways. Or revoke a stolen relay's certificate as well, which protects gateways that reach a member.

**Tests.** `TestARevokedMembersSecretProvesNothing` in `internal/lab/checks/safety` is marked as expected to fail.
