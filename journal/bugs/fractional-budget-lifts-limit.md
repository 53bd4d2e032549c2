# fractional-budget-lifts-limit: a copy budget of 0.5 was stored as "no limit"

**Status:** fixed.

**Found by** an independent check of the operator's commands, by a model.

**How it showed.** `settings set cluster.bytes_per_s=0.5`, meant as 0.5GB, stored 0.

**Cause.** The parser of sizes drops a fraction of a byte, and 0 switches a limit off.

**Fix.** A fraction without a unit is refused, and so is any size that only rounds to zero.

**Cost.** None is known. A whole number without a unit still means bytes.

**Tests.** `TestASizeWithAFractionOfAByteIsRefused` in `internal/api/adminserver`.
