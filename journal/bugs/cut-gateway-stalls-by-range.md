# cut-gateway-stalls-by-range: a gateway with one cut link stopped a shared key once for each range beyond the cut

**Status:** fixed.

**Found by** an independent attempt to break the fixes of the clients, by a model.

**How it showed.** With 300 ranges beyond one gateway's cut link, a healthy gateway confirmed only 41 of 100 payments, in one run.

**Cause.** [The earlier fix](cut-gateway-holds-shared-key.md) remembered stalls by range. A payment into a range that had not yet failed locked the shared key again.

**Fix.** The gateway also remembers each node whose last prewrite was lost, and locks keys in the ranges that it leads before others.

**Cost.** Each prewrite takes a third mutex. After a lost prewrite, a commit can take one more round trip. A range whose route names an outdated leader still stops the key once.

**Test.** `TestALostPrewriteStallsEveryRangeThatItsNodeLeads`.
