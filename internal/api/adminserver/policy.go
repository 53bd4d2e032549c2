package adminserver

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/xhit/go-str2duration/v2"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/label"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

func pause(p *planner.Policy, _ struct{}) error {
	p.Paused = true
	return nil
}

func resume(p *planner.Policy, _ struct{}) error {
	p.Paused = false
	return nil
}

func resumeDeletions(r *http.Request, leader *placement.Leader) (any, error) {
	if _, err := httpjson.Decode[struct{}](r); err != nil {
		return nil, err
	}
	return map[string]bool{"deletions_held": false}, leader.ResumeDeletions(r.Context())
}

// changing makes a handler that decodes a Request, applies it to the policy with edit, and commits
// the result. It answers with one part of the new policy.
func changing[Request, Part any](
	edit func(*planner.Policy, Request) error, part func(planner.Policy) Part,
) router.LeaderAnswer {
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		request, err := httpjson.Decode[Request](r)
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

// protecting is for a handler that changes the rules, or pauses the planner.
func protecting(do router.LeaderAnswer) router.LeaderAnswer {
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		answer, err := do(r, leader)
		return answer, leader.OnceProtected(r.Context(), err)
	}
}

// onceSaved is for a handler that shows the rules, the lifetime or the holds.
func onceSaved(show router.LeaderAnswer) router.LeaderAnswer {
	return func(r *http.Request, leader *placement.Leader) (any, error) {
		answer, err := show(r, leader)
		return answer, leader.ProtectionsShown(r.Context(), err)
	}
}

func pauseOf(p planner.Policy) map[string]bool { return map[string]bool{"paused": p.Paused} }

func rulesOf(p planner.Policy) (rules []admin.Rule) {
	for _, r := range p.Rules {
		rules = append(rules, admin.Rule{Rule: r, Start: r.Start, End: r.End})
	}
	slices.SortFunc(rules, func(a, b admin.Rule) int { return strings.Compare(a.Name, b.Name) })
	return rules
}

func putRule(p *planner.Policy, r admin.Rule) error {
	if len(r.End) > 0 && string(r.Start) >= string(r.End) {
		return httpjson.Errorf(http.StatusBadRequest,
			"%s holds no keys: the start must be before the end", keytext.Span(r.Start, r.End))
	}
	isNew := len(p.Rules.Without(r.Name)) == len(p.Rules)
	if isNew && len(r.Name) > admin.MaxNameBytes {
		return httpjson.Errorf(http.StatusBadRequest,
			"the name of rule %.40q is too long: keep to %d bytes", r.Name, admin.MaxNameBytes)
	}
	planned := r.Planned()
	for _, bound := range []keytext.Key{planned.Start, planned.End} {
		if keytext.IsRawBound(bound) {
			return httpjson.Errorf(http.StatusBadRequest, "a rule cannot begin or end at %.80s, "+
				"because transactional clients fail on such a bound: give raw keys of up to %d "+
				"bytes, not all zeros, as in --start raw:accounts --end raw:accountt",
				bound, planner.RawPrefixBytes)
		}
	}
	if err := checkLabels(&planned); err != nil {
		return httpjson.Errorf(http.StatusBadRequest, "rule %q: %v", r.Name, err)
	}
	p.Rules = p.Rules.With(planned)
	return nil
}

// checkLabels refuses a rule whose labels are doubtful, and tidies the others.
func checkLabels(r *planner.Rule) (err error) {
	r.Spread = label.Fold(r.Spread)
	r.Require, err = label.Checked(r.Require)
	if err == nil {
		r.Leader, err = label.Checked(r.Leader)
	}
	if err == nil {
		r.RequireAny, err = r.RequireAny.Checked()
	}
	if err == nil {
		r.Zones, err = r.Zones.Checked()
	}
	if err == nil && len(r.LeaderZones) > 0 {
		// The space keeps one empty name from passing for an empty list.
		r.LeaderZones, err = zone.ParseOrder(" " + r.LeaderZones.Join(","))
	}
	r.Replicas = cmp.Or(r.Replicas, r.Zones.Sum())
	return err
}

