# empty-key-reverse-scan: a reverse scan repeated its keys without end

**Status:** fixed.

**How it showed.** A cluster of one range held the transactional keys "", a, b and c. A reverse scan in
batches of two gave c, b, a, "", c, b, a and so on, with no error.

**Found by** a tester, on real processes.

**Cause.** After a full batch `client-go` asks for the keys below the last one. An empty bound means no bound.

**Fix.** A full batch of a reverse scan that ends on the empty key is answered with an error. A shorter batch
would pass for the end of the scan, and so lose that key.

**What failed.** Refusing to store the empty key was considered. It would not help data that exists.

**Cost.** Such a scan fails, and needs a lower bound or another batch size.

**Tests.** `TestAReverseScanDoesNotBeginAgainAfterTheEmptyKey` in `internal/store/kvapi`.

**Second reader.** The first case now ends with the error on real processes. Scans in both directions, with four
batch sizes and five upper bounds, each gave the right keys or an error.
