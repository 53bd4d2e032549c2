// Package pdhttp serves the reads of PD's HTTP API, so that PD's tools work, and refuses the writes
// that package adminserver does not serve. It uses PD's words: a region is a range, a peer is a
// replica, and a store is a storage node. docs/pd-compatibility.md lists the paths.
package pdhttp

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/pdapi"
	"github.com/ledgerline/meridian/internal/api/query"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/version"
)

// The names under which PD's tools see schedulers.
const (
	// Planner stands for Meridian's planner, which does the work of all of PD's schedulers.
	Planner = "planner"
	// EvictLeaders stands for the nodes that are in maintenance.
	EvictLeaders = "evict-leader-scheduler"
)

// object is a JSON object in one of PD's shapes. We only write these, so they need no types.
type object = map[string]any

// server answers for one member.
type server struct {
	router    *router.Router
	member    *member.Member
	placement *placement.Service
	identity  *trust.Identity
}

// Routes returns the reads of PD's HTTP API, and routes that refuse whatever no other route serves.
func Routes(
	rt *router.Router,
	member *member.Member,
	placement *placement.Service,
	identity *trust.Identity,
) []router.Route {
	s := &server{router: rt, member: member, placement: placement, identity: identity}
	get := func(path string, handler http.Handler) router.Route {
		return router.NewRoute("GET /pd/api/v1/"+path, router.Readers, handler)
	}
	routes := []router.Route{
		get("ping", router.Answer(func(*http.Request) (any, error) { return object{}, nil })),
		get("version", router.Answer(pdVersion)),
		get("health", router.Answer(s.pdHealth)),
		get("members", router.Answer(s.pdMembers)),
		get("leader", s.router.WithPlacement(s.pdLeader)),
		get("cluster", s.router.WithPlacement(query.FromPolicy(s.pdCluster))),
		get("cluster/status", s.router.WithPlacement(pdClusterStatus)),
		get("stores", s.router.WithPlacement(pdStores)),
		get("stores/check", s.router.WithPlacement(pdStoresByStateName)),
		get("labels", s.router.WithPlacement(pdAllLabels)),
		get("labels/stores", s.router.WithPlacement(pdStoresByLabel)),
		get("store/{id}", s.router.WithPlacement(pdStore)),
		get("regions", s.pdRegions(pdAll)),
		get("regions/key", s.pdRegions(pdByKeys)),
		get("regions/store/{id}", s.pdRegions(pdByStore)),
		get("regions/check/{state}", s.pdRegions(s.pdByState)),
		get("regions/check/hist-size", s.router.WithPlacement(pdSizeHistogram)),
		get("stats/region", s.router.WithPlacement(pdRegionStats)),
		get("regions/confver", s.router.WithPlacement(pdTop(confVersion))),
		get("regions/version", s.router.WithPlacement(pdTop(boundsVersion))),
		get("regions/count", s.router.WithPlacement(pdRegionCount)),
		get("regions/readflow", s.router.WithPlacement(pdTop(readBytes))),
		get("regions/writeflow", s.router.WithPlacement(pdTop(writtenBytes))),
		get("regions/size", s.router.WithPlacement(pdTop(func(r *rangemap.Range) int64 {
			return r.Bytes
		}))),
		get("region/id/{id}", s.router.WithPlacement(pdRegionByID)),
		get("region/key/{key...}", s.router.WithPlacement(pdRegionByKey)),
		get("hotspot/regions/read", s.router.WithPlacement(pdHot(readBytes))),
		get("hotspot/regions/write", s.router.WithPlacement(pdHot(writtenBytes))),
		get("operators", s.router.WithPlacement(pdOperators)),
		get("schedulers", s.router.WithPlacement(pdSchedulers)),
		get("scheduler-config/"+EvictLeaders+"/list", s.router.WithPlacement(pdEvictions)),
		get("config", s.router.WithPlacement(query.FromPolicy(ConfigOf))),
		get("config/cluster-version", s.router.WithPlacement(pdClusterVersion)),
		get("config/schedule", s.router.WithPlacement(query.FromPolicy(pdSchedule))),
		get("config/replicate", s.router.WithPlacement(query.FromPolicy(pdReplication))),
		get("config/rules", s.router.WithPlacement(query.FromPolicy(pdRules))),
		get("gc/safepoint", s.router.WithPlacement(pdSafePoint)),
	}
	for _, prefix := range []string{" /pd/api/", " /resource-manager/"} {
		routes = append(routes,
			router.NewRoute("GET"+prefix, router.Readers, router.Answer(refuseRead)))
		for _, method := range []string{"POST", "PUT", "PATCH", "DELETE"} {
			routes = append(routes,
				router.NewRoute(method+prefix, router.Admins, router.Answer(refuseWrite)))
		}
	}
	return routes
}

