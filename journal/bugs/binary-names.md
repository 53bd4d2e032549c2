# binary-names: an etcd key or a service safe point was lost if its name was not UTF-8

**Status:** fixed.

**How it showed.** A put of the etcd key `backup-\xf1` was acknowledged, and a read did not find it. Two
services whose IDs differed only in such a byte shared one safe point, so the GC passed the lower one.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Records and their keys are JSON in the log, in snapshots and in backups. Go's encoder
replaces every byte that is not UTF-8 by U+FFFD.

**Fix.** Such a name is refused, with a message, before anything is written. Every string that a caller
can bring into a record was traced:

- Over gRPC, these are etcd keys, service IDs, and a storage node's address, version and labels. A label
  could otherwise change at a failover, and make two racks one. All pass `checkText`.
- Rule names and labels, member names and revoked names come in the admin API's JSON, whose decoder made
  the same replacement. A body that is not UTF-8 is now refused.
- The command line's parser also passes values through JSON, so a key with such a byte silently became
  another key. Such an argument is now refused, and `\xNN` still writes any byte.
- etcd values and range bounds are bytes, and go in base64. A certificate's name is always UTF-8.

The format has not changed, so everything that an earlier version wrote is read as before. A service safe
point that it stored under a changed name lasts until it expires, or is dropped under that name, which
`UpdateServiceGCSafePoint` returns while it is the lowest.

**Second reader.** An admin request could still carry such a byte as half of a surrogate pair, as in
`\udcf1`, which is how Python writes it. A rule then began at another key. That is now refused too
(`TestAnOperatorsNameWithHalfASurrogatePairIsRefused`).

**Cost.** PD and etcd accept such names, and Meridian does not. Keeping them would need a new format,
which members of an earlier version would misread during an upgrade.

**Tests.** `TestAnEtcdKeyThatIsNotUTF8IsKept`, `TestAServiceSafePointWhoseIDIsNotUTF8HoldsBackTheGC` and
`TestAnOperatorsNameThatIsNotUTF8IsRefused` in `internal/lab/checks/safety`, and
`TestANodeWhoseDescriptionIsNotUTF8IsRefused` in `internal/placement`.
