# overlapping-member-add: a `member add` that overlapped its first try was refused, though the member was added

**Status:** fixed.

**Found by** an independent check, by a model.

**How it showed.** The command exited 4, with "repeats a name".

**Cause.** The server looked for the member only before it waited for the change that was under way.

**Fix.** The core tells a repetition from a clash, and the server answers the first as a success.

**Cost.** None.

**Test.** `TestARepeatedAdditionIsToldFromAClash` and `TestAnAdditionThatOverlapsItselfIsToldSo` cover the core's part.
