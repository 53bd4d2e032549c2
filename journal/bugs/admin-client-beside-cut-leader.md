# admin-client-beside-cut-leader: PD's client with an admin's certificate gets no timestamps while it is cut from the leader

**Status:** fixed.

**Found by** an independent check of the clients, by a model, as a lead.

**What it takes.** TLS, PD's client with an admin's certificate, and one cut link.

**How it showed.** A client that reached both followers got no timestamp in 20 s, and in the first report none for 52 s. With a gateway's certificate it was served, and so was `meridian timestamp` with the admin's. No answer was wrong.

**Cause.** `isDiscovery` (internal/api/pdapi/steer.go) steered only gateways, because a relay cannot forward a call with an admin's rights. Every other role was told the true leader, as under PD.

**Fix.** A member steers an admin too, but only among the members (`maySend`). A relay does not steer one.

**Cost.** The tools that use such certificates are now moved, as they always were without TLS, and a move can fail a request.

**Test.** `TestAdminClientBesideCutLeader`, and `TestAnAdminIsSentToNoRelay`.
