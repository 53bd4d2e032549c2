# restore-calls-running-nodes-silent: after a change of authority, `restore` said to start nodes that ran

**Status:** fixed. An independent check, by a model, found it.

**How it showed.** The authority was changed while no member ran. `restore` told the operator to start the storage nodes or to name them as switched off, and then refused because they answered.

**Cause.** A keeper whose roll could not be verified counted as silent, and the refusal did not say why.

**Fix.** The refusal names the cause, and says to put the old authority back until the group serves.

**Cost.** None.

**Test.** `TestARefusalSaysWhyAKeeperThatAnswersDoesNotCount`.
