package adminserver

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/pdhttp"
	"github.com/ledgerline/meridian/internal/api/query"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// pdMoveKinds maps the names of PD's operators to the kinds of move that an operator may request.
var pdMoveKinds = map[string]planner.Kind{
	"transfer-leader": planner.Transfer,
	"transfer-peer":   planner.AddLearner,
	"split-region":    planner.Split,
	"merge-region":    planner.Merge,
}

// pdOperator has the fields of all the operators in pdMoveKinds.
type pdOperator struct {
	Name   string           `json:"name"`
	Region rangemap.RangeID `json:"region_id"`
	From   rangemap.NodeID  `json:"from_store_id"`
	To     rangemap.NodeID  `json:"to_store_id"`
	Source rangemap.RangeID `json:"source_region_id"`
	Target rangemap.RangeID `json:"target_region_id"`
	Policy string           `json:"policy"`
	// Keys are in hex.
	Keys []string `json:"keys"`
}

// splitKey returns the key at which to split, or nil to split in half.
func (o pdOperator) splitKey() ([]byte, error) {
	inHalf := slices.Contains([]string{"", "scan", "approximate"}, o.Policy)
	if inHalf && len(o.Keys) == 0 {
		return nil, nil
	}
	if o.Policy == "usekey" && len(o.Keys) == 1 {
		if key, err := hex.DecodeString(o.Keys[0]); err == nil && len(key) > 0 {
			return key, nil
		}
	}
	return nil, httpjson.Errorf(http.StatusBadRequest,
		"give no key to split in half, or the policy usekey with one key in hex")
}

// pdAddOperator is `meridian range transfer`, `move`, `split` and `merge`, each with --no-wait.
func pdAddOperator(r *http.Request, leader *placement.Leader) (any, error) {
	kind, served := pdMoveKinds[pdKindOf(r)]
	if !served {
		return nil, pdhttp.Unsupported("its operators are transfer-leader, transfer-peer, " +
			"split-region and merge-region: move one replica at a time with transfer-peer, and " +
			"change the number of replicas with `meridian rule set`")
	}
	operator, err := httpjson.Decode[pdOperator](r)
	if err != nil {
		return nil, err
	}
	key, err := operator.splitKey()
	if err != nil {
		return nil, err
	}
	move := admin.MoveRequest{
		Range: cmp.Or(operator.Region, operator.Source),
		Kind:  kind,
		From:  operator.From,
		To:    operator.To,
		Key:   key,
		Into:  operator.Target,
	}
	_, err = queueMove(r.Context(), leader, move)
	return fmt.Sprintf("`meridian explain range %d` shows the progress.", move.Range), err
}

// pdAddScheduler is `meridian maintenance start`, for the one scheduler that can be added.
func pdAddScheduler(r *http.Request, leader *placement.Leader) (any, error) {
	if pdKindOf(r) != pdhttp.EvictLeaders {
		return nil, pdhttp.Unsupported(pdhttp.UseThePlanner)
	}
	request, err := httpjson.Decode[struct {
		Name  string          `json:"name"`
		Store rangemap.NodeID `json:"store_id"`
	}](r)
	if err != nil {
		return nil, err
	}
	node, err := leader.Node(r.Context(), request.Store)
	if err != nil {
		return nil, err
	}
	action := admin.NodeAction{
		Nodes: []rangemap.NodeID{request.Store},
		// PD's request names no time, so it must not shorten one that an operator has given.
		For: max(admin.DefaultMaintenance, node.MaintenanceLeft),
	}
	return fmt.Sprintf("Node %d is in maintenance, which ends by itself after %.0f minutes. "+
			"For another time, use `meridian maintenance start --for`.",
			request.Store, action.For.Minutes()),
		maintain(r.Context(), leader, action)
}

// pdEndEviction is `meridian maintenance end`.
func pdEndEviction(r *http.Request, leader *placement.Leader) (any, error) {
	action, err := nodeInPath(r)
	if err != nil {
		return nil, err
	}
	return "The node's maintenance has ended.", maintain(r.Context(), leader, action)
}

