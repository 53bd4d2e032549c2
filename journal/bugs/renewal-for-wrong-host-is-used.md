# renewal-for-wrong-host-is-used: a server took a renewed certificate that was not for its own address

**Status:** fixed.

**Found by** an independent check of certificates, by a model.

**How it showed.** Three members were renewed with `--host 127.0.0.1`. Each took the new certificate at once, and no new client
got a timestamp.

**Cause.** A reload checked only the chain, the use as a client, and the role.

**Fix.** A server keeps its certificate if that is good for serving at its advertised host, and the new one is not. A storage node
also keeps its name. `cert issue` names the hosts that a renewal drops.

**Cost.** A certificate for a new address or a node's new name takes effect only at the next start. Wrong files must be mended
before then.

**Tests.** `TestAServerTakesNoRenewalThatWouldCutItOff` in `internal/trust`.
