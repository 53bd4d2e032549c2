package trialcall

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

func TestACallFailsOnlyWhileTheLocksAreStuck(t *testing.T) {
	var lock sync.Mutex
	p, err := port.Listen("127.0.0.1:0", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	go port.NewHTTPServer(Handler(func() {
		lock.Lock()
		defer lock.Unlock()
	})).Serve(p.HTTP())
	go p.Serve()
	older := httptest.NewServer(http.NotFoundHandler())
	defer older.Close()
	try := func(addr string, within time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		return call(ctx, port.Dialer{Machine: machine.Real()}, addr)
	}

	lock.Lock()
	for range 2 {
		if try(p.Addr().String(), 100*time.Millisecond) == nil {
			t.Error("a call succeeded without the lock")
		}
	}
	lock.Unlock()
	for _, addr := range []string{p.Addr().String(), older.Listener.Addr().String()} {
		if err := try(addr, time.Minute); err != nil {
			t.Error(err)
		}
	}
}

func TestOnlyFailuresInARowOfAMemberThatIsHeardMakeAComplaint(t *testing.T) {
	// Each letter is a round: the call fails, works, or fails as the member falls silent.
	for rounds, want := range map[string][]string{
		"ff": nil, "fff": {"b"}, "ffff": {"b"}, "ffwf": nil, "fffw": nil, "fffs": nil, "ffsf": nil,
	} {
		var failures tally
		for _, round := range rounds {
			members := []leadership.MemberStatus{{Name: "b", Up: round != 's'}}
			errs := []error{errors.New("timed out")}
			if round == 'w' {
				errs[0] = nil
			}
			failures = failures.after(members, errs, leadership.Status{Members: members})
		}
		if got := failures.complaints(); !slices.Equal(got, want) {
			t.Errorf("after %s the complaints are %v, not %v", rounds, got, want)
		}
	}
}
