# expired-signer-forgets-revocation: a restore after the members' certificates had expired forgot a saved revocation

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** Every member was lost, and their certificates expired. `restore` refused the keepers' roll. With `--ignore-store`, as the manual advised, it went on, and a revoked admin then paused the cluster.

**Cause.** A roll's signer was judged at the present time. And ignored keepers were not listed as unread, so the new leader replaced their rolls without applying the rule of two names.

**Fix.** A recovery judges an expired signer as of its expiry, if nodes of two names show the same roll, or if every node answers under one name. That keeps the horizon too. Ignored keepers are listed as unread. Believing any expired signer was rejected: a discarded member's key and one store certificate could then forge a roll.

**Cost.** Two stolen names that are both ignored can bear each other out to the new leader until one is revoked. A [lagging keeper](lagging-keeper-blocks-expired-recovery.md) and a [silent node that shares its name](expired-roll-beside-removed-node.md) needed fixes of their own.

**Test.** `internal/recovery/expired_test.go`.
