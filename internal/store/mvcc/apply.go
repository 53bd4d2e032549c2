package mvcc

import "github.com/cockroachdb/pebble/v2"

// Load is what one request cost, for the node's reports.
type Load struct {
	// Position is the first that it touched. Pass it through Bound before splitting there.
	Position    []byte
	Keys, Bytes int
}

// Result is the outcome of a command, which only its proposer needs.
type Result struct {
	Reply any
	// Outside is a position that the command named and the range does not hold. If it is set, nothing was written.
	Outside []byte
	Load    Load
}

// Apply carries out a committed command on an indexed batch, and raises the range's marks.
// An error is a failure of the disk, or a log written by a newer version: the node must stop.
func Apply(batch *pebble.Batch, r *Range, command []byte) (Result, error) {
	return Result{}, nil
}
