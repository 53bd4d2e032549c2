package rangemap

import (
	"errors"

	"github.com/ledgerline/meridian/nodekit/model"
)

// The map is made of the terms that it shares with storage nodes. Package model describes them.
type (
	NodeID       = model.NodeID
	RangeID      = model.RangeID
	Epoch        = model.Epoch
	Replica      = model.Replica
	Load         = model.Load
	Range        = model.Range
	Stamp        = model.Stamp
	Digest       = model.Digest
	Learner      = model.Learner
	BucketSet    = model.BucketSet
	Itemized     = model.Itemized
	Item         = model.Item
	Unheard      = model.Unheard
	Copy         = model.Copy
	CopyProgress = model.CopyProgress
)

// These are their bounds.
const (
	MaxKeyBytes   = model.MaxKeyBytes
	MaxBoundBytes = model.MaxBoundBytes
	MaxReplicas   = model.MaxReplicas
	MaxRangeBytes = model.MaxRangeBytes
	Buckets       = model.Buckets
	MaxItems      = model.MaxItems
	MaxInherited  = model.MaxInherited
	MaxAdvancing  = model.MaxAdvancing
	GrantLasts    = model.GrantLasts
)

// These are the reasons for which a report is rejected. A rejected report leaves the map unchanged.
var (
	ErrMalformed   = model.ErrMalformed
	ErrStale       = errors.New("stale report")
	ErrUnknownNode = errors.New("unknown storage node")
	ErrFull        = errors.New("the range map is full")
)
