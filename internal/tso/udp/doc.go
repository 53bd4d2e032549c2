// Package udp is the part of a frontend's event loop that talks to Linux. Its raw system calls are
// here or in package xdp, as is every number that was tuned to a processor or a kernel. Nothing
// in this package affects which timestamp anyone gets: a mistake here costs only time.
//
// # The problem
//
// At the peak, a frontend answers several hundred thousand small datagrams a second. The obvious
// server, with package net and a goroutine for each request, pays for a system call and a wake-up
// for each of them. Waking a core costs more than answering a request.
//
// # The parts
//
// Package frontend runs a few loops, each on a thread of its own, and builds them from these:
//
//   - [Socket] moves datagrams in bursts, with recvmmsg and sendmmsg, or through package xdp.
//   - [Steering] tells the kernel which loop gets each datagram (SO_REUSEPORT with a BPF program),
//     and uses no more loops than the load needs.
//   - [Waiter] decides how a loop waits: it spins near the peak, and otherwise sleeps in ppoll.
//   - [Progress] lets a loop steal work from another that has fallen behind.
//   - [EventFD] lets other goroutines wake a loop.
//
// journal/busy-loops.md and journal/pacing.md have the measurements that chose these techniques.
// journal/tuning-numbers.md lists every number, and says which are fitted to our machines.
package udp
