// Package registry decides who the storage nodes are: who may register, at which address and under
// which certificate, which process runs as each node, and whose heartbeats earn a lease.
//
// A Table makes no call and commits nothing. Each decision returns the records that it would
// change, or a refusal. The leader commits those to the consensus log, and only then hands them to
// Put. So the rules run alike in a member, in a test, and in the storage node's simulator.
//
// A node's Standing changes in these ways:
//
//	from       to         when
//	(none)     Admitted   it registers
//	(none)     ShutOut    it registers after a restore, and another node has banned it
//	(none)     GivenUp    it registers, and a rebuild has given up all nodes without records
//	Admitted   ShutOut    another node has banned it, and this generation has not heard it
//	ShutOut    Admitted   the accuser's certificate is revoked
//	any above  Displaced  an empty node takes its address, or an operator gives it up for now
//	Displaced  Admitted   it registers again, with its own disk
//	any above  GivenUp    an operator or a rebuild gives it up for good
//	any above  Removed    it is draining or lost, and holds no replica
package registry
