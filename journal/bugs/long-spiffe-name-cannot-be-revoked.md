# long-spiffe-name-cannot-be-revoked: a name of over 64 bytes was served, and could not be revoked by its file or name

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** `cert revoke` said that a name has at most 64 bytes. Only `--serial` worked, which the holder's next renewal undid.

**Cause.** The command applied a common name's bound to all names. A handshake applies none.

**Fix.** A name may have the 2,048 bytes of a SPIFFE ID, and any certificate can be revoked by its file. Refusing such certificates would
have shut out gateways that work today. Listing long names by their digests [was a mistake](long-name-revocation-falsely-confirmed.md).

**Cost.** None.

**Test.** `TestAHolderWithALongNameCanBeRevoked` in `internal/lab/checks/txntest`.
