package router

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/internal/api/httpjson"
)

// parameters lists the query parameters that each route honours. Any other is refused, because
// ignoring a filter would give a wrong answer, and ignoring "dry_run" would take a real action.
var parameters = map[string][]string{
	"GET /api/ranges":  {"key", "end", "node", "state", "limit"},
	"GET /api/hot":     {"key", "end", "node", "state", "limit"},
	"GET /api/drain":   {"node"},
	"GET /api/history": {"after"},

	"GET /api/gateways/local": {"brief"},

	"GET /pd/api/v1/stores":                  {"state"},
	"GET /pd/api/v1/region/key/{key...}":     {"format"},
	"GET /pd/api/v1/regions/key":             {"key", "end_key", "limit", "format"},
	"GET /pd/api/v1/regions/readflow":        {"limit"},
	"GET /pd/api/v1/regions/writeflow":       {"limit"},
	"GET /pd/api/v1/regions/size":            {"limit"},
	"GET /pd/api/v1/hotspot/regions/read":    {"store_id"},
	"GET /pd/api/v1/hotspot/regions/write":   {"store_id"},
	"GET /pd/api/v1/regions/store/{id}":      {"type"},
	"GET /pd/api/v1/stores/check":            {"state"},
	"GET /pd/api/v1/labels/stores":           {"name", "value"},
	"GET /pd/api/v1/stats/region":            {"start_key", "end_key", "count"},
	"GET /pd/api/v1/regions/confver":         {"limit"},
	"GET /pd/api/v1/regions/version":         {"limit"},
	"GET /pd/api/v1/regions/check/hist-size": {"bound"},
	"GET /pd/api/v1/regions/check/{state}":   {"bound"},
	"POST /pd/api/v1/store/{id}/state":       {"state"},
	"GET /pd/api/v1/schedulers":              {"status"},
}

// repeatable names the parameter of a route that may be given several times. Any other may be given
// only once.
var repeatable = map[string]string{
	"GET /api/drain":                       "node",
	"GET /pd/api/v1/stores":                "state",
	"GET /pd/api/v1/hotspot/regions/read":  "store_id",
	"GET /pd/api/v1/hotspot/regions/write": "store_id",
}

// checkParameters refuses unknown and repeated parameters. It does not check pages, probes or
// metrics, because browsers and monitors add parameters of their own to those.
func checkParameters(pattern string, r *http.Request) error {
	if !strings.Contains(pattern, " /api/") && !strings.Contains(pattern, " /pd/api/v1/") {
		return nil
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return httpjson.Errorf(http.StatusBadRequest, "cannot understand the query: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(parameters[pattern], name) {
			return httpjson.Errorf(http.StatusBadRequest, "%s has no parameter %q: it takes %q",
				r.URL.Path, name, parameters[pattern])
		}
		if len(values) > 1 && repeatable[pattern] != name {
			return httpjson.Errorf(http.StatusBadRequest, "give the parameter %q only once", name)
		}
	}
	return nil
}
