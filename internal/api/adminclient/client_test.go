package adminclient

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/consensus/member"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

func TestACallIsRepeatedOnlyWhereThatDoesNoHarm(t *testing.T) {
	slowSuccessor := httpjson.AsRefusal(member.ErrNoTakeover)
	for name, c := range map[string]struct {
		path    string
		request any
		failure error
		calls   int32
	}{
		"a move that reached no leader":  {"/api/moves", nil, httpjson.ErrLeaderMoved, 3},
		"a move that may have been made": {"/api/moves", nil, member.ErrNotLeader, 1},
		"a pause that may have begun":    {"/api/pause", nil, member.ErrNotLeader, 3},
		"a hold that may have been set":  {"/api/gc/hold", nil, member.ErrNotLeader, 3},
		"a pause without a majority":     {"/api/pause", nil, httpjson.ErrNoLeader, 1},
		"a slow handover to one member": {"/api/handover",
			admin.Handover{To: "b"}, slowSuccessor, 3},
		"a slow handover to any member": {"/api/handover", admin.Handover{}, slowSuccessor, 1},
	} {
		var calls atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if port.IsAction(r) && calls.Add(1) < 3 {
				httpjson.WriteError(w, c.failure)
				return
			}
			httpjson.WriteJSON(w, http.StatusOK, member.Status{})
		}))
		addr := server.Listener.Addr().String()
		client := New([]string{addr}, port.Dialer{Machine: machine.Real()})
		err := client.Post(t.Context(), c.path, c.request, nil)
		server.Close()
		if calls.Load() != c.calls || (err == nil) != (c.calls == 3) {
			t.Errorf("%s was sent %d times, and ended with %v", name, calls.Load(), err)
		}
	}
}

func TestACallOutlastsAnElectionThatOneMemberNeverHearsOf(t *testing.T) {
	var elected atomic.Bool
	var moves atomic.Int32
	// The election ends while the member that is cut off holds the request.
	cutOff := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if port.IsAction(r) {
			elected.Store(true)
			httpjson.WriteError(w, httpjson.ErrNoLeader)
		} else if elected.Load() {
			<-r.Context().Done() // An answer would make the winner race against leaderGrace.
		} else {
			httpjson.WriteJSON(w, http.StatusOK, member.Status{})
		}
	}))
	defer cutOff.Close()
	winner := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !elected.Load() {
			httpjson.WriteError(w, httpjson.Errorf(http.StatusServiceUnavailable, "busy"))
			return
		}
		if port.IsAction(r) {
			moves.Add(1)
		}
		httpjson.WriteJSON(w, http.StatusOK, member.Status{Leader: "b"})
	}))
	defer winner.Close()

	addrs := []string{cutOff.Listener.Addr().String(), winner.Listener.Addr().String()}
	client := New(addrs, port.Dialer{Machine: machine.Real()})
	err := client.Post(t.Context(), "/api/moves", nil, nil)
	if err != nil || moves.Load() != 1 {
		t.Errorf("the new leader got the move %d times, and the call ended with %v",
			moves.Load(), err)
	}
}

// The next leader may commit the first try, and then refuse the second.
func TestARefusalAfterATryThatMayHaveBegunIsNoRefusal(t *testing.T) {
	for first, want := range map[error]int{
		member.ErrNotLeader:     http.StatusServiceUnavailable,
		httpjson.ErrLeaderMoved: http.StatusConflict,
	} {
		var calls atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !port.IsAction(r):
				httpjson.WriteJSON(w, http.StatusOK, member.Status{})
			case calls.Add(1) == 1:
				httpjson.WriteError(w, first)
			default:
				httpjson.WriteError(w, httpjson.Errorf(http.StatusConflict, "refused"))
			}
		}))
		addr := server.Listener.Addr().String()
		client := New([]string{addr}, port.Dialer{Machine: machine.Real()})
		err := client.Post(t.Context(), "/api/drain", nil, nil)
		server.Close()
		if status := httpjson.StatusOf(err); status != want {
			t.Errorf("after %q, the call ends with the status %d: %v", first, status, err)
		}
	}
}

// The stranger answers first. On a busy machine the survivor may miss leaderGrace, so it need be
// chosen only in most tries.
func TestWithoutALeaderAMemberOfTheGroupIsPreferred(t *testing.T) {
	serve := func(cluster uint64, delay time.Duration, others ...leadership.MemberStatus) string {
		server := httptest.NewUnstartedServer(nil)
		server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(delay)
			var status member.Status
			status.Addr = r.Host
			status.Cluster = cluster
			status.Members = append([]leadership.MemberStatus{{Addr: r.Host}}, others...)
			httpjson.WriteJSON(w, http.StatusOK, status)
		})
		server.Config.ReadHeaderTimeout = 300 * time.Millisecond // It has no fast lane.
		server.Start()
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	stranger := serve(0, 0)
	survivor := serve(7, 50*time.Millisecond, leadership.MemberStatus{Addr: stranger})
	const tries = 15
	chosen := 0
	for range tries {
		client := New([]string{stranger, survivor}, port.Dialer{Machine: machine.Real()})
		if addr, _, _ := client.find(t.Context()); addr == survivor {
			chosen++
		}
	}
	if chosen <= tries/2 {
		t.Errorf("the survivor was chosen %d times of %d", chosen, tries)
	}
}
