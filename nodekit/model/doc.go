// Package model has the terms that the coordinator and storage nodes share: ranges and their
// encoding, epochs, fences, digests and copies. It does no I/O, and knows no wire protocol.
package model
