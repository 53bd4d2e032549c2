# handover-called-lost-majority: a command that met a planned handover said that the majority was lost

**Status:** fixed.

**How it showed.** On real processes, `gc hold` and `rule remove` ran while `member handover` passed
leadership round. Within seconds one of them failed with "the leader lost its majority", though no
member had failed, and though the change had often been made.

**Cause.** A leader confirms its lead after each change, and a handover makes that fail. The API
gave one guess as the cause of every ended term and every timeout. Most commands hid this by trying
again, but the commands of `gc` were missing from the list of those that may, and `rule remove`
cannot simply be repeated, since its second try finds no rule.

**Fix.** The message says only what the leader knows. The commands of `gc` are repeated. So is `rule
remove`, which succeeds if a rule that it had seen listed is gone.

We did not make a handover wait for the actions under way. That would need a time limit, and a
failed leader leaves the same doubt anyway.

**Cost.** None. A command that cannot be repeated, such as `range move`, still ends in doubt.

**Tests.** `TestARuleIsRemovedThroughAHandover` in `internal/cli`, and
`TestACallIsRepeatedOnlyWhereThatDoesNoHarm` in `internal/api/adminclient`.
