# agent-port-serves-any-user: every local user got timestamps and routes at the agent's PD port

**Status:** fixed.

**Found by** an independent check of 917675b2, by a model.

**How it showed.** The user `nobody`, who could open neither the socket nor a certificate, got a timestamp and a route under TLS. The manual
said so.

**Cause.** The port checked nothing about its callers.

**Fix.** The agent asks `sock_diag` who owns each connection's other end, and applies its socket's owner, group and mode. The kernel gives
only the user. So a user counts as in the group if `/etc/group` says so, or if one of its processes is, which covers groups from systemd and
LDAP.

**What would have failed.** `netlink.SocketGet` compares only ports, and misses Java's IPv4 connections on IPv6 sockets. The kernel names
root as the owner of a socket that has been closed, so a caller could have written its request and left. Remembering a scan of the processes
for a second would have refused a caller that had just started.

**Cost.** A caller in another container must have the agent's user, or share its process namespace. A refused caller sees only a closed
connection, and the agent's log says why. Callers of the socket can still hold collection back, which is what it is for.

**Test.** `TestPDsPortAdmitsTheSocketsUsers` and `TestACallerThatHasClosedItsSocketIsNotTakenForRoot` in `internal/agent`.
