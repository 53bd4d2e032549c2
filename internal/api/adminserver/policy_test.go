package adminserver

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/http/httptest"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"time"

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

// policyWith is the default policy after a request to set a rule.
func policyWith(body string) (planner.Policy, error) {
	policy := planner.DefaultPolicy()
	rule, err := httpjson.Decode[admin.Rule](httptest.NewRequest("POST",
		"/", strings.NewReader(`{"name":"default",`+body+`}`)))
	if err == nil {
		err = putRule(&policy, rule)
	}
	return policy, cmp.Or(err, policy.Rules.Validate())
}

func TestRulesOfZonesAreTidiedOrRefused(t *testing.T) {
	clean, _ := policyWith(`"replicas":3,"zones":{"a":2,"b":1},"leader_zones":["b","a"],` +
		`"require_any":{"disk":["nvme","ssd"]}`)
	untidy, err := policyWith(`"zones":{" A":2,"B ":1},"leader_zones":["B"," a"],` +
		`"require_any":{"Disk":["SSD ","nvme","ssd"]}`)
	if err != nil || !reflect.DeepEqual(clean, untidy) {
		t.Errorf("got %+v, %v, want %+v", untidy.Rules, err, clean.Rules)
	}
	for body, cause := range map[string]string{
		`"zones":{"a":2,"A":1}`:                                      "listed twice",
		`"zones":{"a":2,"a":1}`:                                      `"a"`,
		`"zones":{"a":4,"b":-1}`:                                     "cannot have -1",
		`"zones":{"a":5,"b":5}`:                                      "asks for 10 replicas",
		`"zones":{"a":2},"replicas":3`:                               "its zones a=2 have 2",
		`"zones":{"a":3},"leader_zones":["b"]`:                       "gives it no replica",
		`"zones":{"a":3},"leader_zones":[""]`:                        "has no name",
		`"zones":{"a":3},"spread":"zone"`:                            "lets no two share",
		`"zones":{"a":3},"require":{"Zone":"b"}`:                     "requires zone=b",
		`"replicas":3,"require_any":{"disk":[]}`:                     "has no value",
		`"replicas":3,"leader":{"a":"b"},"leader_zones":["a"]`:       "keep one",
		`"replicas":3,"require":{"a":"b"},"require_any":{"a":["c"]}`: "keep one",
	} {
		if _, err := policyWith(body); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", body, err, cause)
		}
	}
}

func TestOnlyWhatThePreviousReleaseReadsIsStoredAtItsLevel(t *testing.T) {
	const old = `"replicas":5,"spread":"rack","require":{"disk":"SSD"},"leader":{"zone":"East"}`
	policy, err := policyWith(old)
	stored, _ := json.Marshal(policy)
	if cmp.Or(err, policy.CheckFormatLevel(1)) != nil || !bytes.Contains(stored, []byte(old+"}")) ||
		bytes.Contains(stored, []byte("zone_wait")) {
		t.Errorf("an old rule is stored as %s, %v", stored, err)
	}
	policy.Settings.ZoneWait = time.Hour
	newer := []planner.Policy{policy}
	for _, field := range []string{
		`"zones":{"a":3}`, `"leader_zones":["a"]`, `"require_any":{"a":["b","c"]}`,
	} {
		policy, _ := policyWith(`"replicas":3,` + field)
		newer = append(newer, policy)
	}
	for _, policy := range newer {
		if policy.CheckFormatLevel(1) == nil || policy.CheckFormatLevel(2) != nil {
			t.Errorf("%+v does not need exactly level 2", policy)
		}
	}
}
