# uwsgi-idle-worker-keeps-hold: an idle uWSGI worker kept a hold that it had released

**Status:** fixed.

**Found by** an independent check of the clients' fixes, by a model.

**How it showed.** With uWSGI's defaults, a released hold stopped all collection until that worker's next request. No release has this bug
in this form: [the new session](../one-owner.md) brought it.

**Cause.** A release only wakes the session's thread. Without `--enable-threads`, uWSGI before 2.0.27 keeps the interpreter's lock while it
waits for a request, so that thread never ran.

**Fix.** Under such a uWSGI, taking or releasing a hold waits until the agent has been told, for up to 0.1 s. Waiting everywhere would need
no special case, but would block asyncio's loop twice in each transaction.

**Cost.** Nothing elsewhere.

**Test.** `TestPythonWorkersOfUWSGIKeepTheOrder` demands that no hold is left once the workers are idle.
