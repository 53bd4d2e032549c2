package dev

import (
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/ledgerline/meridian/internal/lab/cluster"
)

const maxRequestBytes = 64 << 10

var buttonActions = map[string]func(*cluster.Node) error{
	"kill":   func(n *cluster.Node) error { n.Kill(); return nil },
	"freeze": func(n *cluster.Node) error { n.Freeze(); return nil },
	"revive": (*cluster.Node).Revive,
}

// buttons serves the dashboard's buttons, which kill, freeze and revive nodes. It is part of this
// process, and not of a member, for two reasons: a member in production must have no such endpoint,
// and the buttons must still work when every member is dead.
type buttons struct{ cluster *cluster.Cluster }

func (b buttons) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /nodes", b.answerStates)
	for name, press := range buttonActions {
		mux.HandleFunc("POST /"+name, func(w http.ResponseWriter, r *http.Request) {
			b.press(w, r, press)
		})
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Check the Origin header, so that no other web page can press the buttons. A browser
		// always sends it with a POST, and a page cannot forge it.
		if origin := r.Header.Get("Origin"); !b.isDashboard(origin) {
			refuse(w, http.StatusForbidden, "only this cluster's dashboard may press its buttons")
		} else {
			w.Header().Set("Access-Control-Allow-Origin", origin)
			mux.ServeHTTP(w, r)
		}
	})
}

func (b buttons) isDashboard(origin string) bool {
	return slices.ContainsFunc(b.cluster.Members, func(n *cluster.Node) bool {
		_, port, _ := net.SplitHostPort(n.Addr)
		addr, plain := strings.CutPrefix(origin, "http://")
		return plain && (addr == n.Addr || addr == "localhost:"+port)
	})
}

// press acts on the nodes at a list of addresses.
func (b buttons) press(w http.ResponseWriter, r *http.Request, press func(*cluster.Node) error) {
	var addrs []string
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(&addrs)
	if err != nil {
		refuse(w, http.StatusBadRequest, "send a JSON list of addresses")
		return
	}
	for _, n := range b.cluster.Nodes() {
		if !slices.Contains(addrs, n.Addr) {
			continue
		}
		if err := press(n); err != nil {
			refuse(w, http.StatusInternalServerError, err.Error())
			return
		}
	}
	b.answerStates(w, r)
}

func (b buttons) answerStates(w http.ResponseWriter, _ *http.Request) {
	states := map[string]string{}
	for _, n := range b.cluster.Nodes() {
		switch {
		case !n.Running():
			states[n.Addr] = "dead"
		case n.Frozen():
			states[n.Addr] = "frozen"
		default:
			states[n.Addr] = "running"
		}
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(states)
}

func refuse(w http.ResponseWriter, status int, why string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(map[string]string{"error": why})
}
