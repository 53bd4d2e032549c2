# revoked-admin-recovers-stale-member: a member that missed an admin's revocation carries out that admin's `recover`

**Status:** fixed.

**Found by** a model's reading, in [the last check of the promises](../runs/last-promise-check.md).

**What it takes.** A stolen and revoked `admin` certificate. The group has no leader, and a member that was down during the revocation hears no member that knows of it.

**How it showed.** On real processes, that admin's `meridian recover` succeeded, although its plan listed the caller as revoked. The new group then refused the certificate.
With `--ignore-store` for every storage node, the plan lacked the revocation, and the admin could also pause the cluster before the new leader had read the keepers' rolls.
By reading, it could as well name running members as switched off.

**Cause.** A member checks its callers against its own list, which it learns only from members. A recovery learns more from the storage nodes, and does not check its caller again.

**Fix.** The plan refuses a caller that its logs, rolls or storage nodes show to be revoked. The caller chooses which nodes are heard, so a plan that may lack the latest roll
[takes the asked member's own certificate](../asking-the-operator.md#the-caller). We had thought that this needs a second survey.

**Cost.** Under TLS, such a `recover` runs on the member's machine, as `restore` does.

**Tests.** `TestAMemberThatMissedARevocationRefusesThatAdminsRecovery`, which has honest callers as controls, and `TestARevokedAdminGetsNoPlan` and `TestOneRefusalAsksForEveryFact`, with a mutant each.
