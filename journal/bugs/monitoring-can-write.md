# monitoring-can-write: the manual gave Prometheus and browsers a certificate that can overwrite any key

**Status:** fixed. Certificates that were issued for that must be replaced and revoked, as the changelog says.

**Found by** a model that followed `deploy/README.md` as a new user.

**Cause.** No role could read metrics and the dashboard without further rights. The least was `gateway`, and keys have no access control.

**Fix.** There is a role `observer`. The port confines it before any handler runs: to a list of HTTP reads, to gRPC's health check, and to none of Meridian's own protocols (`port/observer.go`).

**Why not in each handler.** The fast lane, tunnels, lookups and several HTTP handlers serve any certificate, so merely adding a role would have given it timestamps and routes. Each later handler would have had to remember it too. The cost of one list is that a new read of the dashboard must be added there, which a test demands.

**What is left.** The bounds of ranges are keys, and the dashboard's heat map and search are made of them. They are shown, and [the threat model](../../docs/threat-model.md#an-observer) says so. To hide them was weighed. The search tells which range holds a key, which gives a bound away by bisection, so it would have had to go too.

**Tests.** `TestAnObserverOnlyObserves` in `adminserver` finds the paths, gRPC methods and protocols in the source and the registries, and tries each at every kind of server. `TestObserversAreConfined` in `port` has handlers that check nothing, and three mutants.
