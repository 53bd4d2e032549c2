// Package xdp lets a frontend read gateways' requests, and send their answers, through AF_XDP
// sockets. Like package udp, it has no effect on which timestamp anyone gets.
//
// # The problem
//
// Most of what a message costs a frontend is the kernel's IP and UDP code, above all for sending.
// An AF_XDP socket skips that code, but must then do its work: it needs the next hop's MAC address
// for every gateway, and must notice when routes and neighbours change.
//
// # The rule
//
// An answer goes back the way that its request came. A small program on the device (program.go)
// passes the Ask frames for one port to our sockets, and everything else to the kernel. The answer
// is the request's frame with its addresses swapped (frame.go). So there is no table of routes to
// keep, and a new next hop is followed from its first request on.
//
// Each receive queue of the device has its own rings (queue.go). Any loop may read any queue, so
// that loops need not match the device's queues, and a slow loop holds nothing up.
//
// The frontend's UDP sockets stay open. They get whatever the program does not take, and all
// requests while it is detached (port.go). The kernel detaches it when the process ends.
//
// # What is given up
//
// These datagrams bypass the host's firewall and traffic control. A request's UDP checksum is not
// verified, since virtual devices leave it unfinished. So a frontend uses this package only with
// TLS, under which every datagram is authenticated.
//
// journal/af-xdp.md has the measurements, and the designs that were rejected.
package xdp
