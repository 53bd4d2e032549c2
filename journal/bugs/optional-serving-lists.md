# optional-serving-lists: a node that left out two "optional" lists had all its ranges called UNKNOWN

**Status:** fixed.

**Found by** a model that wrote a storage node from `docs/extensions.proto`.

**How it showed.** The node sent the first five of the seven `serving_lists`, as the document allowed. `status` called all 120 ranges UNKNOWN, and gave no cause.

**Cause.** The decoder demanded all seven, and dropped the whole field otherwise.

**Fix.** The field may end after any list, as a tuple may end after any value. Mending only the text would have had every other node send six empty lists for features that it lacks.

**Tests.** `TestANodeMayEndItsServingListsAfterAnyOfThem`.
