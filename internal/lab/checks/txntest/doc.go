// Package txntest tests the client of transactions, package client/txn, against clusters of real
// processes. Those tests cannot live in the client's own module, which does not have the servers.
package txntest
