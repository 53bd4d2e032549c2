package admin

import (
	"time"

	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

// Span is the keys from Start up to End. An empty End stands for the end of all keys.
type Span struct {
	Start keytext.Key `json:"start"`
	End   keytext.Key `json:"end"`
}

func (s Span) String() string { return keytext.Span(s.Start, s.End) }

// SpreadRequest asks for the ranges that begin in a span to be dealt out evenly, and kept from
// merging. It replaces an earlier one for the same span.
type SpreadRequest struct {
	Span
	Keep time.Duration `json:"keep_ns"`
	// DryRun changes nothing, and only shows whether the request would be refused.
	DryRun bool `json:"dry_run,omitempty"`
}

// Spread is a span that is kept spread.
type Spread struct {
	Span
	Until time.Time `json:"until"`
	planner.DealProgress
	// IsPaused says that nothing is moved for it until planning is resumed.
	IsPaused bool `json:"paused,omitempty"`
}

// Splits is keys at which ranges are to begin. As an answer, it has those at which none does yet.
type Splits struct {
	Keys []keytext.Key `json:"keys"`
}

// KeyRequest names whatever has a key.
type KeyRequest struct {
	Key keytext.Key `json:"key"`
}
