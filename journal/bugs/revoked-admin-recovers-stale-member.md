# revoked-admin-recovers-stale-member: a member that missed an admin's revocation carries out that admin's `recover`

**Status:** open.

**Found by** a model's reading, in [the last check of the promises](../runs/last-promise-check.md).

**What it takes.** A stolen and revoked `admin` certificate. The group has no leader, and a member that was down during the revocation hears no member that knows of it.

**How it shows.** On real processes, that admin's `meridian recover` succeeded, although its plan listed the caller as revoked. The new group then refused the certificate.
With `--ignore-store` for every storage node, the plan lacked the revocation, and the admin could also pause the cluster before the new leader had read the keepers' rolls.
By reading, it could as well name running members as switched off.

**Cause.** A member checks its callers against its own list, which it learns only from members. A recovery learns more from the storage nodes, and does not check its caller again.

**Why it is not fixed.** These were weighed, and none was built.

- To check the caller against the plan takes a few lines. But the caller chooses which nodes the plan hears, so a thief would only add `--ignore-store`, which does more harm.
- To ask the ignored nodes anyway would close it while a keeper runs. But that flag exists so that a stolen `store` certificate cannot hold a recovery up, so this needs
  a second survey with limits of its own.

**Until then.** After an admin's theft, revoke while every member runs, or start the absent ones beside the others.

**Test.** `TestAMemberThatMissedARevocationRefusesThatAdminsRecovery`, which is marked as expected to fail.
