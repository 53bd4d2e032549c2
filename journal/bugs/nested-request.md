# nested-request: one request killed any member or storage node

**Status:** fixed.

**How it showed.** A request of 16 MB that was nested two million levels deep ended the process with a stack
overflow. Any certificate could send it, even one without the right to call that method. A request of 8 MB of
empty list elements made a process grow by 564 MB, of which 8 MB were charged to the sender.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** gRPC decodes a unary request before it runs the interceptor that checked the caller's role. The
decoders that gogo/protobuf generates have no limit on depth, and etcd's `TxnRequest` and TiKV's `LockInfo`
contain themselves. An empty element takes two bytes to send and up to 200 to keep.

**Fix.** The role is checked when a call's headers arrive (`port/rights.go`). Package `protolimit` walks every
request of over 256 bytes before it is decoded, and refuses one that has over 32 levels, or whose structs would
take over 64 MiB. It also refuses what it cannot follow: groups, and field numbers of over 32 bits, which a
generated decoder would cut short and then follow. What a decoded request takes beyond eight times its length
is charged to its sender, also inside a storage node's `BatchCommands` stream. The same walk guards the
commands in a range's log and the locks in a copy, which a false leader could nest too.

**What failed.** A bound on each message alone would leave 700 kB standing for 64 MiB, as often as an identity
can send it. A bound on the ratio alone would refuse honest transactions whose keys have a few bytes.

**Second reader.** The walk could be bypassed. A generated decoder reads the last number of a packed list
past the list's end, and then takes for fields what the walk has skipped, so a `BatchCommands` request
could still be nested without limit. It also ignores wire types in a map's entry. Both are now refused
(`TestNothingCanBeHiddenBehindAPackedNumber`, `TestAMapsEntryMustHaveItsWireTypes`).

**Cost.** A request of over 256 bytes is walked once before it is decoded, and once after. A request for a
timestamp is shorter, and is not. A message with over half a million elements is refused.

**Tests.** `TestADeeplyNestedRequestKillsNoProcess` and `TestDecodingARequestTakesOnlySeveralTimesItsSize` in
`internal/lab/checks/safety`, which now also send as callers that have the right;
`TestARequestIsChargedForWhatItGrowsTo` in `internal/port`; `TestADeeplyNestedCommandOrLockIsNotDecoded` in
`internal/store/mvcc`; and the tests of `internal/protolimit`.
