# relay-writes-into-status: a relay could clear the operator's screen, and write its own lines into `status`

**Status:** fixed.

**Found by** an independent check of security, by a model.

**How it showed.** A relay advertised an address with the code that resets a terminal, and a line that said HEALTHY. `status`
printed it byte for byte, after DEGRADED.

**Cause.** Nothing checked the address, and the commands escaped nothing that a server sent.

**Fix.** Without `--json`, control characters are escaped in every string of an answer, where it is decoded, so no printer can
forget it. Errors and lines of progress are escaped too. A member also refuses a frontend with such an address, and so do the
flags.

**Cost.** None is known.

**Tests.** `TestAServersTextCannotSteerTheTerminal` in `internal/cli`.
