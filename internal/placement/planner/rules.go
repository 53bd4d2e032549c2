package planner

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/placement/label"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/model"
)

// This file has the placement rules. doc.go says how to add a new kind.

const (
	// DefaultRule names the rule for all keys that no other rule covers.
	DefaultRule = "default"
	maxRules    = 1024
	maxReplicas = 9
)

// A Rule says where the replicas of a span of keys may live. Within what it allows, the planner
// always spreads them over as many zones as it can, then racks, then hosts. RequireAny, Zones and
// LeaderZones are stored folded, and only from format level 2.
type Rule struct {
	Name string `json:"name"`
	// Start is inclusive, and End exclusive or empty for the end of all keys. The default rule has
	// neither.
	Start    []byte `json:"start,omitempty"`
	End      []byte `json:"end,omitempty"`
	Replicas int    `json:"replicas"`
	// Spread makes the spreading a hard constraint at one level. If it is "zone", "rack" or "host",
	// no two replicas may ever share one of those, even when that holds up a repair.
	Spread string `json:"spread,omitempty"`
	// Require has the labels that every replica's node must have.
	Require map[string]string `json:"require,omitempty"`
	// RequireAny is the same for the labels that may have any of several values.
	RequireAny label.Choices `json:"require_any,omitempty"`
	// Zones divides Replicas among the only zones that may have any.
	Zones ZoneCounts `json:"zones,omitempty"`
	// Leader has the labels of the nodes that should lead, whenever one of them is fit to.
	Leader map[string]string `json:"leader,omitempty"`
	// LeaderZones are the zones that should lead, the first choice first. See leading.go.
	LeaderZones zone.Order `json:"leader_zones,omitempty"`
}

// Requirements returns Require and RequireAny together, folded.
func (r Rule) Requirements() label.Choices {
	all := label.Choices{}
	maps.Copy(all, r.RequireAny)
	for name, value := range label.Folded(r.Require) {
		all[name] = []string{value}
	}
	return all
}

// namesZones says whether the rule treats some zones differently from others.
func (r Rule) namesZones() bool { return len(r.Zones)+len(r.LeaderZones) > 0 }

// Rules are the default rule and its overrides, which do not overlap.
type Rules []Rule

// With returns a copy of the rules with one added. It replaces any rule of the same name.
func (rules Rules) With(rule Rule) Rules { return append(rules.Without(rule.Name), rule) }

// Without returns a copy of the rules without the named one.
func (rules Rules) Without(name string) Rules {
	return slices.DeleteFunc(slices.Clone(rules), func(r Rule) bool { return r.Name == name })
}

// At returns the rule for a key, by a linear search. The planner itself uses a ruleSet.
func (rules Rules) At(key []byte) (found Rule) {
	for _, r := range rules {
		if r.Name == DefaultRule {
			found = r
		} else if bytes.Compare(r.Start, key) <= 0 && model.BeforeEnd(key, r.End) {
			return r
		}
	}
	return found
}

// Validate finds the mistakes in the rules that do not depend on which nodes exist.
// Planner.CheckPolicy finds the others.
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
			return invalid("rule %q asks for %d replicas: give from 1 to %d",
				r.Name, r.Replicas, maxReplicas)
		case r.Spread != "" && !slices.Contains(levels[:], r.Spread):
			return invalid("rule %q spreads over %q: give zone, rack or host", r.Name, r.Spread)
		case r.Name == DefaultRule && len(r.Start)+len(r.End) > 0:
			return invalid("the default rule covers all keys: " +
				"give another name to a rule with a start or an end")
		case len(r.Start) > rangemap.MaxKeyBytes || len(r.End) > rangemap.MaxKeyBytes:
			return invalid("rule %q has a bound that is too long: keep to %d bytes",
				r.Name, rangemap.MaxKeyBytes)
		case !model.BeforeEnd(r.Start, r.End):
			return invalid("rule %q covers no keys: its start %q must be before its end %q",
				r.Name, r.Start, r.End)
		}
		if err := r.validateZones(); err != nil {
			return err
		}
		named[r.Name] = true
	}
	if !named[DefaultRule] {
		return invalid("the default rule cannot be removed: change it instead")
	}
	overrides := rules.compile()[1:]
	for i := 1; i < len(overrides); i++ {
		a := overrides[i-1]
		b := overrides[i]
		if model.BeforeEnd(b.Start, a.End) {
			return invalid("rules %q and %q overlap: narrow one, or remove it", a.Name, b.Name)
		}
	}
	return nil
}

// rule is a Rule with what the planner has derived from it.
type rule struct {
	Rule
	// level is the index of Spread in levels, or -1 if Spread is empty.
	level int
	// required and preferred are Require and Leader, folded like a node's labels.
	required, preferred map[string]string
	// leastPenalty is the penalty of the best placement that the present nodes allow. A range that
	// has reached it needs no search for a better one.
	leastPenalty int
	// openDomains is as of the last change among the nodes. See Planner.openDomains.
	openDomains []*node
}

// ruleSet is valid Rules, sorted for searching: the default, and then the overrides by key.
type ruleSet []*rule

func (rules Rules) compile() ruleSet {
	compiled := make(ruleSet, len(rules))
	for i, r := range rules {
		compiled[i] = &rule{
			Rule: r, level: slices.Index(levels[:], r.Spread),
			required: label.Folded(r.Require), preferred: label.Folded(r.Leader),
		}
	}
	slices.SortFunc(compiled, func(a, b *rule) int {
		return cmp.Or(trueFirst(a.Name == DefaultRule, b.Name == DefaultRule),
			bytes.Compare(a.Start, b.Start))
	})
	return compiled
}

// trueFirst compares two booleans for sorting, with true before false.
func trueFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// WantedReplicas is how many replicas the rules give to a key.
func (p *Planner) WantedReplicas(key []byte) int { return p.rules.at(key).Replicas }

// at returns the rule for a key.
func (s ruleSet) at(key []byte) *rule {
	r, _ := s.span(key)
	return r
}

// span returns the rule for a key, and the next key at which another rule applies, if there is one.
func (s ruleSet) span(key []byte) (_ *rule, end []byte) {
	overrides := s[1:]
	i := sort.Search(len(overrides), func(i int) bool {
		return model.BeforeEnd(key, overrides[i].End)
	})
	switch {
	case i == len(overrides):
		return s[0], nil
	case bytes.Compare(key, overrides[i].Start) < 0:
		return s[0], overrides[i].Start
	}
	return overrides[i], overrides[i].End
}

// allowFor says whether a node may hold all keys of a range. Until it has been split, a range may
// be under several rules.
func (s ruleSet) allowFor(r *rangemap.Range, n *node) bool {
	rule, end := s.span(r.Start)
	for rule.allows(n) && straddles(r, end) {
		rule, end = s.span(end)
	}
	return rule.allows(n)
}

// allows says whether a node may hold a replica under this rule. Every hard constraint on a single
// node belongs here. A rule with a Spread needs the node to have a label for that level.
func (r *rule) allows(n *node) bool {
	inZones := len(r.Zones) == 0 || r.Zones[n.zone.name] > 0
	return inZones && hasLabels(n, r.required) && r.RequireAny.Admit(n.Labels) &&
		(r.level < 0 || n.Labels[r.Spread] != "")
}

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
