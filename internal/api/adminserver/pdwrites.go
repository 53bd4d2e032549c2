package adminserver

// This file and pdplanning.go serve the writes of PD's HTTP API that have a `meridian` command.
// They are here, and not in package pdhttp with the reads, because each one only translates the
// request and then calls the function that serves that command. So the two cannot come to differ in
// what they check. journal/pd-tools.md says what was done about the commands' confirmations.
//
// A handler answers with a sentence, which pd-ctl prints after "Success!" for some commands.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/pdhttp"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// pdWriteRoutes lists the writes that are served. Package pdhttp refuses all others.
func (s *Server) pdWriteRoutes() []router.Route {
	route := func(method, path string, handler http.Handler) router.Route {
		return router.NewRoute(method+" /pd/api/v1/"+path, router.Admins, handler)
	}
	atLeader := func(do router.Answer) http.Handler { return s.router.AtLeader(do) }
	withPlacement := s.router.WithPlacement
	const evictions = "scheduler-config/" + pdhttp.EvictLeaders

	return []router.Route{
		route("DELETE", "store/{id}", withPlacement(pdDeleteStore)),
		route("POST", "store/{id}/state", withPlacement(pdSetStoreState)),

		route("POST", "leader/resign", atLeader(s.pdHandover)),
		route("POST", "leader/transfer/{name}", atLeader(s.pdHandover)),
		route("DELETE", "members/name/{name}", atLeader(s.durably(s.pdDeleteMember))),
		route("DELETE", "members/id/{id}", atLeader(s.durably(s.pdDeleteMember))),

		route("POST", "operators", withPlacement(pdAddOperator)),
		route("DELETE", "operators/{id}", withPlacement(cancelMove)),

		route("POST", "schedulers", withPlacement(pdAddScheduler)),
		route("POST", "schedulers/{name}", withPlacement(pdResumeScheduler)),
		route("DELETE", "schedulers/"+pdhttp.EvictLeaders, withPlacement(pdEndAllEvictions)),
		route("POST", evictions+"/config", withPlacement(pdAddScheduler)),
		route("DELETE", evictions+"/delete/{id}", withPlacement(pdEndEviction)),

		route("POST", "config", withPlacement(protecting(changing(pdSetConfig, pdhttp.ConfigOf)))),
	}
}

// nodeInPath returns an action on the node whose ID is in the request's path.
func nodeInPath(r *http.Request) (admin.NodeAction, error) {
	id, err := httpjson.PathID(r)
	return admin.NodeAction{Nodes: []rangemap.NodeID{rangemap.NodeID(id)}}, err
}

// pdDeleteStore is `meridian drain`. It never gives up a node's data, as `meridian node remove`
// does: the parameter "force", with which PD would do that, is refused like any unknown parameter.
func pdDeleteStore(r *http.Request, leader *placement.Leader) (any, error) {
	action, err := nodeInPath(r)
	if err != nil {
		return nil, err
	}
	return "The node is being drained.", drain(r.Context(), leader, action)
}

// pdSetStoreState is `meridian drain --cancel`.
func pdSetStoreState(r *http.Request, leader *placement.Leader) (any, error) {
	if r.URL.Query().Get("state") != "Up" {
		return nil, pdhttp.Unsupported("only the state Up can be set: to empty a node use " +
			"`meridian drain`, and to give up a dead one use `meridian node remove`")
	}
	action, err := nodeInPath(r)
	if err != nil {
		return nil, err
	}
	return "The node is no longer being drained.", undrain(r.Context(), leader, action)
}

// pdHandover is `meridian member handover`. A resignation has no name in its path, which leaves the
// choice of a successor to the leader.
func (s *Server) pdHandover(r *http.Request) (any, error) {
	err := s.handOverTo(r.Context(), r.PathValue("name"))
	return "Leadership has been handed over.", httpjson.AsRefusal(err)
}

// pdDeleteMember is `meridian member remove`. That command first waits for clients to hear of the
// members that stay, and has a leader hand over. One HTTP request is too short for the wait, so
// both cases are refused here, with what to do.
func (s *Server) pdDeleteMember(r *http.Request) (any, error) {
	group := s.member.Status()
	name := r.PathValue("name")
	if id := r.PathValue("id"); id != "" {
		i := slices.IndexFunc(group.Members, func(m leadership.MemberStatus) bool {
			return fmt.Sprint(uint64(m.ID)) == id
		})
		if i < 0 {
			return nil, httpjson.Errorf(http.StatusNotFound,
				"no member has the ID %s: see `pd-ctl member`", id)
		}
		name = group.Members[i].Name
	}
	if group.RemovalStrandsClients(name) {
		return nil, httpjson.Errorf(http.StatusConflict,
			"clients may not have heard of the newest members yet, and could be cut off without "+
				"%s: try again in 35 s, or use `meridian member remove`, which waits", name)
	}
	return "The member is removed.", s.removeMemberNamed(r.Context(), name)
}

// pdKindOf returns the field "name" of a request's body, which says what kind of operator or
// scheduler is meant. It leaves the body to be decoded again, because the other fields depend on
// the kind. A body that is not JSON has no kind, and is refused for that.
func pdKindOf(r *http.Request) string {
	body, _ := io.ReadAll(r.Body) // The audit log has read it into memory already.
	r.Body = io.NopCloser(bytes.NewReader(body))
	var request struct{ Name string }
	_ = json.Unmarshal(body, &request)
	return request.Name
}
