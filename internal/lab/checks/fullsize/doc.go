// Package fullsize runs real members whose replicated state is as large as that of a cluster at the
// design size, or of one that has run for years. The storage nodes are only registered, and hold no
// data.
package fullsize
