package admin

import (
	"time"

	"github.com/ledgerline/meridian/internal/api/availability"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// PurgeRequest names the routes to forget, in exactly one of three ways.
type PurgeRequest struct {
	Range rangemap.RangeID `json:"range,omitempty"`
	Key   *keytext.Key     `json:"key,omitempty"`
	All   bool             `json:"all,omitempty"`
}

// MaxRanges is the most ranges in one answer. To get the next page, start at the last one's end.
const MaxRanges = 10_000

// Range is a range whose bounds are written in the key syntax. Start and End shadow the fields of
// the embedded range, so those are empty after decoding JSON.
type Range struct {
	rangemap.Range
	Start keytext.Key `json:"start"`
	End   keytext.Key `json:"end"`
	// IsOutdated is set in a list, on a range that is not known to be served. Such a range sends no
	// reports, so its leader and its load are only the last that it did report.
	IsOutdated bool `json:"outdated,omitempty"`
}

// RangeOf copies a range, so that it can be used after the range map's lock is released.
func RangeOf(r *rangemap.Range) Range {
	kept := r.Clone()
	return Range{Range: kept, Start: kept.Start, End: kept.End}
}

// ExplainedRange is a range, where it lives, and why it does or does not move.
type ExplainedRange struct {
	Range
	Homes map[rangemap.NodeID]Home `json:"homes"`
	Explanation
	Availability availability.Availability `json:"availability"`
	// Rejection says why a recent report of this range was rejected, if one was.
	Rejection string `json:"rejection,omitempty"`
}

// Home is the storage node that holds a replica.
type Home struct {
	Addr   string            `json:"addr"`
	Labels map[string]string `json:"labels"`
	State  planner.Cause     `json:"state"`
}

// RangeRecovery answers one attempt of `meridian range recover`. The caller repeats its request
// until Done is set.
type RangeRecovery struct {
	Lost  []rangemap.NodeID `json:"lost_nodes"`
	Spans []DeadSpan        `json:"spans"`
	// MustBeOff are the lost nodes that the request must name as switched off, and does not.
	MustBeOff []rangemap.NodeID `json:"must_be_off,omitempty"`
	// Locked are the keys outside the Spans that may lose a write too, because their transaction's
	// primary key is inside. There may be more among the Unsearched.
	Locked     []keytext.Key `json:"locked_keys,omitempty"`
	Unsearched []Unsearched  `json:"unsearched,omitempty"`
	// GaveUp says that this attempt has given the Lost nodes up for good, and done nothing else.
	// In the result of a whole command, it says that they are known to have been given up.
	GaveUp bool `json:"gave_up"`
	// Wait is how much longer the rebuild must wait for lost nodes that still run to stop serving.
	Wait time.Duration `json:"wait_ns"`
	// TimedBy is the storage node whose clock gave Wait, if the leader's did not.
	TimedBy rangemap.NodeID `json:"timed_by,omitempty"`
	// Rebuilt says that this attempt has made new ranges of the Spans.
	Rebuilt bool `json:"rebuilt"`
	Done    bool `json:"done"`
	// Generation is the coordinator's.
	Generation uint64 `json:"generation,omitempty"`
	// Consent is what a request must carry to accept the total losses among the Spans, and no
	// others. NeedsConsent says that it carried another, so that nothing was rebuilt.
	Consent      string `json:"consent,omitempty"`
	NeedsConsent bool   `json:"needs_consent,omitempty"`
}

// Unsearched is the keys of one storage node, beginning at From, that a search for locks has not
// reached.
type Unsearched struct {
	Node rangemap.NodeID `json:"node"`
	From keytext.Key     `json:"from"`
}

// DeadSpan is a span of keys that has no majority, and may have lost its last writes.
type DeadSpan struct {
	Start keytext.Key `json:"start"`
	End   keytext.Key `json:"end"`
	// Node and Range name the best surviving replica, and are 0 if the keys begin empty.
	Node    rangemap.NodeID  `json:"node"`
	Range   rangemap.RangeID `json:"range"`
	Learner bool             `json:"learner"`
	// Behind means that this replica is known to have lagged.
	Behind bool `json:"behind"`
	// TotalLoss means that there is no evidence that any current replica is left.
	TotalLoss bool `json:"total_loss"`
}

// Takeover is a new leader's progress in bringing its range map up to date. A range is fresh once
// it has been reported or confirmed in this term. Unlike a census, a Takeover costs the same
// however many ranges there are.
type Takeover struct {
	Ranges      int `json:"ranges"`
	FreshRanges int `json:"fresh_ranges"`
	// Reports counts the ranges that were reported in full in this term.
	Reports uint64 `json:"reports"`
	// Complete means that enough ranges are fresh for balancing to run. CompleteFor is how long
	// that has been so.
	Complete    bool          `json:"complete"`
	CompleteFor time.Duration `json:"complete_for_ns"`
	LeadingFor  time.Duration `json:"leading_for_ns"`
	// Warming counts the members that have just started, and are still loading their routes.
	Warming int `json:"warming_members"`
}
