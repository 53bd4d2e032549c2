# session-published-early: a frontend's loops could find a session before its features were set

**Status:** fixed.

**How it showed.** The race detector reported it on all three members. It was never seen to do harm.

**Found by** `make race-torture`.

**Cause.** `serveSession` put a session in the table that the loops read, and then set its features. A caller learns the session's ID
only from the Welcome, which follows both, but nothing in the process ordered the write before the read.

**Fix.** The session enters the table last, just before the Welcome.

**Cost.** None.

**Tests.** Only `make race-torture` shows it.
