# keeper-ailments-not-shown: `status` knew nothing of a keeper's log, certificate files or CPU quota

**Status:** fixed. An independent check of 917675b2, by a model, found it.

**How it showed.** A keeper refused its renewed certificate, had a full log, or was throttled. `status` tells of each for any other server, and said nothing.

**Cause.** A keeper did not watch for those, and the census read them only of storage nodes.

**Fix.** It sends them in its heartbeats, and the census reads them of every node that is heard.

**Cost.** None.

**Test.** `TestStatusWarnsOfAKeepersCertificate` spoils a keeper's key. The other two ailments travel in the same field.
