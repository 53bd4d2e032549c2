# authority-lost-in-power-cut: a power cut after `cert ca` lost the authority's key

**Status:** fixed.

**Found by** an independent check of certificates, by a model.

**How it showed.** The power was cut 7 s after `cert ca` and `cert issue` had reported success on ext4. All five files then had 0
bytes. `cert issue` advised `cert ca`, which refused the directory.

**Cause.** The files were written and renamed, but neither they nor their directories were synced.

**Fix.** Package `syncedfile` syncs a file before its rename, then its directory, and the entry of each new directory.
Certificates, backups and the list of revocations all use it. An authority that cannot be read is called unusable, with the
remedy, and is still never overwritten.

**Cost.** Issuing a certificate takes about seven syncs.

**Tests.** `TestAnAuthorityAndItsCertificatesSurviveAPowerCut` in `internal/syncedfile`.
