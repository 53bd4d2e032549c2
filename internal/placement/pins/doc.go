// Package pins lets one storage node speak for the coordinator about a route. It does no I/O.
// Package placement grants the pins, package pinned keeps them on a storage node, and package
// routecheck uses them in a gateway.
//
// # The problem
//
// Under TLS, a gateway believes a node's answer only if the node still had the range after the
// request began. One other replica of three cannot show that, since the range may have moved
// without it. So with a zone dead, every request would need a lookup.
//
// # The rule
//
// A node that is asked about such a route takes a delegation, as in NFSv4, which ends at a time of
// the oracle. It renews the delegation for as long as gateways ask. Once for each route, it asks
// whether the range map has that route, which is then pinned under the delegation.
//
// While a node has a delegation, no route that names it loses another node or changes its keys,
// unless the node has confirmed that it holds the new route. If it does not confirm that, its
// delegation is recalled: it gets a new number, which voids its pins, and the change waits until
// the oracle's time has passed the end of the old one. A change that only takes the holder itself
// out of the route need not wait, or a thief could put off its own removal. The range's next change
// waits instead.
//
// The log says whether any delegation may be running. If so, a new leader accepts no such change,
// and no route for keys that have none, until the length of a delegation has passed. If every term
// were shorter than that, no such change would ever get in. So a leader at which changes wait logs
// a limit, and grants no delegation that ends after it. Its successors wait only until then, and
// keep to it too.
//
// # Why the rule is safe
//
// A gateway takes a timestamp after its request began, and shows it to the holder. The holder says
// that the route is pinned under a delegation which ends no earlier, and that its replica is still
// at that route's epoch. So when the request began, it had confirmed no later route, and no leader
// had seen a timestamp beyond the delegation. A lookup would then still have named every other node
// of the route for those keys. That is what the gateway would have asked for, and it rests on no
// clock.
//
// spec/pins.pml is a model of these rules, and journal/pinned-routes.md has the rejected designs.
package pins
