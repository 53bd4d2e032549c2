package admin

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/atlas"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/pdapi"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/planner"
)

// This file and pdregions.go answer in PD's words and shapes, for its tools. docs/pd-compatibility.md lists the paths.

// object is one of PD's JSON shapes, which are written here and never read.
type object = map[string]any

func (s *Server) pdRoutes() []route {
	get := func(path string, handler http.Handler) route {
		return route{"GET /pd/api/v1/" + path, readers, handler}
	}
	return []route{
		get("ping", answer(func(*http.Request) (any, error) { return object{}, nil })),
		get("health", answer(s.pdHealth)),
		get("members", answer(s.pdMembers)),
		get("leader", s.placing(s.pdLeader)),
		get("cluster", s.placing(reading(s.pdCluster))),
		get("cluster/status", s.placing(pdClusterStatus)),
		get("stores", s.placing(pdStores)),
		get("store/{id}", s.placing(pdStore)),
		get("regions", s.pdRegions(pdAll)),
		get("regions/key", s.pdRegions(pdByKeys)),
		get("regions/store/{id}", s.pdRegions(pdByStore)),
		get("regions/check/{state}", s.pdRegions(pdByState)),
		get("regions/count", s.placing(pdRegionCount)),
		get("regions/readflow", s.placing(pdTop(readBytes))),
		get("regions/writeflow", s.placing(pdTop(writtenBytes))),
		get("regions/size", s.placing(pdTop(func(r *atlas.Range) int64 { return r.Bytes }))),
		get("region/id/{id}", s.placing(pdRegionByID)),
		get("region/key/{key...}", s.placing(pdRegionByKey)),
		get("hotspot/regions/read", s.placing(pdHot(readBytes))),
		get("hotspot/regions/write", s.placing(pdHot(writtenBytes))),
		get("operators", s.placing(pdOperators)),
		get("schedulers", s.placing(reading(pdSchedulers))),
		get("config", s.placing(reading(func(p planner.Policy) object {
			return object{"schedule": pdSchedule(p), "replication": pdReplication(p)}
		}))),
		get("config/schedule", s.placing(reading(pdSchedule))),
		get("config/replicate", s.placing(reading(pdReplication))),
		get("config/rules", s.placing(reading(pdRules))),
		get("gc/safepoint", s.placing(pdSafePoint)),
		{"GET /pd/api/", readers, answer(func(r *http.Request) (any, error) {
			return nil, failure(http.StatusNotFound, "Meridian does not serve %s: see docs/pd-compatibility.md", r.URL.Path)
		})},
	}
}

func (s *Server) pdMemberList() *pdpb.GetMembersResponse {
	return pdapi.MembersOf(s.member.Status(), s.dialer.Identity.Scheme())
}

func (s *Server) pdMembers(*http.Request) (any, error) { return s.pdMemberList(), nil }

func (s *Server) pdLeader(r *http.Request, leader *placement.Leader) (any, error) {
	return s.pdMemberList().Leader, leader.Confirm(r.Context())
}

func (s *Server) pdHealth(*http.Request) (any, error) {
	var members []object
	for _, m := range s.member.Status().Members {
		members = append(members, object{
			"name": m.Name, "member_id": m.ID, "client_urls": []string{s.dialer.Identity.Scheme() + "://" + m.Addr},
			"health": m.Up && !m.Sick && m.Standing == leadership.Current,
		})
	}
	return members, nil
}

func defaultRule(p planner.Policy) planner.Rule {
	return p.Rules[slices.IndexFunc(p.Rules, func(r planner.Rule) bool { return r.Name == planner.DefaultRule })]
}

func (s *Server) pdCluster(p planner.Policy) metapb.Cluster {
	return metapb.Cluster{Id: s.member.ClusterID(), MaxPeerCount: uint32(defaultRule(p).Replicas)}
}

func pdClusterStatus(r *http.Request, leader *placement.Leader) (any, error) {
	return object{"is_initialized": leader.Bootstrapped(), "replication_status": ""}, leader.Confirm(r.Context())
}

