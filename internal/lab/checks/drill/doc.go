// Package drill holds only tests. Each does one thing to a cluster of real processes, such as a
// failover, a restore or a change of members, and checks from outside what clients and operators
// see. Package torture does many such things at once, at random.
package drill
