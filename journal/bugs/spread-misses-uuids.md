# spread-misses-uuids: a span of UUIDs was cut where no key can be

**Status:** fixed.

**Found by** a model, [on real processes](../runs/breaking-nodes-and-agents.md#spreading-a-span). No release has it.

**How it showed.** Four parts from the lowest UUID to the highest began at `=m=m`, `KKKK` and `Y)Y)`. So the two in the middle could never get a key.

**Cause.** The dashes are no hexadecimal digits, so the bounds were read as numbers in all printable characters.

**Fix.** Punctuation that both bounds have at the same place is left out of the numbers, and put back into the cuts.

**Test.** `TestASpanIsDividedInTheAlphabetOfItsBounds`, whose new cases failed before the fix.
