package cli

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/placement"
)

func TestFinalizingOutlastsAChangeOfLeader(t *testing.T) {
	var tries atomic.Int32
	flags := fakeLeader(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == admin.FinalizePath && tries.Add(1) == 1 {
			httpjson.WriteError(w, placement.ErrNotLeader)
			return
		}
		fmt.Fprint(w, "{}")
	})
	err := upgradeFinalizeCmd{flags, yesFlag{Yes: true}}.Run(t.Context())
	if err != nil || tries.Load() != 2 {
		t.Errorf("after %d tries, the command ends with: %v", tries.Load(), err)
	}
}
