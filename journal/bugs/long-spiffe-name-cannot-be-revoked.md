# long-spiffe-name-cannot-be-revoked: a name of over 64 bytes was served, and could not be revoked by its file or name

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** `cert revoke` said that a name has at most 64 bytes. Only `--serial` worked, which the holder's next renewal undid.

**Cause.** The command applied a common name's bound to all names. A handshake applies none.

**Fix.** Any name can be revoked. Gateways and recoveries drop entries of over 128 bytes, so a role and name that are longer are listed by
the name's SHA-256. Refusing such certificates would have shut out gateways that work today.

**Cost.** Processes of 0.3.0 do not obey an entry with a digest.

**Test.** `TestAHolderWithALongNameCanBeRevoked` in `internal/lab/checks/txntest`.
