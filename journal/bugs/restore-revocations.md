# restore-revocations: a restore lets a certificate back in that was revoked after the backup

**Status:** fixed.

**How it showed.** On real processes. A gateway's certificate was revoked, and an earlier backup was
restored. The member answered that certificate again. The storage nodes still refused it, from the lists on
their own disks. `recover` on a member that had been down during the revocation did the same, and
believed the answer of a revoked member's thief.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** The members' list is in their log, which a restore takes back, and they learned none from storage
nodes.

**Fix.** Each storage node gives its list to both commands. An entry goes into the new log if two
certificate names list it that are not themselves revoked, or if the operator confirms it with `--revoked`.
`recover` also keeps the list of the member that was asked. The plan shows what is kept, and what only one
name says. Neither causes a refusal. Whoever a kept revocation covers counts as silent, so its thief can
neither supply the log nor stop the command.

**What failed.** The log alone was not enough: a restored member applies it only once its group has formed,
and answered the thief until then. So `restore` now writes the member's `revoked.json` too. We did not take a
node's word that it is itself revoked: a thief never says so, and could revoke a name that honest nodes share.
Members' old directories are not read, since `restore` is for when there are none.

**Cost.** Two stolen `store` certificates can have honest ones revoked, in plain sight of the operator. If
all storage nodes that answer share one name, their word cannot be told from a thief's, so the revocation is
still lost unless the operator confirms it. It is also lost if no node that heard of it answers. Storage nodes
of 0.1.0 give no list. The nodes' answer, the request and the plan each have a new JSON key, `revoked`.

**Tests.** `TestARevocationOutlastsARestore`, `TestARevocationOutlastsARecoveryFromAStaleMember` and
`TestARestoreKeepsARevocationOnlyOnTwoCertificatesWordOrTheOperators` in `internal/lab/checks/safety`, and
`TestWhoseWordKeepsARevocation` in `internal/recovery`.

**Second reader.** On real processes, one thief answered a restore at three addresses, and listed every honest certificate. None was
revoked, and the true revocations were kept. But when a `store` certificate that was revoked after the backup said the same, all honest
nodes counted as accused, and the true revocations were dropped too. The plan then shows each as one name's word, which `--revoked`
can confirm. That takes two thefts, and the threat model now says so. By reading, one thief can also fill the list of its own name,
which matters if an honest node still has that name and only one other answers.
