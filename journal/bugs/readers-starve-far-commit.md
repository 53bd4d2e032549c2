# readers-starve-far-commit: readers kept a distant gateway's commit from ever landing

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** With a round trip of 60 ms, beside 50 reads a second, a `Put` sent about 220 commits in 30 s, and failed.

**Cause.** Each reader raised the lock above its own snapshot. A commit timestamp is a round trip old when it arrives.

**Fix.** Once a transaction has had two commits refused so, its primary's leader lets no reader raise the lock for 3 s (`kvapi/outrun.go`). Those readers wait, which is always safe. This needs nothing of the client.

**Cost.** Readers wait for such a writer's next commit, or up to 3 s if it has died.

**Test.** `TestReadersDoNotOutrunACommitForEver` in `internal/store/kvapi`.
