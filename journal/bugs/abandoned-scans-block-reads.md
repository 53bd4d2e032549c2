# abandoned-scans-block-reads: scans that were given up went on running, and blocked their gateway's other reads

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** After 32 scans over deleted keys had timed out, a `Get` took 23 s.

**Cause.** A read took no context, and scans shared their caller's 16 slots with reads of single keys.

**Fix.** Every read of a span checks at each key whether its call has ended. Scans have slots of their own.

**Cost.** A caller can have 16 more small replies being built.

**Test.** `TestAScanPausesAmongDeletedKeysAndGoesOn` in `internal/store/kvapi`.
