# denied-promise-not-logged: a denied request to stop the rolls left no line in the log

**Status:** fixed. An independent check of 917675b2, by a model, found it.

**How it showed.** A gateway's certificate asked a keeper and a storage node for a promise. Both refused, and neither logged it.

**Cause.** The handler answered 403 by itself. So did those of a rebuild's calls to a storage node, and of the two detours through a member.

**Fix.** They all call `port.Deny`, which writes the audit line. A denied read is still not logged.

**Cost.** None. The lines share the limit on denials.

**Test.** `TestAServerOfEachKindLogsTheActionsThatItDenies`. It does not call the detours.
