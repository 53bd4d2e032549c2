# expiring-authority: nothing warned of an authority that expired before its certificates

**Status:** fixed.

**How it showed.** Twenty seconds before an authority expired, the metric gave 364 days, and `status` had no warning. Standing connections outlived the
expiry, so timestamps stopped only at the next short network fault, and then for good.

**Cause.** Only the holder's own certificate was read, `cert issue` ignored its signer's date, and `status` knew only the members' certificates.

**Fix.** The expiry is now that of the verified chain, in the metric, `status` and `cert show`. `cert issue` caps a certificate at its signer's expiry,
and says so. The leader learns the expiry of each relay and storage node from a handshake of its own, at most every 10 minutes unless it is near.

| way to learn of the other servers | verdict |
|---|---|
| Read the certificates of the standing connections. | Rejected. They keep the old certificate after a renewal, so the warning would stay for two weeks. |
| Add a field to heartbeats, and one to relays' reports. | Rejected. That is two changes of protocol for something that changes once a year. |
| Make a new connection, two at a time, when a census is asked for. | Chosen. With 500 nodes it is about one handshake a second. |

Gateways' certificates are still not watched by the servers.

**Tests.** `TestStatusWarnsOfAnExpiringAuthorityUntilEveryServerHasLeftIt`, in `internal/cli`, and `expiry_test.go` in `internal/trust`.
