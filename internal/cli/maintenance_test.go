package cli

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// At the first look, the node is in maintenance and leads a range. Each case is the second look. A
// coordinator that was just restored has no routes, and so counts no leaders.
func TestMaintenanceThatEndsDuringTheWaitHasNotBegun(t *testing.T) {
	t.Parallel()
	const until = `"maintenance_until":"2030-01-01T00:00:00Z"`
	for second, hasBegun := range map[string]bool{
		`{"id":4,"totals":{"leaders":1}}`: false,
		`{"id":4}`:                        false,
		`{"id":4,` + until + `}`:          true,
	} {
		var looks atomic.Int32
		flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/api/nodes/4" && looks.Add(1) > 1 {
				fmt.Fprint(w, second)
				return
			}
			fmt.Fprint(w, `{"id":4,"totals":{"leaders":1},`+until+`}`)
		})
		command := maintenanceStartCmd{For: time.Hour}
		command.Nodes = []rangemap.NodeID{4}
		command.api = flags.api
		err := command.Run(t.Context())
		hasEnded := err != nil && strings.Contains(err.Error(), "no longer in maintenance")
		if (hasBegun && err != nil) || (!hasBegun && !hasEnded) {
			t.Errorf("after %s, the command ends with %v", second, err)
		}
	}
}

// A backup was taken while the command waited, so the maintenance outlasts the restore. At the
// second look the coordinator has no routes yet, and only at the fourth has the leader moved.
func TestMaintenanceWaitsForTheRoutesThatARestoreForgot(t *testing.T) {
	const leads = `"totals":{"leaders":1}`
	expectToBeginAtFourthLook(t, leads, `"may_lead_more":true`, leads)
}

func expectToBeginAtFourthLook(t *testing.T, first, second, third string) {
	t.Parallel()
	answers := []string{first, second, third, `"totals":{}`}
	var looks atomic.Int32
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		answer := first
		if r.URL.Path == "/api/nodes/4" {
			answer = answers[min(looks.Add(1), 4)-1]
		}
		fmt.Fprintf(w, `{"id":4,"maintenance_until":"2030-01-01T00:00:00Z",%s}`, answer)
	})
	command := maintenanceStartCmd{For: time.Hour}
	command.Nodes = []rangemap.NodeID{4}
	command.api = flags.api
	if err := command.Run(t.Context()); err != nil || looks.Load() != 4 {
		t.Errorf("after %d looks, the command ends with %v", looks.Load(), err)
	}
}

func TestMaintenanceWaitsUntilTheNodeIsNoLongerNeededAsANotary(t *testing.T) {
	const needed = `"still_needed_as":"a notary of node 1"`
	expectToBeginAtFourthLook(t, needed, needed, needed)
}
