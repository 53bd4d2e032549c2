# lowered-rule-skips-prompt: `rule set --spread Rack` deleted replicas without asking

**Status:** fixed.

**Found by** an independent check of the operator's commands, by a model.

**How it showed.** `rule set default --replicas 1 --spread Rack` asked nothing, and within 2 s a range had one of its three
replicas.

**Cause.** The command skipped its question for a rule that it thought invalid, expecting a refusal. But the leader folds the
spelling first.

**Fix.** The command asks whenever keys would have fewer replicas, whatever else it thinks of the rule. Having the leader demand a
confirmation would have broken the API's callers.

**Cost.** A rule that lowers the replicas and is invalid is refused only after the question.

**Tests.** `TestALoweredRuleIsConfirmedHoweverItIsSpelt` in `internal/cli`.
