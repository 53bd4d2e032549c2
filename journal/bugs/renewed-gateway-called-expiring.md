# renewed-gateway-called-expiring: timely renewals of gateways' certificates make `status` DEGRADED

**Status:** open.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** A gateway's certificate is renewed in good time. At the moment when the OLD one would have fallen due, the gateway reports it as overdue all the same, and `status` says DEGRADED: "the certificate of gateway ... expires soon". That lasts until the gateway's next report (2 s in a small fleet), and happens once for each gateway and renewal. So with short-lived certificates the verdict flaps, and `status --strict` fails. By that sum, 2,500 gateways with certificates of an hour keep a cluster DEGRADED for most of the time.

**What it breaks.** P9, and docs/operating.md#security (the warning comes with a quarter of the lifetime left). It undoes part of the fix of short-lived-certificates-block-restarts.

**Cause** (read). client.ownCertificate.dueEnd reads the files again only once the certificate that it remembers is due. It does so aside, and meanwhile returns the remembered one's end.

**Fix.** None has been tried in the product. One idea is to report an end only if it was read after the certificate fell due.

**Test.** `TestRenewedGatewayCalledExpiring`, in `internal/lab/checks/scenes`, is marked as expected to fail. `make open-bugs` runs it.
