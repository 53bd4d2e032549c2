# renewal-retrusts-retired-authority: a plain renewal made servers trust a retired authority again

**Status:** fixed. An independent check of the guides at commit 25aa22c0, by a model, found it.

**How it showed.** The authority was changed as the guide said, and the old one's admin was refused. After the next `cert issue` for the members, that admin paused the cluster.

**Cause.** `Authority.Issue` copies the authority's own `ca.crt`, to which the guide's first step appends the old authority. Its third step did not name that file.

**Fix.** `cert issue` asks before it adds an authority to a directory, or drops one. A new directory has nothing to compare with, so every issue also names the other authorities that it hands on. The guide gives the commands, and its third step begins with the authority's own file. Leaving a directory's `ca.crt` alone was rejected: an operator who retires an authority by renewing would go on trusting it.

**Cost.** A script that means to change the trusted authorities by renewing needs `--yes`. One that always gives `--yes` gets only the printed line.

**Test.** `TestARenewalAsksBeforeItChangesWhoIsTrusted`.