// removeRule deletes the rule that has r's name. It ignores r's other fields.
func removeRule(p *planner.Policy, r admin.Rule) error {
	others := p.Rules.Without(r.Name)
	if len(others) == len(p.Rules) {
		return httpjson.Errorf(http.StatusNotFound, "there is no rule %q: see `meridian rule list`",
			r.Name)
	}
	p.Rules = others
	return nil
}

// settingField ties a setting's name to its field in planner.Settings. value is a *time.Duration,
// an endlessWait, a *bool, or an *int64 that counts bytes.
type settingField struct {
	name    string
	value   any
	meaning string
}

// endlessWait is a time whose zero is written as forever. An operator who writes 0 may mean either
// "at once" or "never", so that is refused.
type endlessWait struct{ time *time.Duration }

func (w endlessWait) String() string {
	if *w.time == 0 {
		return "forever"
	}
	return w.time.String()
}

func (w endlessWait) set(name, text string) error {
	if strings.EqualFold(text, "forever") {
		*w.time = 0
		return nil
	}
	parsed, err := str2duration.ParseDuration(text)
	if err != nil || parsed == 0 {
		return httpjson.Errorf(http.StatusBadRequest,
			"%s cannot be %q: give a time such as 90m or 7d, or forever", name, text)
	}
	*w.time = parsed
	return nil
}

func settingFieldsOf(s *planner.Settings) []settingField {
	return []settingField{
		{"repair_wait", &s.RepairWait, "how long a replica may be away before it is replaced"},
		{"rack_wait", &s.RackWait, "the same wait, when most of the replica's rack is silent"},
		{"zone_wait", endlessWait{&s.ZoneWait}, "the same wait, when the replica's zone is silent"},
		{"split_bytes", &s.SplitBytes, "a range larger than this is split"},
		{"merge_bytes", &s.MergeBytes, "cold neighbours smaller than this are merged; 0: never"},
		{"source.bytes_per_s", &s.Source.BytesPerS,
			"copy rate out of one node; 0: no limit, here and below"},
		{"source.bytes_in_flight", &s.Source.BytesInFlight,
			"total size of unfinished copies out of one node"},
		{"target.bytes_per_s", &s.Target.BytesPerS, "copy rate into one node"},
		{"target.bytes_in_flight", &s.Target.BytesInFlight,
			"total size of unfinished copies into one node"},
		{"rack.bytes_per_s", &s.Rack.BytesPerS, "copy rate into, and out of, one rack"},
		{"rack.bytes_in_flight", &s.Rack.BytesInFlight,
			"total size of unfinished copies into, and out of, one rack"},
		{"cluster.bytes_per_s", &s.Cluster.BytesPerS, "copy rate of the whole cluster"},
		{"cluster.bytes_in_flight", &s.Cluster.BytesInFlight,
			"total size of all unfinished copies"},
		{"admit_client_go", &s.AdmitClientGo,
			"serve TiKV's client-go, which is not safe: see docs/pd-compatibility.md"},
		{"admit_unwrapped_pd", &s.AdmitUnwrappedPD,
			"give timestamps to PD's Go client without stockclient.Dial, which is not safe"},
	}
}

// String writes the exact value, without rounding, so that what is shown can be set again.
func (k settingField) String() string {
	if isOn, ok := k.value.(*bool); ok {
		return fmt.Sprint(*isOn)
	}
	bytes, ok := k.value.(*int64)
	if !ok {
		return fmt.Sprint(k.value)
	}
	n := *bytes
	units := []string{"", "kB", "MB", "GB", "TB"}
	for n != 0 && n%1000 == 0 && len(units) > 1 {
		n /= 1000
		units = units[1:]
	}
	return fmt.Sprintf("%d%s", n, units[0])
}

