# healthy-beside-ailing-server: `status` said HEALTHY beside a relay's or storage node's full log, or refused certificate

**Status:** fixed.

**Found by** a model's reading, after [the same fix for members](healthy-with-full-log.md).

**Cause.** Those servers told only their own logs.

**Fix.** Each looks once a second. A node puts two bits in its heartbeat, and a relay in its entry of the roster. `status` names them under `log-failing` and `certificate-refused`. The look has a goroutine of its own, so that files on a hung disk cannot delay a heartbeat. Asking each server during a census was rejected, since that is a thousand calls.

**Cost.** The reason for a refusal is only in that server's log. Servers of 0.2.0 neither send the bits nor read them, and `nodekit` does not set them. A stolen relay's or node's certificate can raise a false warning about itself.

**Tests.** `TestStatusWarnsWhileARelayOrANodeRefusesItsCertificateFiles` and `TestStatusWarnsWhileARelaysOrANodesLogTakesNoLines`.
