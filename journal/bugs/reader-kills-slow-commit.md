# reader-kills-slow-commit: over a slow link, a reader rolled back every try of a large commit

**Status:** fixed.

**Found by** an independent check of the clients, by a model.

**How it showed.** A gateway that could send 8 Mbit/s committed 8 MB, while another only read the first key. `Update` gave `ErrConflict` after four tries and 72 s. 2 of 3 runs. The control passed.

**Cause.** A lock lived for 3 s from when its prewrite began to be sent, so it arrived expired. Its renewals shared the full connection.

**Fix.** A retry's locks live longer by the time that the last try's commit took, as far as a link of 1 Mbit/s can explain that for its size.

**Not taken.** Giving every large transaction that time at once. A dead gateway's locks would then last half a minute on a fast network too.

**Cost.** The first try is still lost. If a gateway dies amid the retry of a large commit, its locks last as much longer, up to a minute.

**Test.** `TestARetriedCommitsLocksOutliveTheirTransit`.