// doubtfulSizes are forms that the parser takes, but perhaps not as they were meant. It would read
// 1,5GB as 15GB, for example.
var doubtfulSizes = []struct {
	form *regexp.Regexp
	why  string
}{
	{regexp.MustCompile(`,`),
		"a comma is ambiguous, so write 1.5GB or 1500MB, and part settings with spaces"},
	{regexp.MustCompile(`^0\d`), "a leading zero is ambiguous, so write 100MB or 0.1GB"},
	{regexp.MustCompile(`[KMGTPE]i?b$`), "that unit means bits, so give bytes, as in 80MB"},
	{regexp.MustCompile(`^[1-9]\d*\.000\s*[bB]?$`), "that point is ambiguous, so write 1000 or 1"},
}

func (k settingField) set(text string) error {
	switch value := k.value.(type) {
	case *time.Duration:
		parsed, err := str2duration.ParseDuration(text)
		if err != nil {
			return httpjson.Errorf(http.StatusBadRequest,
				"%s cannot be %q: give a time such as 90s or 5m", k.name, text)
		}
		*value = parsed
	case endlessWait:
		return value.set(k.name, text)
	case *bool:
		if text != "true" && text != "false" {
			return httpjson.Errorf(http.StatusBadRequest,
				"%s cannot be %q: give true or false", k.name, text)
		}
		*value = text == "true"
	case *int64:
		if strings.HasSuffix(k.name, "_per_s") {
			text = strings.TrimSuffix(strings.TrimSpace(text), "/s")
		}
		for _, doubt := range doubtfulSizes {
			if doubt.form.MatchString(strings.TrimSpace(text)) {
				return httpjson.Errorf(http.StatusBadRequest,
					"%s cannot be %q: %s", k.name, text, doubt.why)
			}
		}
		parsed, err := humanize.ParseBytes(text)
		// The planner adds these up over as many as 1,000 nodes, and the sum must not overflow.
		if err != nil || parsed > math.MaxInt64>>10 {
			return httpjson.Errorf(http.StatusBadRequest,
				"%s cannot be %q: give a size from 0 up, such as 40MB or 1GiB", k.name, text)
		}
		// The parser drops any fraction of a byte, and 0 switches a limit off.
		roundsToZero := parsed == 0 && strings.ContainsAny(text, "123456789")
		bytes, err := strconv.ParseFloat(strings.TrimRight(text, "bB "), 64)
		if roundsToZero || (err == nil && bytes != math.Trunc(bytes)) {
			return httpjson.Errorf(http.StatusBadRequest,
				"%s cannot be %q, which splits a byte: give a unit, as in 0.5GB", k.name, text)
		}
		*value = int64(parsed)
	}
	return nil
}

func settingsOf(p planner.Policy) (settings []admin.Setting) {
	defaults := settingFieldsOf(new(planner.DefaultSettings()))
	for i, k := range settingFieldsOf(&p.Settings) {
		settings = append(settings, admin.Setting{
			Name:    k.name,
			Value:   k.String(),
			Default: defaults[i].String(),
			Meaning: k.meaning,
		})
	}
	return settings
}

// putSettings sets values by name. The value "default" restores a setting's default.
func putSettings(p *planner.Policy, values map[string]string) error {
	fields := settingFieldsOf(&p.Settings)
	defaults := settingFieldsOf(new(planner.DefaultSettings()))
	for name, value := range values {
		i := slices.IndexFunc(fields, func(k settingField) bool { return k.name == name })
		if i < 0 {
			return httpjson.Errorf(http.StatusBadRequest,
				"there is no setting %q: see `meridian settings`", name)
		}
		if value == "default" {
			value = defaults[i].String()
		}
		if err := fields[i].set(value); err != nil {
			return err
		}
		if fields[i].value == &p.Settings.AdmitUnwrappedPD {
			p.ChoseUnwrappedPD = p.Settings.AdmitUnwrappedPD
			p.InheritsUnwrappedPD = false
		}
	}
	return nil
}
