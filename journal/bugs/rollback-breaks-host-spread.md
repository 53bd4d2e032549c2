# rollback-breaks-host-spread: after a rollback to 0.2.0, a rule with `--spread host` stops all repair

**Status:** open.

**Found by** an independent check of the operator's tools at 917675b2, by a model.

**How it showed.** Before an upgrade is finalized, `rule set --spread host` is accepted on the strength of the hosts that 0.3.0 takes from the nodes' addresses. Release 0.2.0 knows only labels. So after the documented rollback no node may take any replica: a dead node is never repaired, beside a spare one, and the next loss stops its ranges.

**What it breaks.** P6, and docs/upgrading.md, by which an upgrade can be rolled back while serving, since "nothing is written that the old release cannot read". `status` does say DEGRADED, with "no node can take a replica", and advises to loosen the rule.

**Cause** (read; the control agrees). Policy.CheckFormatLevel in internal/placement/planner/planner.go refuses what the last release would misread, but not a rule that only derived hosts meet. label.OfNode derives them, and they are not in the nodes' records.

**Fix.** None has been tried in the product. One idea is to check a rule against the labels that the nodes gave, below level 3.

**Test.** `TestRollbackBreaksHostSpread`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
