package pdhttp

import (
	"cmp"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/query"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// pdAllLabels lists each label that some store has, once.
func pdAllLabels(r *http.Request, leader *placement.Leader) (any, error) {
	nodes, err := query.ListNodes(r.Context(), leader)
	distinct := map[string]object{}
	for _, n := range nodes {
		if n.Intent == rangemap.Removed {
			continue
		}
		for key, value := range n.Labels {
			distinct[key+"\x00"+value] = object{"key": key, "value": value}
		}
	}
	labels := []object{}
	for _, name := range slices.Sorted(maps.Keys(distinct)) {
		labels = append(labels, distinct[name])
	}
	return labels, err
}

// pdStoresByLabel lists the stores that have a label whose name and value match two regular
// expressions, ignoring case.
func pdStoresByLabel(r *http.Request, leader *placement.Leader) (any, error) {
	name, badName := regexp.Compile("(?i)" + r.FormValue("name"))
	value, badValue := regexp.Compile("(?i)" + r.FormValue("value"))
	if err := cmp.Or(badName, badValue); err != nil {
		return nil, httpjson.Errorf(http.StatusBadRequest, "%v", err)
	}
	return pdStoresWhere(r, leader, func(n admin.Node, _ string) bool {
		for key, text := range n.Labels {
			if name.MatchString(key) && value.MatchString(text) {
				return n.Intent != rangemap.Removed
			}
		}
		return false
	})
}

// pdStoresByStateName serves `pd-ctl store check`.
func pdStoresByStateName(r *http.Request, leader *placement.Leader) (any, error) {
	known := []string{"up", "disconnected", "down", "offline", "tombstone"}
	wanted := strings.ToLower(r.FormValue("state"))
	if wanted != "" && !slices.Contains(known, wanted) {
		return nil, httpjson.Errorf(http.StatusBadRequest, "state is one of %v", known)
	}
	return pdStoresWhere(r, leader, func(_ admin.Node, stateName string) bool {
		return wanted == "" || strings.EqualFold(stateName, wanted)
	})
}

// pdStoresWhere lists the stores that pass a test.
func pdStoresWhere(
	r *http.Request, leader *placement.Leader, passes func(n admin.Node, stateName string) bool,
) (any, error) {
	nodes, err := query.ListNodes(r.Context(), leader)
	if err != nil {
		return nil, err
	}
	policy, err := query.PolicyOf(r.Context(), leader)
	stores := []object{}
	for _, n := range nodes {
		if passes(n, pdStateName(n, policy)) {
			stores = append(stores, pdStoreOf(n, policy))
		}
	}
	return object{"count": len(stores), "stores": stores}, err
}
