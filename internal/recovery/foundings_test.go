package recovery

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

func ofFounding(founding uint64) leadership.State {
	state := backup
	origin, _ := json.Marshal(leadership.Origin{Cluster: state.Cluster, Founding: founding})
	state.Records = map[string][]byte{leadership.OriginKey: origin}
	return state
}

// A node of release 0.3.0 tells no founding, which must not pass for another one.
func TestARestoreHearsOnlyTheNodesOfItsOwnFounding(t *testing.T) {
	for told, isHeard := range map[protocol.Founding]bool{
		protocol.NoFounding: true, 77: true, 78: false, protocol.UnnamedFounding: false,
	} {
		memory := node(now, 0)
		memory.Founding = told
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(memory)
		}))
		defer server.Close()
		orders := nodes().Orders
		orders.FoundingOfBackup = 77
		dialer := port.Dialer{Machine: machine.Real()}
		addrs := []string{server.Listener.Addr().String()}
		s := Ask(t.Context(), dialer, backup.Cluster, nil, addrs, orders)
		p, err := s.AskAgain(t.Context(), dialer).Restoration(ofFounding(77), members, now)
		isRefused := strings.Contains(fmt.Sprint(err), "of another founding")
		if (p.Nodes == 1) != isHeard || isRefused == isHeard {
			t.Errorf("beside the founding %d, the plan has heard %d nodes (%v)", told, p.Nodes, err)
		}
	}
}

func TestARecoveryChoosesNoLogAmongTwoFoundings(t *testing.T) {
	s := nodes()
	s.Members = map[string]*leadership.RecoveryInfo{
		"a:1": {Log: leadership.Founding(ofFounding(77))},
		"b:1": {Log: leadership.Founding(ofFounding(78))},
	}
	if _, err := s.Recovery(); !strings.Contains(fmt.Sprint(err), "two foundings") {
		t.Errorf("the recovery goes by either log (%v)", err)
	}
}
