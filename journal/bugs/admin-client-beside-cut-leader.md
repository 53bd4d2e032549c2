# admin-client-beside-cut-leader: PD's client with an admin's certificate gets no timestamps while it is cut from the leader

**Status:** open.

**Found by** an independent check of the clients, by a model, as a lead.

**What it takes.** TLS, PD's client with an admin's certificate, and one cut link.

**How it showed.** A client that reached both followers got no timestamp in 20 s, and in the first report none for 52 s. With a gateway's certificate it was served, and so was `meridian timestamp` with the admin's. No answer was wrong. The remedy is to take timestamps with a gateway's certificate.

**Cause.** `isDiscovery` (internal/api/pdapi/steer.go) steers only gateways, because a relay cannot forward a call with an admin's rights. Every other role is told the true leader, as under PD.

**A fix, not yet tried.** Steer admins too, but only among members. Every choice of a frontend would then need the caller's role. It would also move the tools that use such certificates, and a move can fail a request.

**Test.** `TestAdminClientBesideCutLeader`, which is marked as expected to fail.
