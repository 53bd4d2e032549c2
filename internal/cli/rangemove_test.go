package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/planner"
	"github.com/ledgerline/meridian/internal/port"
)

// The coordinator is restored during a merge. It misses the range at the first look, and then has
// it again, with no move under way.
func TestARangeThatARestoreForgotIsNotTakenForMergedAway(t *testing.T) {
	t.Parallel()
	var looks atomic.Int32
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/api/ranges":
			fmt.Fprint(w, `[{"id":7}]`)
		case r.URL.Path == "/api/ranges/7" && looks.Add(1) == 1:
			http.Error(w, `{"error":"there is no range 7"}`, http.StatusNotFound)
		default:
			fmt.Fprint(w, `{"id":7}`)
		}
	}))
	defer leader.Close()
	var command rangeMergeCmd
	command.ID = 7
	addrs := []string{leader.Listener.Addr().String()}
	command.api = adminclient.New(addrs, port.Dialer{Machine: machine.Real()})
	err := command.Run(t.Context())
	if err == nil || !strings.Contains(err.Error(), "is no longer being moved") {
		t.Errorf("the merge ends with %v", err)
	}
}

// A recovery brings back the route of range 3, from before range 7 was split off it. The second
// list shows the real merge.
func TestARangeIsNotTakenForMergedIntoAnOlderRoute(t *testing.T) {
	t.Parallel()
	var lists atomic.Int32
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/api/ranges/7":
			http.Error(w, `{"error":"there is no range 7"}`, http.StatusNotFound)
		case r.URL.Path != "/api/ranges":
			fmt.Fprint(w, `{"id":7,"epoch":{"version":2}}`)
		case lists.Add(1) == 1:
			fmt.Fprint(w, `[{"id":3,"epoch":{"version":1}}]`)
		default:
			fmt.Fprint(w, `[{"id":3,"epoch":{"version":3}}]`)
		}
	}))
	defer leader.Close()
	var command rangeMergeCmd
	command.ID = 7
	addrs := []string{leader.Listener.Addr().String()}
	command.api = adminclient.New(addrs, port.Dialer{Machine: machine.Real()})
	if err := command.Run(t.Context()); err != nil || lists.Load() < 2 {
		t.Errorf("after %d lists, the merge ends with %v", lists.Load(), err)
	}
}

// A recovery brings back a route from before the replica came to node 10. The range then reports
// it there, and the third look shows that it has left.
func TestAReplicaIsNotTakenForMovedByAnOlderRoute(t *testing.T) {
	t.Parallel()
	route := func(confVer, node int) string {
		return fmt.Sprintf(`{"id":7,"epoch":{"conf_ver":%d},"replicas":[{"node":%d}],`+
			`"reasons":[{"cause":%q}]}`, confVer, node, planner.Requested)
	}
	routes := []string{route(1, 4), route(5, 10), route(9, 4)}
	var looks atomic.Int32
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/api/ranges/7":
			fmt.Fprint(w, routes[min(looks.Add(1), 3)-1])
		case "/api/ranges":
			fmt.Fprint(w, `[{"id":7}]`)
		default:
			fmt.Fprint(w, routes[1])
		}
	}))
	defer leader.Close()
	command := rangeMoveCmd{From: 10}
	command.ID = 7
	addrs := []string{leader.Listener.Addr().String()}
	command.api = adminclient.New(addrs, port.Dialer{Machine: machine.Real()})
	if err := command.Run(t.Context()); err != nil || looks.Load() != 3 {
		t.Errorf("after %d looks, the move ends with %v", looks.Load(), err)
	}
}

// A recovery brings back a route from when node 10 last led. The range then reports that node 4
// still leads, and the third look shows the transfer.
func TestALeaderIsNotTakenForTransferredByAnOlderRoute(t *testing.T) {
	t.Parallel()
	route := func(term, leader int) string {
		return fmt.Sprintf(`{"id":7,"term":%d,"leader":%d,"reasons":[{"cause":%q}]}`,
			term, leader, planner.Requested)
	}
	routes := []string{route(1, 10), route(2, 4), route(3, 10)}
	var looks atomic.Int32
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/api/ranges/7":
			fmt.Fprint(w, routes[min(looks.Add(1), 3)-1])
		case "/api/ranges":
			fmt.Fprint(w, `[{"id":7}]`)
		case "/api/moves":
			fmt.Fprint(w, routes[1])
		default:
			fmt.Fprint(w, `{}`)
		}
	}))
	defer leader.Close()
	command := rangeTransferCmd{To: 10}
	command.ID = 7
	addrs := []string{leader.Listener.Addr().String()}
	command.api = adminclient.New(addrs, port.Dialer{Machine: machine.Real()})
	if err := command.Run(t.Context()); err != nil || looks.Load() != 3 {
		t.Errorf("after %d looks, the transfer ends with %v", looks.Load(), err)
	}
}
