# gateway-authority-expires-unannounced: `status` never warns of the gateways' expiring intermediate authority

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** The gateways' certificates come from an intermediate authority of their own, which is a year old and ends in 45 s. `status` says HEALTHY, with no warning, before and after. At that moment every gateway of that authority loses its timestamps. No metric shows it either, since gateways serve none.

**What it breaks.** "`status` warns two weeks before any certificate or authority expires" (docs/operating.md#security), since 0.3.0 for gateways too. Servers' chains are judged whole (trust.ExpiryOf).

**Cause** (read). client.leafOf keeps only the first certificate of the chain, so ownCertificate.dueEnd sees no authority.

**Fix.** None has been tried in the product. One idea is to report the first link of the chain that falls due.

**Test.** `TestGatewayAuthorityExpiresUnannounced`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
