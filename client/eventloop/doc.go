// Package eventloop reads the sockets of clients, and keeps their timers.
//
// With a goroutine and a timer of its own, each client of a process that has hundreds spends more
// on being woken than on its message, since none of that memory is in the cache. So clients have
// seats in a Loop, which is one epoll set and one heap of times. The more that waits, the more each
// wakeup serves, so a backlog makes a message cheaper.
//
// A process runs at most one Loop for each processor (Pool). Its first clients therefore have one
// each, and share nothing. An owner may instead make a Loop, and turn it from a thread of its own.
//
// journal/client-cost.md has the measurements.
package eventloop
