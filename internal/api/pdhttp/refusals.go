package pdhttp

import (
	"net/http"
	"regexp"

	"github.com/ledgerline/meridian/internal/api/httpjson"
)

// UseThePlanner is the advice for a write to one of PD's schedulers.
const UseThePlanner = "one planner does the work of all schedulers, and only " + EvictLeaders +
	" can be added: steer it with `meridian settings set`, `meridian rule set` and " +
	"`meridian pause`"

// alternatives says what to use in place of the writes that are not served. The first entry whose
// pattern matches the path applies. The sentences have no quotation marks or angle brackets,
// because pd-ctl prints the JSON of an error as it comes, escapes included.
var alternatives = []struct {
	path   *regexp.Regexp
	advice string
}{
	{under(`v1/store/[^/]+/label`),
		"a node states its own labels: restart it with other --labels"},
	{under(`v1/store/[^/]+/weight`),
		"nodes have no weights: use `meridian rule set` to keep keys on certain nodes"},
	{under(`v1/(store/[^/]+|stores)/limit`),
		"copies are limited in bytes, not in operators: use `meridian settings set`"},
	{under(`v1/stores/remove-tombstone`),
		"a removed node keeps its record, so that its disk cannot rejoin: use " +
			"`meridian node list`, which leaves such nodes out"},
	{under(`v1/members`), "members have no priorities: use `meridian member prefer`"},
	{under(`v1/operators`), "cancel one move at a time, with `meridian range cancel`"},
	{under(`v1/(schedulers|scheduler-config|checker|plugin)`), UseThePlanner},
	{under(`v1/config/(rules?|rule_groups?|placement-rule|label-property|region-label)`),
		"its placement rules have a form of their own: use `meridian rule set` and " +
			"`meridian rule remove`"},
	{under(`v1/config/cluster-version`),
		"the cluster version is the lowest of the storage nodes' versions: upgrade those, and " +
			"use `meridian upgrade finalize` for the members"},
	{under(`v1/config/replication-mode`),
		"a write always needs a majority: use `meridian rule set` with --spread zone"},
	{under(`v1/(config|service-middleware)`),
		"use `meridian settings set` or `meridian rule set`; limits on requests are fixed"},
	{under(`v1/admin/unsafe`),
		"use `meridian range recover`, which first shows what would be lost"},
	{under(`v1/admin/cache`), "use `meridian range purge`"},
	{under(`v1/admin/log`), "restart the member with another --log-level"},
	{under(`v1/gc/safepoint`),
		"call UpdateServiceGCSafePoint over gRPC with a TTL of 0, or let the safe point expire"},
	{under(`v1/regions`), "use `meridian range split`, `move` and `transfer`"},
	{under(`v2/maintenance`), "use `meridian maintenance start` and `meridian maintenance end`"},
	{under(`v2/affinity-groups`), "use `meridian rule set` with --require and --leader"},
	{under(`v2/(keyspaces|tso|ms|meta-service-groups)`),
		"it has no keyspaces or microservices: give each tenant a key prefix, and use " +
			"`meridian relay` to serve more timestamps"},
	{regexp.MustCompile(`^/resource-manager/`),
		"it has no resource control: limit requests in the gateways"},
}

func under(path string) *regexp.Regexp {
	return regexp.MustCompile(`^/pd/api/` + path + `(/|$)`)
}

// Unsupported is the error for a write of PD's that Meridian does not make.
func Unsupported(advice string) error {
	return httpjson.Errorf(http.StatusBadRequest,
		"Meridian does not support this, and changed nothing; %s", advice)
}

// refuseWrite answers every write that has no route of its own.
func refuseWrite(r *http.Request) (any, error) {
	for _, alternative := range alternatives {
		if alternative.path.MatchString(r.URL.Path) {
			return nil, Unsupported(alternative.advice)
		}
	}
	return nil, Unsupported("see `meridian --help` and docs/pd-compatibility.md for what it has")
}

// refuseRead answers every read that has no route of its own.
func refuseRead(r *http.Request) (any, error) {
	return nil, httpjson.Errorf(http.StatusNotFound,
		"Meridian does not serve %s: see docs/pd-compatibility.md", r.URL.Path)
}
