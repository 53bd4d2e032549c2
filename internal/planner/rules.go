package planner

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/ledgerline/meridian/internal/atlas"
)

const (
	// DefaultRule names the rule for all keys that no other rule covers.
	DefaultRule = "default"
	maxRules    = 1024
	maxReplicas = 9
)

// A Rule says where the replicas of a span of keys may live. Whatever it says, they are kept in as many
// zones, then racks, then hosts as the nodes allow.
type Rule struct {
	Name string `json:"name"`
	// Start is inclusive, and End exclusive or empty for the end of all keys. The default rule has neither.
	Start    []byte `json:"start,omitempty"`
	End      []byte `json:"end,omitempty"`
	Replicas int    `json:"replicas"`
	// Spread is "zone", "rack" or "host" if no two replicas may ever share one, even when that holds up
	// a repair.
	Spread string `json:"spread,omitempty"`
	// Require has the labels that every replica's node must have.
	Require map[string]string `json:"require,omitempty"`
	// Leader has the labels of the nodes that should lead, whenever one of them is fit to.
	Leader map[string]string `json:"leader,omitempty"`
}

// Rules are the default rule and its overrides, which do not overlap.
type Rules []Rule

// With returns the rules with one added, or in the place of the one that has its name.
func (rules Rules) With(rule Rule) Rules { return append(rules.Without(rule.Name), rule) }

// Without returns the rules less the named one.
func (rules Rules) Without(name string) Rules {
	return slices.DeleteFunc(slices.Clone(rules), func(r Rule) bool { return r.Name == name })
}

// At returns the rule for a key. It is for people: the planner searches its compiled rules.
func (rules Rules) At(key []byte) (found Rule) {
	for _, r := range rules {
		if r.Name == DefaultRule {
			found = r
		} else if bytes.Compare(r.Start, key) <= 0 && beforeEnd(key, r.End) {
			return r
		}
	}
	return found
}

// Validate finds what is wrong with the rules whatever nodes there are.
func (rules Rules) Validate() error {
	if len(rules) > maxRules {
		return invalid("there are %d rules: keep to %d", len(rules), maxRules)
	}
	named := map[string]bool{}
	for _, r := range rules {
		switch {
		case r.Name == "" || named[r.Name]:
			return invalid("rule %q needs a name of its own", r.Name)
		case r.Replicas < 1 || r.Replicas > maxReplicas:
			return invalid("rule %q asks for %d replicas: give from 1 to %d", r.Name, r.Replicas, maxReplicas)
		case r.Spread != "" && !slices.Contains(levels[:], r.Spread):
			return invalid("rule %q spreads over %q: give zone, rack or host", r.Name, r.Spread)
		case r.Name == DefaultRule && len(r.Start)+len(r.End) > 0:
			return invalid("the default rule covers all keys: give another name to a rule with a start or an end")
		case len(r.Start) > atlas.MaxKeyBytes || len(r.End) > atlas.MaxKeyBytes:
			return invalid("rule %q has a bound that is too long: keep to %d bytes", r.Name, atlas.MaxKeyBytes)
		case !beforeEnd(r.Start, r.End):
			return invalid("rule %q covers no keys: its start %q must be before its end %q", r.Name, r.Start, r.End)
		}
		named[r.Name] = true
	}
	if !named[DefaultRule] {
		return invalid("the default rule cannot be removed: change it instead")
	}
	overrides := rules.compile()[1:]
	for i := 1; i < len(overrides); i++ {
		if a, b := overrides[i-1], overrides[i]; beforeEnd(b.Start, a.End) {
			return invalid("rules %q and %q overlap: narrow one, or remove it", a.Name, b.Name)
		}
	}
	return nil
}

func beforeEnd(key, end []byte) bool { return len(end) == 0 || bytes.Compare(key, end) < 0 }

// rule is a Rule and what follows from it for the nodes that there are.
type rule struct {
	Rule
	level int // Spread's index in levels, or -1
	// leastMisfit is as low as a range's misfit can be. One that has reached it needs no search.
	leastMisfit int
}

func (rules Rules) compile() []*rule {
	compiled := make([]*rule, len(rules))
	for i, r := range rules {
		compiled[i] = &rule{Rule: r, level: slices.Index(levels[:], r.Spread)}
	}
	slices.SortFunc(compiled, func(a, b *rule) int {
		return cmp.Or(trueFirst(a.Name == DefaultRule, b.Name == DefaultRule), bytes.Compare(a.Start, b.Start))
	})
	return compiled
}

func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

func (p *Planner) ruleAt(key []byte) *rule {
	r, _ := p.ruleSpan(key)
	return r
}

// ruleSpan returns the rule for a key, and the key at which another takes over, if any.
func (p *Planner) ruleSpan(key []byte) (_ *rule, end []byte) {
	overrides := p.rules[1:]
	i := sort.Search(len(overrides), func(i int) bool { return beforeEnd(key, overrides[i].End) })
	switch {
	case i == len(overrides):
		return p.rules[0], nil
	case bytes.Compare(key, overrides[i].Start) < 0:
		return p.rules[0], overrides[i].Start
	}
	return overrides[i], overrides[i].End
}

// allows says whether a node has the labels to hold a replica.
func (r *rule) allows(n *node) bool {
	return hasLabels(n, r.Require) && (r.level < 0 || n.Labels[r.Spread] != "")
}

func (r *rule) prefers(n *node) bool { return hasLabels(n, r.Leader) }

func hasLabels(n *node, labels map[string]string) bool {
	if len(labels) == 0 {
		return true
	}
	for key, value := range labels {
		if n.Labels[key] != value {
			return false
		}
	}
	return true
}
