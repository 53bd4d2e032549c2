// Package admin defines the requests and answers of a member's HTTP API for operators. The JSON
// keys of these types are a public interface: scripts read them from `meridian ... --json`.
//
// The rest of that API is in the packages beside this one:
//
//	adminserver   the handlers, and the table of all routes
//	adminclient   the client that the command line and the lab call it with
//	pdhttp        the part of PD's HTTP API that Meridian serves
//	router        who may call a route, forwarding to the leader, and the audit log
//	health        the answer to `meridian status`: a verdict, warnings and remedies
//	availability  whether a range is served, judged from storage nodes' reports
//	query         reads of the leader's range map and planner
//	httpjson      one JSON call over HTTP, and its errors
//	keytext       how people write keys
//	words         counts, sizes and lists in English
package admin
