# gateway-without-timestamps-keeps-locks: a gateway that was cut from the members renewed its locks for a minute

**Status:** fixed.

**Found by** an independent check of the clients, by a model.

**How it showed.** A gateway lost the members after its prewrite, but still reached the storage nodes. Other gateways' payments on those keys stopped for the 60 s in which it waited for a commit timestamp. A test showed the same of a route that it needed after a split.

**Cause.** [The earlier fix](cut-gateway-holds-shared-key.md) counted only failed prewrites as stalls.

**Fix.** A commit also stops renewing once it has had no prewrite or commit under way for 3 s, whatever it waits for. On real processes, another gateway then wrote the keys after 6 s. Before, it gave up after 30 s.

**Cost.** After timestamps have stopped for over 5 s, a waiting commit can end in `ErrConflict`, if someone needs its keys. Each prewrite and commit takes a mutex twice.

**Test.** `TestAGatewayThatIsCutFromTheCoordinatorFreesItsKeys`.
