// Package routecheck finds out whether a cached route still holds, without the coordinator.
//
// # The problem
//
// A gateway keeps a route until a storage node refuses it, and the thief of a node's certificate
// refuses nothing. So the thief could go on answering for a range long after that has left its
// node. The coordinator knows better, but a fleet cannot ask it about every request.
//
// # The rule
//
// Beside each request, the gateway asks the route's other replicas whether the range is still as
// the route says. A replica agrees only if it is a voter, has that epoch, and has no change of the
// range in its log, not even one that it has yet to apply. It answers as carefully as it would
// serve a read, so that neither an old disk nor a node that was given up can agree.
//
// The route holds once half of its replicas, rounded up, have agreed. Those that have the same
// certificate name as the node which answered the request do not count.
//
// If too few agree in time, or too many are known to be silent, the gateway takes a new timestamp
// and asks the others for a pin. That is the coordinator's promise not to change the route without
// that replica before a certain timestamp, so one is enough. The coordinator itself is asked only
// if no replica has a pin, as when the route is stale.
//
// # Why the rule is safe
//
// Keys leave a node only by a removal, a split or a merge. The first such change after the route's
// epoch is committed by a majority of the route's voters. Every majority includes one of those that
// agreed, and each of these answered after the request began. So the change was committed later.
//
// Without a pin, one other replica of three would not do, because it may be the one that has missed
// the change. The server's package pins says why a pin is as good as a lookup.
//
// journal/bugs/former-replica.md has the costs, and the designs that were rejected.
package routecheck