func pdStores(r *http.Request, leader *placement.Leader) (any, error) {
	nodes, err := listNodes(r.Context(), leader)
	wanted := r.URL.Query()["state"]
	if len(wanted) == 0 {
		wanted = []string{"0", "1"} // Up and Offline, but not Tombstone.
	}
	stores := []object{}
	for _, n := range nodes {
		if state, _ := pdStates(n); slices.Contains(wanted, fmt.Sprint(int(state))) {
			stores = append(stores, pdStoreOf(n))
		}
	}
	return object{"count": len(stores), "stores": stores}, err
}

func pdStore(r *http.Request, leader *placement.Leader) (any, error) {
	node, err := findNode(r, leader)
	return pdStoreOf(node), err
}

func pdStates(n Node) (metapb.StoreState, metapb.NodeState) {
	return pdapi.StatesOf(atlas.NodeRecord{State: n.Intent, Lost: n.State == planner.Lost})
}

func pdStoreOf(n Node) object {
	state, nodeState := pdStates(n)
	name := state.String()
	if state == metapb.StoreState_Up && n.State == planner.Silent {
		name = "Disconnected"
	}
	size := func(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }
	return object{
		"store": object{
			"id": n.ID, "address": n.Addr, "version": n.Version, "state": state, "node_state": nodeState, "state_name": name,
			"labels": pdLabels(n.Labels, func(key, value string) object { return object{"key": key, "value": value} }),
		},
		"status": object{
			"capacity": size(n.Stats.CapacityBytes), "used_size": size(n.Stats.UsedBytes),
			"available":    size(n.Stats.CapacityBytes - n.Stats.UsedBytes),
			"leader_count": n.Totals.Leaders, "region_count": n.Totals.Replicas, "region_size": n.Totals.Bytes / humanize.MiByte,
			"sending_snap_count": n.Stats.CopiesOut, "receiving_snap_count": n.Stats.CopiesIn,
			"last_heartbeat_ts": time.Now().Add(-n.Silence),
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

// pdOperators answers with sentences, as PD does.
func pdOperators(r *http.Request, leader *placement.Leader) (any, error) {
	moves, err := movesNow(r.Context(), leader)
	operators := []string{}
	for _, m := range moves.InFlight {
		operators = append(operators, fmt.Sprintf("%s {%s} (region:%d, for:%v): %s",
			m.Reason.Cause, m.What, m.Range, m.Age.Round(time.Second), m.Reason.Text))
	}
	return operators, err
}

func pdSchedulers(p planner.Policy) []string {
	if p.Paused {
		return []string{}
	}
	return []string{"planner"}
}

func pdSchedule(p planner.Policy) object {
	return object{
		"max-store-down-time":   p.Settings.RepairWait.String(),
		"max-merge-region-size": p.Settings.MergeBytes / humanize.MiByte,
		"halt-scheduling":       fmt.Sprint(p.Paused),
	}
}

func pdReplication(p planner.Policy) object {
	rule := defaultRule(p)
	return object{
		"max-replicas": rule.Replicas, "location-labels": "zone,rack,host",
		"isolation-level": rule.Spread, "enable-placement-rules": "true",
	}
}

func pdRules(p planner.Policy) (rules []object) {
	for _, r := range p.Rules {
		rules = append(rules, object{
			"group_id": "pd", "id": r.Name, "start_key": pdKey(r.Start), "end_key": pdKey(r.End), "override": r.Name != planner.DefaultRule,
			"role": "voter", "count": r.Replicas, "location_labels": []string{"zone", "rack", "host"}, "isolation_level": r.Spread,
			"label_constraints": pdLabels(r.Require, func(key, value string) object {
				return object{"key": key, "op": "in", "values": []string{value}}
			}),
		})
	}
	return rules
}

func pdSafePoint(r *http.Request, leader *placement.Leader) (any, error) {
	safePoint, err := leader.SafePoint(r.Context())
	return object{"gc_safe_point": safePoint}, err
}
