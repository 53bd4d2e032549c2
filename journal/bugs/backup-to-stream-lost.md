# backup-to-stream-lost: `backup /dev/stdout` reported success, and the backup never arrived

**Status:** fixed.

**Found by** an independent check of the operator's commands, by a model.

**How it showed.** The link was replaced by a plain file, and standard output got only the line that says "Wrote". A named pipe
was replaced too, and a link's target stayed old.

**Cause.** The command renamed its draft over whatever had that name.

**Fix.** A pipe, a device or standard output is written to, and in the last case the summary goes to standard error. Otherwise
links are followed, and only a plain file is replaced. A link that leads nowhere is refused.

**Cost.** None is known.

**Tests.** `TestABackupReachesAStreamOrTheTargetOfALink` in `internal/cli`.
