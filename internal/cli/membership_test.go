package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/health"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

// An earlier try has removed the member, and only the leader knows that so far.
func TestARepeatedRemovalWaitsForTheConfirmation(t *testing.T) {
	var asked atomic.Int32
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var status health.Status
		status.ChangeUnconfirmed = r.URL.Path == "/api/group" && asked.Add(1) < 3
		_ = json.NewEncoder(w).Encode(status)
	}))
	defer leader.Close()
	addrs := []string{leader.Listener.Addr().String()}
	flags := operatorFlags{api: adminclient.New(addrs, port.Dialer{Machine: machine.Real()})}
	group, err := removeMember(t.Context(), flags, "d")
	if err != nil || group.ChangeUnconfirmed || asked.Load() < 3 {
		t.Errorf("after %d looks, the removal ends with %v", asked.Load(), err)
	}
}
