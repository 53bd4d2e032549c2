package adminserver

import (
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/api/query"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

func FuzzSettingsCanBeSetToWhatIsShown(f *testing.F) {
	for _, seed := range []string{
		`{"repair_wait":"90s"}`, `{"split_bytes":"1.5GiB"}`, `{"rack.bytes_per_s":"-1"}`,
		`{"merge_bytes":"9e99"}`, `[`,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, body string) {
		policy := planner.DefaultPolicy()
		again := planner.DefaultPolicy()
		values, err := httpjson.Decode[map[string]string](httptest.NewRequest("POST",
			"/", strings.NewReader(body)))
		if err != nil || putSettings(&policy, values) != nil {
			return
		}
		shown := map[string]string{}
		for _, s := range settingsOf(policy) {
			shown[s.Name] = s.Value
		}
		if err := putSettings(&again, shown); err != nil || again.Settings != policy.Settings {
			t.Errorf("%+v is shown as %v, which sets %+v, %v",
				policy.Settings, shown, again.Settings, err)
		}
	})
}

func FuzzRulesAndSearches(f *testing.F) {
	f.Add(`{"name":"r","start":"raw:a","end":"hex:ff","replicas":3,"require":{"zone":"z"}}`,
		"key=a&end=hex:62&node=1&state=short&limit=3")
	f.Add(`{"name":"r","start":"b","end":"a"}`, "limit=0")
	f.Fuzz(func(t *testing.T, body, rawQuery string) {
		policy := planner.DefaultPolicy()
		rule, err := httpjson.Decode[admin.Rule](httptest.NewRequest("POST",
			"/", strings.NewReader(body)))
		if err == nil && putRule(&policy, rule) == nil && policy.Rules.Validate() == nil {
			start := rule.Planned().Start
			if strings.HasPrefix(keytext.Key(start).String(), "raw:") {
				t.Errorf("ranges would be split at %q, which a transactional client cannot decode",
					start)
			}
		}
		values, _ := url.ParseQuery(rawQuery)
		if s, err := query.ParseSearch(values); err == nil &&
			(s.Limit < 1 || s.Limit > admin.MaxRanges) {
			t.Errorf("a limit of %d", s.Limit)
		}
	})
}
