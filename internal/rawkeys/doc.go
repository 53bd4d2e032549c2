// Package rawkeys converts the raw keys that releases up to 0.1.1 stored into transactional keys,
// and then drops them. It is a client, and converts on nodes of release 0.1.1 too.
//
// Convert copies one page of raw keys in each transaction. The same transaction checks that none of
// its new keys exists, and advances a record of progress, which is itself a transactional key. So
// every raw key is copied exactly once, whatever crashes and however many runs there are at a time.
// In particular, a later run does not bring back a copy that an application has since deleted.
//
// Raw keys have no snapshot, and a node of release 0.1.1 still takes writes of them. So the record
// holds a digest of all that was copied, and a conversion counts only once a second reading of all
// raw keys has the same digest. Drop reads them a third time, when no node can write them any more.
//
// See journal/every-write-has-a-timestamp.md.
package rawkeys
