// Package agenttest tests `meridian agent` as a process, and the clients in clients/. It has no
// code but its tests. Those of the clients need javac, cargo, python3, uWSGI and gevent, so only
// `make clients` runs them.
//
// Each client is tested through a driver in testdata. That reads lines of an ID, a command and its
// arguments, runs each on a thread, and prints the ID with "ok" and the result, or with "error",
// the error's type and its message. Keys are in hexadecimal, after an x. The commands are:
//
//	timestamps COUNT MILLIS      the first timestamp, with a timeout
//	burst CALLS                  a timestamp for each of that many calls, made without waiting
//	locate KEY MILLIS            a route
//	relocate KEY                 a route, after reporting the last one that was located as stale
//	scan START END               the IDs of the ranges
//	hold TS, release TS          nothing
//	load THREADS PER_S SECONDS   the nanoseconds that each call has waited
package agenttest
