package admin

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/planner"
)

func (s *Server) policyRoutes() []route {
	return []route{
		{"GET /api/rules", readers, s.placing(reading(rulesOf))},
		{"POST /api/rules", admins, s.placing(changing(putRule, rulesOf))},
		{"POST /api/rules/remove", admins, s.placing(changing(removeRule, rulesOf))},
		{"GET /api/settings", readers, s.placing(reading(settingsOf))},
		{"POST /api/settings", admins, s.placing(changing(putSettings, settingsOf))},
		{"POST /api/pause", admins, s.placing(changing(func(p *planner.Policy, _ struct{}) error { p.Paused = true; return nil }, pauseOf))},
		{"POST /api/resume", admins, s.placing(changing(func(p *planner.Policy, _ struct{}) error { p.Paused = false; return nil }, pauseOf))},
	}
}

func policyOf(ctx context.Context, leader *placement.Leader) (policy planner.Policy, err error) {
	err = leader.Inspect(ctx, func(_ *atlas.View, p *planner.Planner, _ time.Duration) error {
		policy = p.Policy()
		return nil
	})
	return policy, err
}

// reading answers with one part of the policy.
func reading[Part any](part func(planner.Policy) Part) leaderAnswer {
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		policy, err := policyOf(r.Context(), leader)
		if err != nil {
			return nil, err
		}
		return part(policy), nil
	}
}

// changing edits the policy as the request's body says, and answers with one part of the result.
func changing[Request, Part any](edit func(*planner.Policy, Request) error, part func(planner.Policy) Part) leaderAnswer {
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		request, err := bodyOf[Request](r)
		if err != nil {
			return nil, err
		}
		var edited Part
		err = leader.ChangePolicy(r.Context(), func(p *planner.Policy) error {
			err := edit(p, request)
			edited = part(*p)
			return err
		})
		return edited, err
	}
}

func pauseOf(p planner.Policy) map[string]bool { return map[string]bool{"paused": p.Paused} }

// Rule is a rule whose bounds can be read.
type Rule struct {
	planner.Rule
	Start Key `json:"start,omitempty"`
	End   Key `json:"end,omitempty"`
}

// Planned is the rule as the planner holds it, with bounds at which ranges can be split.
func (r Rule) Planned() planner.Rule {
	r.Rule.Start, r.Rule.End = boundAt(r.Start), boundAt(r.End)
	return r.Rule
}

func rulesOf(p planner.Policy) (rules []Rule) {
	for _, r := range p.Rules {
		rules = append(rules, Rule{r, r.Start, r.End})
	}
	slices.SortFunc(rules, func(a, b Rule) int { return strings.Compare(a.Name, b.Name) })
	return rules
}

func putRule(p *planner.Policy, r Rule) error {
	if len(r.End) > 0 && string(r.Start) >= string(r.End) {
		return failure(http.StatusBadRequest, "%s holds no keys: the start must be before the end", Span(r.Start, r.End))
	}
	p.Rules = p.Rules.With(r.Planned())
	return nil
}

// removeRule reads only the name.
func removeRule(p *planner.Policy, r Rule) error {
	others := p.Rules.Without(r.Name)
	if len(others) == len(p.Rules) {
		return failure(http.StatusNotFound, "there is no rule %q: see `meridian rule list`", r.Name)
	}
	p.Rules = others
	return nil
}

// Setting is one number that an operator may change, written as they would write it.
type Setting struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	Default string `json:"default"`
	Meaning string `json:"meaning"`
}

// knob is the place of a setting: a *time.Duration, or an *int64 of bytes.
type knob struct {
	name    string
	value   any
	meaning string
}

func knobsOf(s *planner.Settings) []knob {
	return []knob{
		{"repair_wait", &s.RepairWait, "how long a replica may be away before it is replaced"},
		{"rack_wait", &s.RackWait, "the same, when most of its rack is silent"},
		{"split_bytes", &s.SplitBytes, "a larger range is split"},
		{"merge_bytes", &s.MergeBytes, "smaller, cold neighbours are merged; 0 merges none"},
		{"source.bytes_per_s", &s.Source.BytesPerS, "copies out of one node; 0 is no bound, as below"},
		{"source.bytes_in_flight", &s.Source.BytesInFlight, "unfinished copies out of one node"},
		{"target.bytes_per_s", &s.Target.BytesPerS, "copies into one node"},
		{"target.bytes_in_flight", &s.Target.BytesInFlight, "unfinished copies into one node"},
		{"rack.bytes_per_s", &s.Rack.BytesPerS, "copies into, and out of, one rack"},
		{"rack.bytes_in_flight", &s.Rack.BytesInFlight, "unfinished copies into, and out of, one rack"},
		{"cluster.bytes_per_s", &s.Cluster.BytesPerS, "all copies"},
		{"cluster.bytes_in_flight", &s.Cluster.BytesInFlight, "all unfinished copies"},
	}
}

// String loses nothing, so that what is shown can be set again.
func (k knob) String() string {
	bytes, ok := k.value.(*int64)
	if !ok {
		return fmt.Sprint(k.value)
	}
	n, units := *bytes, []string{"", "kB", "MB", "GB", "TB"}
	for n != 0 && n%1000 == 0 && len(units) > 1 {
		n, units = n/1000, units[1:]
	}
	return fmt.Sprintf("%d%s", n, units[0])
}

func (k knob) set(text string) error {
	switch value := k.value.(type) {
	case *time.Duration:
		parsed, err := time.ParseDuration(text)
		if err != nil {
			return failure(http.StatusBadRequest, "%s cannot be %q: give a time such as 90s or 5m", k.name, text)
		}
		*value = parsed
	case *int64:
		parsed, err := humanize.ParseBytes(text)
		if err != nil || parsed > math.MaxInt64>>10 { // The planner sums these over nodes.
			return failure(http.StatusBadRequest, "%s cannot be %q: give a size from 0 up, such as 40MB or 1GiB", k.name, text)
		}
		*value = int64(parsed)
	}
	return nil
}

func settingsOf(p planner.Policy) (settings []Setting) {
	defaults := knobsOf(new(planner.DefaultSettings()))
	for i, k := range knobsOf(&p.Settings) {
		settings = append(settings, Setting{k.name, k.String(), defaults[i].String(), k.meaning})
	}
	return settings
}

// putSettings takes values by name. The value "default" is just that.
func putSettings(p *planner.Policy, values map[string]string) error {
	knobs, defaults := knobsOf(&p.Settings), knobsOf(new(planner.DefaultSettings()))
	for name, value := range values {
		i := slices.IndexFunc(knobs, func(k knob) bool { return k.name == name })
		if i < 0 {
			return failure(http.StatusBadRequest, "there is no setting %q: see `meridian settings`", name)
		}
		if value == "default" {
			value = defaults[i].String()
		}
		if err := knobs[i].set(value); err != nil {
			return err
		}
	}
	return nil
}
