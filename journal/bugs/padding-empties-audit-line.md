# padding-empties-audit-line: spaces before a request kept its content out of the audit log

**Status:** fixed.

**Found by** an independent check of security, by a model.

**How it showed.** A change of settings with 2,048 spaces before its JSON took effect, and was logged with `request=""`.

**Cause.** The line had the first 2 KiB of the body, and the handler decoded up to 1 MiB.

**Fix.** The whole request is logged, without spaces or needless escapes, in lines of up to 7 KiB. Shortening long values was
considered, but a value can be padded too.

**Cost.** A long request takes several lines of the log.

**Tests.** `TestNoPaddingKeepsARequestOutOfTheAuditLog` in `internal/api/router`.
