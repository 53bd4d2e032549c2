// Package agent lets programs in any language share one Go client, which has the certificate and
// does all that makes a failover short. docs/agent.md specifies what it speaks: the fast lane's
// frames on a Unix socket, and a part of PD's protocol on loopback.
//
// # Why the order holds
//
// Promise P1 says that a timestamp is above every one that any client had received when it was
// requested. The agent keeps no timestamp. It calls the Go client only for requests that it has
// already read, and gives the result to those alone. So each timestamp was issued after its caller
// asked, which is the rule of package batch, applied once more. For the same reason the agent has
// no state to lose, and a caller may repeat its open requests to the next agent.
//
// # Why one caller cannot delay another
//
// Callers share nothing that they can fill. Each connection has goroutines of its own, and a bound
// on its open requests, so one that stops reading blocks only itself. The two things that they do
// share, the agent's processor time and its certificate's timestamps, are rationed in allowance.go.
//
// journal/agent.md has the alternatives, and the measurements.
package agent
