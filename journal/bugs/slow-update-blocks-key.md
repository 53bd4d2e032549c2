# slow-update-blocks-key: an `Update` of over 3 s kept others from its keys for a minute, and still failed

**Status:** fixed.

**Found by** an independent check of [turns](../turns.md), by a model, before they were released.

**How it showed.** A function of 3.3 s lost 18 times. The key stood still for 48 s of 63.

**Cause.** Nothing renewed a place during a try. It held the others for 3 s, and expired just before its owner's prewrite.

**Fix.** `Update` renews its place while its function runs, for up to twice its last try, and at most 10 s. A transaction whose last try would not fit takes no place. In a loop of `Begin` and `Commit` that limit is 3 s,
since nothing shows that such a try is running.

**Cost.** A slow `Update` can hold a key for up to 10 s in each turn, of which it needs one or two. A slower transaction can starve, as it did before there were turns.

**Test.** `TestATurnLastsThroughASlowUpdate` in `internal/store/kvapi`.
