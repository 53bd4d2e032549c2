# status-misses-other-members-gateways: `status` knew only the gateways of the member that was asked

**Status:** fixed.

**How it showed.** The script for [a gateway that is cut from a node](healthy-beside-cut-gateway.md) got HEALTHY again, in two runs of three. No release has it.

**Cause.** The parameter by which a member asks another for a summary was renamed, but not in the list of those that members accept. Relays have no such list, and the tests used a relay or waited until the gateway's own member was asked.

**Fix.** The list has the new name.

**Test.** `TestStatusNamesTheSlowestGatewayAndCertificatesThatEnd` now asks every member. That was added after the fix. The script held in three runs of three.
