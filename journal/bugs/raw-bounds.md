# raw-bounds: rules and splits at raw keys were put elsewhere

**Status:** fixed. That `GC` and transactional scans fail across a long raw bound is a bug of its own:
[raw-bound-scans](raw-bound-scans.md).

**How it showed.** A rule for five replicas of `raw:accounts/` was listed as set, and those keys kept
three. `range split --key raw:accounts/5000` succeeded, and parted nothing.

**Found by** the review of 0.1.0, which read it for holes and broke it from outside.

**Cause.** Transactional clients fail on a bound that they cannot decode, so `keytext.BoundAt` replaced
a raw key by its transactional encoding. That has 0xFF after the eighth byte, and so lies above every key
with those 8 bytes that goes on in ASCII. A shorter key was itself left on the wrong side of its bound.

**Fix.** A raw key of up to 8 bytes gets a decodable bound just below it. For a longer one there is none:

- A rule is refused, with the remedy of an 8-byte prefix. Widening it unasked would put other keys under
  it, perhaps with fewer replicas.
- A split is made at the very key. Alone, that would cut stock transactional clients off from both
  halves. So the same change also splits at two decodable guards around the raw keys with that prefix, and
  no merge removes a guard while its raw bound remains (`planner/rawbound.go`).

That covers `rule set`, `range split`, their admin calls and pd-ctl's `split-region`. PD's
`SplitRegions`, TiKV's `SplitRegion`, `range purge` and all lookups already took keys as they were.

**Second reader.** A decodable bound between two guards let two merges remove both, and so cut transactional
clients off from the whole result. That is mended (`TestNoTwoMergesJoinARawBoundToTransactionalKeys`).
`client-go`'s `GC` also fails for as long as a long raw bound exists, because it walks over all ranges. The
coordinator cannot hide that bound from it, since a raw scan makes the same lookups.

**Cost.** A transactional scan across a long raw bound fails, as the documents already said. So do `GC`, in
place of which `UpdateGCSafePoint` works, and a transactional key between the guards, which takes a raw
prefix that ends in zeros, a raw key whose ninth byte is 0xFF, or a key with a long run of 0xFF. The bound
of a short raw key is listed in an odd form. A rule that an earlier version stored does not say which raw
keys were meant, and must be set again.

**Tests.** `TestARuleForALongRawPrefixCoversItsKeys`, `TestARuleForARawPrefixOfEightBytesCoversItsKeys`,
`TestASplitAtARawKeyPartsTheKeysAroundIt` and `TestASplitAtARawKeyLeavesTransactionalKeysInReach` in
`internal/lab/checks/safety`. `TestABoundPartsTheRawKeysAtItsKey` in `internal/api/keytext`, and
`TestGuardsEncloseARawBoundAndGoOnlyAfterIt` in `internal/placement/planner`.
