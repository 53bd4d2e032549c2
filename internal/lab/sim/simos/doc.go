// Package simos is a small Linux in memory. With it, a test and all the members, relays, storage
// nodes and commands that it starts run in one process, in simulated time, and the same way for the
// same seed.
//
// # The problem
//
// A leader that is 20 ms late is replaced. So on a crowded machine, a test of real processes meets
// elections at moments that nobody can repeat. It also spends most of its time waiting.
//
// # How it works
//
// Package seeded edits Go's runtime so that one goroutine runs at a time, until it blocks, and so
// that time passes only when all are blocked. Its kerneledits.go adds hooks, which this package
// takes over (hooks.go). The main one is the function through which package syscall, and so
// packages os, net and unix, enter the kernel. Neither the product nor the tests know of it: the
// frontend's recvmmsg and BPF program run as they ship, and the lab calls exec.Command as ever.
//
//   - A process is the goroutines that descend from one call of a program's main (process.go). In
//     a stopped process they park as soon as they wake. That is SIGSTOP and, with the process's
//     descriptors closed, SIGKILL.
//   - Sockets, pipes, eventfds, timerfds and epoll sets are in memory (stream.go, udp.go, epoll.go
//     and descriptors.go). A packet takes 100 to 200 µs, and none leaves the process.
//   - Files are real, but are never synced (files.go).
//   - Any other system call, program or file under /proc ends the test, with its name and a stack.
//
// # What it leaves out
//
// Work takes no time, and nothing is preempted, so it finds no data race and no overload. The host
// has four cores and IPv4's loopback, and runs one build.
//
// All processes share package-level variables, apart from those in globals.go. So the product must
// keep a process's state elsewhere. A lock in such a variable stays locked if its holder is killed.
//
// Only seeded.BuildScenes can link this package. See journal/simulated-scenes.md.
package simos
