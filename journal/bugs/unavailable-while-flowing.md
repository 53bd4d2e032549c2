# unavailable-while-flowing: a replaced majority called timestamps unavailable while they flowed

**Status:** fixed.

**Found by** an independent check of commit 92fad4cc, by a model.

**How it showed.** Two members were cut off, and the third was recovered alone. Between two commits, each old member said UNAVAILABLE.

**Cause.** A leader at its horizon spoke for the whole cluster, although a silent member may have been recovered.

**Fix, cost and tests.** Those of [verdict-on-timestamps](verdict-on-timestamps.md): `status` asks for a timestamp. Played once more on real processes, this scene gave no false verdict.