// pdVersion gives the release of the member that was asked.
func pdVersion(*http.Request) (any, error) {
	return object{"version": version.Release, "hash": version.Commit()}, nil
}

func pdClusterVersion(r *http.Request, leader *placement.Leader) (any, error) {
	return pdapi.ClusterVersion(leader), leader.Confirm(r.Context())
}

func (s *server) pdMemberList() *pdpb.GetMembersResponse {
	return pdapi.MembersOf(s.member.Status(), s.identity.Scheme())
}

func (s *server) pdMembers(*http.Request) (any, error) { return s.pdMemberList(), nil }

func (s *server) pdLeader(r *http.Request, leader *placement.Leader) (any, error) {
	return s.pdMemberList().Leader, leader.Confirm(r.Context())
}

func (s *server) pdHealth(*http.Request) (any, error) {
	var members []object
	for _, m := range s.member.Status().Members {
		members = append(members, object{
			"name":        m.Name,
			"member_id":   m.ID,
			"client_urls": []string{s.identity.Scheme() + "://" + m.Addr},
			"health":      m.Up && !m.Sick && m.DiskState == leadership.Verified,
		})
	}
	return members, nil
}

// DefaultRule returns the rule for the keys that no other rule covers. Every policy has one.
func DefaultRule(p planner.Policy) planner.Rule {
	return p.Rules[slices.IndexFunc(p.Rules, func(r planner.Rule) bool {
		return r.Name == planner.DefaultRule
	})]
}

func (s *server) pdCluster(p planner.Policy) metapb.Cluster {
	return metapb.Cluster{Id: s.member.ClusterID(), MaxPeerCount: uint32(DefaultRule(p).Replicas)}
}

func pdClusterStatus(r *http.Request, leader *placement.Leader) (any, error) {
	return object{
		"is_initialized":     leader.Bootstrapped(),
		"replication_status": "",
	}, leader.Confirm(r.Context())
}

func pdStores(r *http.Request, leader *placement.Leader) (any, error) {
	wanted := r.URL.Query()["state"]
	if len(wanted) == 0 {
		wanted = []string{"0", "1"} // By default, Up and Offline but not Tombstone.
	}
	for _, state := range wanted {
		if !slices.Contains([]string{"0", "1", "2"}, state) {
			return nil, httpjson.Errorf(http.StatusBadRequest, "state is 0, 1 or 2, not %q", state)
		}
	}
	return pdStoresWhere(r, leader, func(n admin.Node, _ string) bool {
		state, _ := pdStates(n)
		return slices.Contains(wanted, fmt.Sprint(int(state)))
	})
}

func pdStore(r *http.Request, leader *placement.Leader) (any, error) {
	node, err := query.FindNode(r, leader)
	if err != nil {
		return nil, err
	}
	policy, err := query.PolicyOf(r.Context(), leader)
	return pdStoreOf(node, policy), err
}

func pdStates(n admin.Node) (metapb.StoreState, metapb.NodeState) {
	return pdapi.StatesOf(rangemap.NodeRecord{State: n.Intent, Lost: n.State == planner.Lost})
}

// pdStateName is a store's state as PD shows it to people. A silent store is Disconnected at first,
// and Down once it has been silent for as long as the planner waits before a repair.
func pdStateName(n admin.Node, p planner.Policy) string {
	switch state, _ := pdStates(n); {
	case state != metapb.StoreState_Up || n.State != planner.Silent:
		return state.String()
	case n.Silence < p.Settings.RepairWait:
		return "Disconnected"
	}
	return "Down"
}

func pdStoreOf(n admin.Node, p planner.Policy) object {
	state, nodeState := pdStates(n)
	size := func(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }
	return object{
		"store": object{
			"id":         n.ID,
			"address":    n.Addr,
			"version":    n.Version,
			"state":      state,
			"node_state": nodeState,
			"state_name": pdStateName(n, p),
			"labels": pdLabels(n.Labels, func(key, value string) object {
				return object{"key": key, "value": value}
			}),
		},
		"status": object{
			"capacity":             size(n.Stats.CapacityBytes),
			"used_size":            size(n.Stats.UsedBytes),
			"available":            size(n.Stats.CapacityBytes - n.Stats.UsedBytes),
			"leader_count":         n.Totals.Leaders,
			"region_count":         n.Totals.Replicas,
			"region_size":          n.Totals.Bytes / humanize.MiByte,
			"sending_snap_count":   n.Stats.CopiesOut,
			"receiving_snap_count": n.Stats.CopiesIn,
			"last_heartbeat_ts":    time.Now().Add(-n.Silence),
		},
	}
}

