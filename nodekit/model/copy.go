package model

import "time"

const (
	// MaxCopies is the most that a coordinator has a node send at once, or receive.
	MaxCopies = 64
	// MaxInherited bounds the copies that a heartbeat lists as inherited from an earlier leader. A
	// node with more sends no list, and is taken to use its whole budget. So many are all small.
	MaxInherited = 16
	// MaxAdvancing bounds those that it lists as advancing, with the learners that are catching up
	// with the log after their copies.
	MaxAdvancing = 64
	// GrantLasts is how long a storage node copies to a learner after the last command that gave it
	// a rate. Such commands come every 8 s, so only a failover of over 20 s pauses a copy.
	GrantLasts = 30 * time.Second
)

// A Copy is a range's data on its way to a learner, as one of its two ends describes it.
type Copy struct {
	Range    RangeID
	From, To NodeID
	// Bytes is the size of the range when the copy began. BytesPerS is the rate that the copy may
	// use, which only its sender knows.
	Bytes, BytesPerS int64
}

// CopyProgress says how much of a range has been sent to its learner. The bytes are not compressed,
// so they may come to many times the size that the range reports.
type CopyProgress struct {
	Range     RangeID
	SentBytes int64
	// Bytes is the size of the range when the copy began.
	Bytes int64
}
