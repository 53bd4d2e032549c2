# consent-beyond-plan: `--accept-total-loss` covered keys that the confirmed plan had not listed so

**Status:** fixed.

**How it showed.** The plan emptied one range, and said that another would lose "perhaps the last writes". That one's route was
purged before the operator answered. The command rebuilt it from a replica that nothing showed to be current, and only afterwards
said that "ALL WRITES since that replica left its range" might be lost. No write was in fact lost in that run. We did not get
it to empty such keys, since `node remove` refuses a last survivor, and [a displaced one](rebuild-unnamed-node.md) holds the command up.

**Found by** the second reader of [plan-outlasts-restore](plan-outlasts-restore.md), and then on real processes.

**Cause.** Each attempt plans afresh, and the consent was one flag.

**Fix.** The request carries a digest of the plan's total losses, and an attempt that finds others rebuilds nothing
(`internal/placement/rebuild/consent.go`). If they lie within the plan and lose no more, the command goes on. Otherwise it names
the keys, and is held up for two minutes, as it is without the flag.

**Cost.** The command must then be run again. The request has one more optional key, and the answer two. A command or a leader of
release 0.1.0 is not protected.

**Second reader.** Nothing was found by reading. The digest is checked again after the seal, a plan without total losses gives no
consent at all, and a leader of 0.1.0 is sent no new key with its own plan.

**Tests.** `TestConsentToATotalLossCoversOnlyTheKeysOfThePlan` in `internal/lab/checks/safety`, and the two in
`internal/placement/rebuild/consent_test.go`.
