# json-rebuild-lists-nothing: an interrupted `range recover --json` never listed the keys that lost writes

**Status:** fixed.

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** The first run was stopped just after it had rebuilt keys from a replica that lagged, and printed no span. The second found nothing left to do.
Only the leader's log named the keys that had lost a write.

**Cause.** With `--json` the plan was not shown, and in either form an error dropped the result.

**Fix.** With `--json` the plan goes to standard error, before the question and before any change. A run that fails prints its result too, with `"done": false`.

**Cost.** A script now gets JSON beside a failing exit status.

**Test.** `TestAnUnfinishedRebuildListsItsKeys`.
