# cert-issue-overwrites-other-role: `cert issue` destroyed another role's key without asking

**Status:** fixed.

**Found by** an independent check of certificates, by a model.

**How it showed.** `cert issue --role store --name m1` replaced the key of member m1, and exited 0. At its next restart, m1 stayed
down.

**Cause.** The default directory is named after the holder, without the role, and the command did not look at what was there.

**Fix.** It asks first if the directory has a certificate of another role or name. A renewal asks nothing, but names any host that
it drops.

**Cost.** A script that gives a directory to another holder needs `--yes`. Two tests do so, and now pass that flag.

**Tests.** `TestIssuingAsksBeforeItReplacesAnotherHoldersKey` in `internal/cli`.