// pdEndAllEvictions is `meridian maintenance end` for every node that is in maintenance.
func pdEndAllEvictions(r *http.Request, leader *placement.Leader) (any, error) {
	ids, err := query.NodesInMaintenance(r.Context(), leader)
	if err == nil && len(ids) > 0 {
		err = maintain(r.Context(), leader, admin.NodeAction{Nodes: ids})
	}
	return "No node is in maintenance now.", err
}

// pdResumeScheduler is `meridian resume`. PD's request to pause differs only in having a delay,
// after which the pause ends. That one is refused: Meridian's pause has no end, so a script that
// relied on the delay would leave the planner paused for good.
func pdResumeScheduler(r *http.Request, leader *placement.Leader) (any, error) {
	request, err := httpjson.Decode[struct {
		DelaySeconds *int64 `json:"delay"`
	}](r)
	switch name := r.PathValue("name"); {
	case err != nil:
		return nil, err
	case request.DelaySeconds == nil || *request.DelaySeconds != 0:
		return nil, pdhttp.Unsupported("a pause does not end by itself: use `pd-ctl config set " +
			"halt-scheduling true` or `meridian pause`, and resume afterwards")
	case name != pdhttp.Planner && name != "all":
		return nil, pdhttp.Unsupported(pdhttp.UseThePlanner)
	}
	err = leader.ChangePolicy(r.Context(), func(p *planner.Policy) error {
		return resume(p, struct{}{})
	})
	return "Planning is resumed.", err
}

// pdSetConfig sets the options of PD that have a counterpart. If it refuses one, none is set.
func pdSetConfig(p *planner.Policy, options map[string]json.RawMessage) error {
	for name, value := range options {
		// pd-ctl sends whatever looks like a number as a number, and the rest as strings.
		if err := pdSetOption(p, name, strings.Trim(string(value), `"`)); err != nil {
			return err
		}
	}
	return nil
}

func pdSetOption(p *planner.Policy, name, value string) error {
	switch name {
	case "max-replicas", "replication.max-replicas":
		return pdRaiseReplicas(p, value)
	case "max-store-down-time", "schedule.max-store-down-time":
		return putSettings(p, map[string]string{"repair_wait": value})
	case "max-merge-region-size", "schedule.max-merge-region-size":
		return putSettings(p, map[string]string{"merge_bytes": value + "MiB"})
	case "halt-scheduling", "schedule.halt-scheduling":
		halt, err := strconv.ParseBool(value)
		if err != nil {
			return httpjson.Errorf(http.StatusBadRequest, "%s is true or false", name)
		}
		if halt {
			return pause(p, struct{}{})
		}
		return resume(p, struct{}{})
	}
	return pdhttp.Unsupported("its options are max-replicas, halt-scheduling, " +
		"max-store-down-time and max-merge-region-size: for the rest, see `meridian settings` " +
		"and `meridian rule set`")
}

// pdRaiseReplicas is `meridian rule set` for the default rule, whose other fields it keeps. It
// refuses to lower the count. That deletes replicas, so `meridian` does it only once the operator
// has confirmed it, and pd-ctl cannot ask.
func pdRaiseReplicas(p *planner.Policy, value string) error {
	replicas, err := httpjson.ParseNumber("max-replicas", value)
	if err != nil {
		return err
	}
	rule := pdhttp.DefaultRule(*p)
	if int(replicas) < rule.Replicas {
		return httpjson.Errorf(http.StatusConflict,
			"going from %d replicas to %d survives fewer failures, and has to be confirmed: "+
				"use `meridian rule set %s --replicas %d`",
			rule.Replicas, replicas, rule.Name, replicas)
	}
	rule.Replicas = int(replicas)
	return putRule(p, admin.Rule{Rule: rule, Start: rule.Start, End: rule.End})
}
