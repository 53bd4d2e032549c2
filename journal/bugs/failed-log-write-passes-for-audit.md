# failed-log-write-passes-for-audit: actions ran without an audit line once writes to the log failed

**Status:** fixed.

**Found by** an independent check of security, by a model.

**How it showed.** After the log's reader had exited, or its disk had filled, `meridian gc set` took effect. No log had its line,
and none counted as dropped.

**Cause.** The log's queue ignored the result of each write, so only a write that blocked was noticed.

**Fix.** Lines that were not written whole count as dropped, and an action goes on only if none was dropped while its own was
written. After a torn line, the next begins on a new one. Actions work again as soon as writes do.

**Cost.** A server whose log is on a full disk refuses operators' actions, `recover` included, until there is room. It goes on
serving.

**Tests.** `TestALineThatCouldNotBeWrittenIsNotConfirmed` in `internal/logqueue`, and
`TestAnActionIsRefusedIfItsLineCannotBeWritten` in `internal/api/router`.
