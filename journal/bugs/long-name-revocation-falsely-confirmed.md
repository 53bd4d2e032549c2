# long-name-revocation-falsely-confirmed: members of 0.3.0 confirmed the revocation of a long name, and did not obey it

**Status:** fixed.

**Found by** an independent check of the clients' fixes, by a model.

**How it showed.** Amid an upgrade, a name of 130 bytes was revoked and confirmed by all, and still served. No release has this bug: [a
fix](long-spiffe-name-cannot-be-revoked.md) brought it.

**Cause.** That fix listed a long name by its digest, to stay within the 128 bytes that readers of a list allowed. Old members stored the
entry, and compared it with the plain name.

**Fix.** Entries have the plain name, which old members obey. Readers bound a list by its bytes, and no longer each entry.

**Cost.** Other processes of 0.3.0 drop an entry of over 128 bytes.

**Test.** `TestAHolderWithALongNameCanBeRevoked` demands that the list has the plain name.
