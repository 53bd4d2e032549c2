// Package dial opens the TCP connections of all of Meridian's programs, so that a fault of DNS does
// not become a fault of the cluster. Names are looked up by Go's own resolver.
//
// # The problem
//
// A net.Dialer looks its name up at every dial, within that dial's time limit. Meridian replaces a
// silent connection after about 1 s, and tries again within 50 ms. So with a net.Dialer nothing
// reconnects while the name server is down or slow, and one missing name causes thousands of
// queries a second. It also tries a name's addresses in turn, so a dead one uses up the time.
//
// # The rules
//
//   - A process has at most one lookup of a name under way, with a pause after it. The lookup
//     outlives the dial that began it, so that a later dial gets even a slow answer.
//   - If the lookup fails or is late, the dial uses the last addresses that the name had (as in RFC
//     8767, serving stale data). That holds for "no such host" too, since records do get deleted by
//     mistake.
//   - Such a connection is provisional: the address may have passed to another process. Lookups go
//     on while it is open, and it is closed if one succeeds and does not list its address.
//   - A name's addresses are raced (as in RFC 8305, Happy Eyeballs), the last winner first.
//
// # Why an old address is safe
//
// No answer is believed for the address that it came from. Certificates name hosts, and the
// protocols name clusters, members and storage nodes. Any cache in DNS can give an old address too.
//
// journal/dialling-by-name.md has the alternatives and the measurements.
package dial
