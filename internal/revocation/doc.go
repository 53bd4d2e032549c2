// Package revocation brings revoked certificates from the members' log to every server.
//
// `meridian cert revoke` commits a record. Each member reads such records from its own copy of the
// log. Every member, relay and storage node also keeps a long poll open to every member, so one
// reachable member is enough. A process that learns of a revocation closes the certificate's
// connections, which ends its fast lane sessions too, and refuses its handshakes (package trust).
//
// The list only grows, and lists merge by union. So no order of arrival, lagging member or old
// backup can make a process accept a certificate again. Members and storage nodes also keep the
// list in a file, because after a restart they accept connections before they hear from a leader.
//
// Only members are believed, since anyone else could revoke the admins. What a single member says
// is obeyed, but joins the list only when it is confirmed, because that member may itself be
// revoked (package revoked). See journal/revocation.md.
package revocation
