package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/port"
)

func TestFinalizingOutlastsAChangeOfLeader(t *testing.T) {
	var tries atomic.Int32
	leader := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == admin.FinalizePath && tries.Add(1) == 1 {
			httpjson.WriteError(w, placement.ErrNotLeader)
			return
		}
		fmt.Fprint(w, "{}")
	}))
	defer leader.Close()
	addrs := []string{leader.Listener.Addr().String()}
	flags := operatorFlags{api: adminclient.New(addrs, port.Dialer{Machine: machine.Real()})}
	err := upgradeFinalizeCmd{flags, yesFlag{Yes: true}}.Run(t.Context())
	if err != nil || tries.Load() != 2 {
		t.Errorf("after %d tries, the command ends with: %v", tries.Load(), err)
	}
}
