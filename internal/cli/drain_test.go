package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/port"
)

// The first list shows the removal. The node retires after that, or never.
func TestADrainWaitsBrieflyForItsNodeToRetire(t *testing.T) {
	t.Parallel()
	for _, retires := range []bool{true, false} {
		var lists atomic.Int32
		leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/api/nodes" {
				fmt.Fprint(w, "{}")
				return
			}
			retired := lists.Add(1) > 2 && retires
			fmt.Fprintf(w, `[{"id":4,"intent":"removed","retired":%v}]`, retired)
		}))
		defer leader.Close()
		var command drainCmd
		command.Nodes = []rangemap.NodeID{4}
		command.Yes = true
		addrs := []string{leader.Listener.Addr().String()}
		command.api = adminclient.New(addrs, port.Dialer{Machine: machine.Real()})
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
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/nodes" {
			fmt.Fprint(w, "{}")
			return
		}
		fmt.Fprint(w, lists[min(int(asked.Add(1)), len(lists))-1])
	}))
	defer leader.Close()
	var command drainCmd
	command.Nodes = []rangemap.NodeID{4}
	command.Yes = true
	addrs := []string{leader.Listener.Addr().String()}
	command.api = adminclient.New(addrs, port.Dialer{Machine: machine.Real()})
	if err := command.Run(t.Context()); err == nil {
		t.Error("the drain succeeded, though node 4 was never emptied")
	}
	if asked.Load() < 2 {
		t.Error("the drain ended before the restore")
	}
}

func TestADrainIsNotOverWhileARestoreCouldUndoTheRemoval(t *testing.T) {
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/api/nodes" {
			fmt.Fprint(w, "{}")
			return
		}
		fmt.Fprint(w, `[{"id":4,"intent":"removed","removal_unsaved":true}]`)
	}))
	defer leader.Close()
	var command drainCmd
	addrs := []string{leader.Listener.Addr().String()}
	command.api = adminclient.New(addrs, port.Dialer{Machine: machine.Real()})
	left, err := command.progress(t.Context(), drainPlan{Nodes: []rangemap.NodeID{4}})
	if left == "" || err != nil {
		t.Errorf("the drain is over, with the error %v", err)
	}
}
