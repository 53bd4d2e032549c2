package rebuild

import (
	"crypto/sha256"
	"fmt"

	"github.com/ledgerline/meridian/internal/pdext"
)

// Each attempt plans afresh, so it may find a total loss of keys that the operator's plan had kept.
// The spans of that plan may be too many for a request. So a request carries only their digest, and
// an attempt that finds other spans lists them and rebuilds nothing. If they are within the plan,
// as after a rebuild of some, the command sends the new digest.

// totalLosses returns the keys that may have no current replica, and those that have none at all.
func totalLosses(parts []Part) (total, emptied []pdext.Span) {
	for _, part := range parts {
		if part.TotalLoss {
			total = append(total, part.Span)
		}
		if part.Source == nil {
			emptied = append(emptied, part.Span)
		}
	}
	return union(total), union(emptied)
}

// LossDigest identifies the total losses among some parts. It is empty if there are none.
func LossDigest(parts []Part) string {
	total, emptied := totalLosses(parts)
	if len(total) == 0 {
		return ""
	}
	digest := sha256.New()
	fmt.Fprintf(digest, "%q %q", total, emptied)
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// Unplanned returns a span of total loss among the parts that a plan had not listed in full as so
// bad a loss, or nil if there is none.
func Unplanned(plan, parts []Part) *pdext.Span {
	total, emptied := totalLosses(plan)
	for _, part := range parts {
		listed := total
		if part.Source == nil {
			listed = emptied
		}
		listed = overlapping(listed, part.Span)
		widened := union(append([]pdext.Span{part.Span}, listed...))
		if part.TotalLoss && !sameSpans(widened, listed) {
			return &part.Span
		}
	}
	return nil
}

func (a *attempt) needsConsent(request Request) bool {
	digest := LossDigest(a.plan.parts)
	return request.Consent != "" && digest != "" && digest != request.Consent
}
