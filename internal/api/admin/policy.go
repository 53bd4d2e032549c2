package admin

import (
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

// Rule is a placement rule whose bounds are written in the key syntax.
type Rule struct {
	planner.Rule
	Start keytext.Key `json:"start,omitempty"`
	End   keytext.Key `json:"end,omitempty"`
}

// Planned converts the rule for the planner. It moves the bounds to where ranges may be split.
func (r Rule) Planned() planner.Rule {
	r.Rule.Start = keytext.BoundAt(r.Start)
	r.Rule.End = keytext.BoundAt(r.End)
	return r.Rule
}

// Setting is one value that an operator may change. Value and Default are written as the operator
// would write them, such as "90s" or "40MB".
type Setting struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	Default string `json:"default"`
	Meaning string `json:"meaning"`
}
