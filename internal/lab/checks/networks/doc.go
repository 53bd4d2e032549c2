// Package networks tests real processes under ordinary faults of networks and names: a wrong MTU,
// a host with two addresses, and a name server that is dead, slow or wrong. Its tests run in
// namespaces of their own.
package networks
