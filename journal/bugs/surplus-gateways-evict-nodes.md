# surplus-gateways-evict-nodes: gateways that found no room took the storage nodes' connections

**Status:** fixed.

**Found by** an independent check of overload, by a model.

**How it showed.** Members had room for 840 connections, and 900 idle gateways called, each with its own certificate. All nodes
lost their heartbeats, and stopped serving 40 s later.

**Cause.** A full port let a newcomer evict any identity with two connections. A node needs two, and a gateway one.

**Fix.** Storage nodes have a reserve of an eighth of a port, and relays and admins a sixteenth each. A role within its reserve
loses no connection to another, and takes one if the port is full. Beyond it, identities share as before.

**Cost.** On a full port, a stolen `store` certificate can displace up to an eighth of the gateways. Without TLS there are no
roles, and so no reserves.

**Tests.** `TestGatewaysCannotTakeTheConnectionsThatOtherRolesNeed` in `internal/port`.
