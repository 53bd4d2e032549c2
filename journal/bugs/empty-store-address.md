# empty-store-address: new stock clients could not use a range that named a forgotten node

**Status:** fixed.

**How it showed.** A node that was newer than the backup died with the members. After the `restore`, and the `node remove` that
`status` advised, its ranges served again. But every call of a new `client-go` failed there with "empty store(8) address", until
the replica had been replaced. No answer was wrong.

**Found by** a tester, on real processes.

**Cause.** The record of a node that is given up after a restore has forgotten it has no address. `client-go` looks up every
replica of a route, and fails the route if one has none.

**Fix.** `GetStore` gives `0.0.0.0:0` for it, where nothing can listen. The client reads the address again every 15 s, so it finds
the node if that returns.

**Cost.** None.

**Second reader.** The tester's case passes. A storage node takes an address from `GetStore` only for a range's leader that is not gone.

**Tests.** `TestGetStoreGivesAnAddressToANodeThatARestoreForgot` in `internal/placement`.
