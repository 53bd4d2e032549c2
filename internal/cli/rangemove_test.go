package cli

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/keytext"
	"github.com/ledgerline/meridian/internal/placement/planner"
)

// The coordinator is restored during a merge. It misses the range at the first look, and then has
// it again, with no move under way.
func TestARangeThatARestoreForgotIsNotTakenForMergedAway(t *testing.T) {
	t.Parallel()
	var looks atomic.Int32
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/api/ranges":
			fmt.Fprint(w, `[{"id":7}]`)
		case r.URL.Path == "/api/ranges/7" && looks.Add(1) == 1:
			http.Error(w, `{"error":"there is no range 7"}`, http.StatusNotFound)
		default:
			fmt.Fprint(w, `{"id":7}`)
		}
	})
	var command rangeMergeCmd
	command.ID = 7
	command.api = flags.api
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
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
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
	})
	var command rangeMergeCmd
	command.ID = 7
	command.api = flags.api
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
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/api/ranges/7":
			fmt.Fprint(w, routes[min(looks.Add(1), 3)-1])
		case "/api/ranges":
			fmt.Fprint(w, `[{"id":7}]`)
		default:
			fmt.Fprint(w, routes[1])
		}
	})
	command := rangeMoveCmd{From: 10}
	command.ID = 7
	command.api = flags.api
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
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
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
	})
	command := rangeTransferCmd{To: 10}
	command.ID = 7
	command.api = flags.api
	if err := command.Run(t.Context()); err != nil || looks.Load() != 3 {
		t.Errorf("after %d looks, the transfer ends with %v", looks.Load(), err)
	}
}

// leaderOfRange7 accepts any move of that range, which has a replica on node 10, and then leaves
// each look at it to show.
func leaderOfRange7(t *testing.T, show func(w http.ResponseWriter)) operatorFlags {
	return fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/api/ranges/7":
			show(w)
		case "/api/ranges":
			fmt.Fprint(w, `[{"id":7}]`)
		default:
			fmt.Fprint(w, `{"id":7,"replicas":[{"node":10}]}`)
		}
	})
}

// The first answer is late, as across a failover, and no answer shows a requested move.
func TestAMoveThatEndsAfterAFailoverIsNotCalledAbandoned(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		replicas string
		lateLook int32
	}{
		"a late answer":  {`{"node":10}`, 1},
		"an extra voter": {`{"node":10},{"node":4}`, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var looks atomic.Int32
			command := rangeMoveCmd{From: 10, To: 4}
			command.ID = 7
			command.operatorFlags = leaderOfRange7(t, func(w http.ResponseWriter) {
				replicas := c.replicas
				switch look := looks.Add(1); {
				case look == c.lateLook:
					time.Sleep(reportLag)
				case look > c.lateLook:
					replicas = `{"node":4}`
				}
				fmt.Fprintf(w, `{"id":7,"replicas":[%s]}`, replicas)
			})
			if err := command.Run(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAnotherChangeOfTheRangeDoesNotPassForTheOneAskedFor(t *testing.T) {
	t.Parallel()
	flags := moveFlags{operatorFlags: leaderOfRange7(t, func(w http.ResponseWriter) {
		fmt.Fprint(w, `{"id":7,"epoch":{"version":1},"replicas":[{"node":5}]}`)
	})}
	split := rangeSplitCmd{ID: 7, Key: new(keytext.Key("m")), moveFlags: flags}
	move := rangeMoveCmd{rangeChoice: rangeChoice{ID: 7}, From: 10, To: 4, moveFlags: flags}
	ends := make(chan error, 2)
	go func() { ends <- split.Run(t.Context()) }()
	go func() { ends <- move.Run(t.Context()) }()
	for range cap(ends) {
		if err := <-ends; err == nil || !strings.Contains(err.Error(), "ask again") {
			t.Errorf("a command ends with %v", err)
		}
	}
}
