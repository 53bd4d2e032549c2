package cli

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/placement/rangemap"
)

// The first list shows the removal. The node retires after that, or never.
func TestADrainWaitsBrieflyForItsNodeToRetire(t *testing.T) {
	t.Parallel()
	for _, retires := range []bool{true, false} {
		var lists atomic.Int32
		flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/api/nodes" {
				fmt.Fprint(w, "{}")
				return
			}
			retired := lists.Add(1) > 2 && retires
			fmt.Fprintf(w, `[{"id":4,"intent":"removed","retired":%v}]`, retired)
		})
		var command drainCmd
		command.Nodes = []rangemap.NodeID{4}
		command.Yes = true
		command.api = flags.api
		err := command.Run(t.Context())
		if err != nil || (retires && lists.Load() != 3) {
			t.Errorf("retires: %v; after %d lists, the drain ends with %v",
				retires, lists.Load(), err)
		}
	}
}

// A coordinator that was restored from before node 4 joined does not list it until it registers.
// It then lists the node as serving, with the replicas that it still has.
func TestADrainDoesNotSucceedForANodeThatARestoreForgot(t *testing.T) {
	lists := []string{
		`[{"id":1,"intent":"serving"},{"id":4,"intent":"draining","totals":{"replicas":1}}]`,
		`[{"id":1,"intent":"serving"}]`,
		`[{"id":1,"intent":"serving"},{"id":4,"intent":"serving","totals":{"replicas":1}}]`,
	}
	var asked atomic.Int32
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/nodes" {
			fmt.Fprint(w, "{}")
			return
		}
		fmt.Fprint(w, lists[min(int(asked.Add(1)), len(lists))-1])
	})
	var command drainCmd
	command.Nodes = []rangemap.NodeID{4}
	command.Yes = true
	command.api = flags.api
	if err := command.Run(t.Context()); err == nil {
		t.Error("the drain succeeded, though node 4 was never emptied")
	}
	if asked.Load() < 2 {
		t.Error("the drain ended before the restore")
	}
}

func TestADrainIsNotOverWhileARestoreCouldUndoTheRemoval(t *testing.T) {
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/nodes" {
			fmt.Fprint(w, "{}")
			return
		}
		fmt.Fprint(w, `[{"id":4,"intent":"removed","removal_unsaved":true}]`)
	})
	var command drainCmd
	command.api = flags.api
	left, err := command.progress(t.Context(), drainPlan{Nodes: []rangemap.NodeID{4}})
	if left == "" || err != nil {
		t.Errorf("the drain is over, with the error %v", err)
	}
}
