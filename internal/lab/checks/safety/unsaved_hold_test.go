package safety

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// docs/recovery.md: holds and rules "are not shown until they are saved". Every member has this
// hold, but a restore would lose it unnoticed, since no keeper knows of it.
func TestAHoldThatNoKeeperKnowsOfIsNotShown(t *testing.T) {
	s := startKept(t, 3, false)
	api := adminclient.New(s.Addrs(), s.Dialer())
	briefly := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		t.Cleanup(cancel)
		return ctx
	}
	hold := admin.GCHoldRequest{
		Service: "nightly", Timestamp: timestamp.Timestamp(s.assumedTimestamp()), For: time.Hour,
	}
	for _, n := range s.Stores {
		n.Kill()
	}
	if api.Post(briefly(), "/api/gc/hold", hold, nil) == nil {
		t.Fatal("the hold was confirmed without the keepers")
	}
	var shown admin.GC
	isService := func(h admin.GCHold) bool { return h.IsService }
	if api.Get(briefly(), "/api/gc", &shown) == nil && slices.ContainsFunc(shown.Holds, isService) {
		t.Errorf("the hold is shown: %+v", shown)
	}

	for _, n := range s.Stores {
		s.must(n.Start())
	}
	labtest.Await(t, func() error { return api.Post(t.Context(), "/api/gc/hold", hold, nil) })
	labtest.Await(t, func() error { return api.Get(t.Context(), "/api/gc", &shown) })
	if !slices.ContainsFunc(shown.Holds, isService) {
		t.Errorf("the saved hold is not shown: %+v", shown)
	}
}
