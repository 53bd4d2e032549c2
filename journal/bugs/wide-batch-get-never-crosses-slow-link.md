# wide-batch-get-never-crosses-slow-link: a `BatchGet` over many ranges never succeeded over a slow link

**Status:** fixed.

**Found by** an independent check, by a model, before the cause was released.

**How it showed.** A read of 120 values of 1 MiB, from 120 ranges over 20 Mbit/s, failed after a minute.

**Cause.** [All its requests went at once](wide-batch-gets-lose-connection.md), shared the link, and were cancelled together after 15 s.

**Fix.** That tuning is undone for reads. [large-page-never-crosses-slow-link](large-page-never-crosses-slow-link.md) has the fix of the timeout, its cost and its test.
