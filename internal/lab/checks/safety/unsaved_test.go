package safety

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// A restore would forget the revocation, although every member has it. The new member never starts,
// so only the roll can save the list of members.
func TestARepeatedActionIsConfirmedOnlyOnceTheKeepersHaveIt(t *testing.T) {
	s := startKept(t, 3, true)
	addr, reservation, err := cluster.ReserveAddr()
	s.must(err)
	defer reservation.Close()
	operator := adminclient.New(s.Addrs(), s.Dialer())
	actions := []struct {
		path    string
		request any
	}{
		{"/api/revoke", admin.Revoke{Role: trust.Gateway, Name: "thief"}},
		{"/api/members", leadership.Member{Name: "spare", Addr: addr}},
	}
	for _, n := range s.Stores {
		n.Kill()
	}
	for _, action := range actions {
		for try := range 2 {
			briefly, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			if operator.Post(briefly, action.path, action.request, nil) == nil {
				t.Errorf("try %d of %s is confirmed without the keepers", try+1, action.path)
			}
			cancel()
		}
	}
	for _, n := range s.Stores {
		s.must(n.Start())
	}
	for _, action := range actions {
		labtest.Await(t, func() error {
			return operator.Post(t.Context(), action.path, action.request, nil)
		})
	}
	for range 2 {
		labtest.Await(t, func() error {
			return operator.Post(t.Context(), "/api/members/spare/remove", nil, nil)
		})
	}
}