func pdLabels(labels map[string]string, shape func(key, value string) object) []object {
	shaped := []object{}
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		shaped = append(shaped, shape(key, labels[key]))
	}
	return shaped
}

// pdOperators lists the moves in flight. PD calls a move an operator, and lists each as a string.
func pdOperators(r *http.Request, leader *placement.Leader) (any, error) {
	moves, err := query.MovesNow(r.Context(), leader)
	operators := []string{}
	for _, m := range moves.InFlight {
		operators = append(operators, fmt.Sprintf("%s {%s} (region:%d, for:%v): %s",
			m.Reason.Cause, m.What, m.Range, m.Age.Round(time.Second), m.Reason.Text))
	}
	return operators, err
}

// pdSchedulers lists the planner and, while some node is in maintenance, EvictLeaders.
func pdSchedulers(r *http.Request, leader *placement.Leader) (any, error) {
	state := r.FormValue("status")
	if state != "" && state != "paused" && state != "disabled" {
		return nil, httpjson.Errorf(http.StatusBadRequest, "status is paused or disabled, not %q",
			state)
	}
	policy, err := query.PolicyOf(r.Context(), leader)
	if err != nil {
		return nil, err
	}
	names := []string{}
	if (state == "" && !policy.Paused) || (state == "paused" && policy.Paused) {
		names = append(names, Planner)
	}
	evicted, err := query.NodesInMaintenance(r.Context(), leader)
	if state == "" && len(evicted) > 0 {
		names = append(names, EvictLeaders)
	}
	return names, err
}

// pdEvictions lists the nodes in maintenance. Each loses its leaders over the whole key space.
func pdEvictions(r *http.Request, leader *placement.Leader) (any, error) {
	ids, err := query.NodesInMaintenance(r.Context(), leader)
	spans := map[rangemap.NodeID][]object{}
	for _, id := range ids {
		spans[id] = []object{{"start-key": "", "end-key": ""}}
	}
	return object{"store-id-ranges": spans}, err
}

// ConfigOf gives the parts of a policy that have a counterpart in PD's configuration.
func ConfigOf(p planner.Policy) map[string]any {
	return object{"schedule": pdSchedule(p), "replication": pdReplication(p)}
}

func pdSchedule(p planner.Policy) object {
	return object{
		"max-store-down-time":   p.Settings.RepairWait.String(),
		"max-merge-region-size": p.Settings.MergeBytes / humanize.MiByte,
		"halt-scheduling":       fmt.Sprint(p.Paused),
	}
}

func pdReplication(p planner.Policy) object {
	rule := DefaultRule(p)
	return object{
		"max-replicas": rule.Replicas, "location-labels": "zone,rack,host",
		"isolation-level": rule.Spread, "enable-placement-rules": "true",
	}
}

// pdRules writes a rule with counts for zones as one of PD's for each zone.
func pdRules(p planner.Policy) (rules []object) {
	for _, r := range p.Rules {
		if len(r.Zones) == 0 {
			rules = append(rules, pdRule(r, r.Requirements()))
		}
		for i, name := range r.Zones.Names() {
			required := r.Requirements()
			required["zone"] = []string{string(name)}
			part := pdRule(r, required)
			part["id"] = fmt.Sprintf("%s/%s", r.Name, name)
			part["count"] = r.Zones[name]
			part["override"] = r.Name != planner.DefaultRule && i == 0
			rules = append(rules, part)
		}
	}
	return rules
}

func pdRule(r planner.Rule, required map[string][]string) object {
	constraints := []object{}
	for _, key := range slices.Sorted(maps.Keys(required)) {
		constraints = append(constraints, object{"key": key, "op": "in", "values": required[key]})
	}
	return object{
		"group_id":          "pd",
		"id":                r.Name,
		"start_key":         pdKey(r.Start),
		"end_key":           pdKey(r.End),
		"override":          r.Name != planner.DefaultRule,
		"role":              "voter",
		"count":             r.Replicas,
		"location_labels":   []string{"zone", "rack", "host"},
		"isolation_level":   r.Spread,
		"label_constraints": constraints,
	}
}

func pdSafePoint(r *http.Request, leader *placement.Leader) (any, error) {
	safePoint, err := leader.SafePoint(r.Context())
	return object{"gc_safe_point": safePoint}, err
}
