# cert-issue-race: two runs of `cert issue` left a key and a certificate that did not match

**Status:** fixed.

**How it showed.** Two runs wrote to one directory at once. In 15 tries of 200 it was unusable afterwards. A running process keeps its
last good certificate, but could not have started again. Two runs of `cert ca` could both succeed, one replacing the other's key.

**Found by** reading, as a [lead](../leads.md#leads-from-the-readers-of-the-fixes), and then on real processes.

**Cause.** The key and the certificate are two files, and nothing kept the runs apart.

**Fix.** Each run locks the directory with `flock`.

**Cost.** None. Where a directory cannot be locked, as on NFS, the runs go on as before. A run that is killed between the two files
must still be repeated, as the error then says.

**Second reader.** Nothing was found by reading. The check for an authority's key is made under the lock too.

**Tests.** The two in `internal/trust/authority_test.go`.
