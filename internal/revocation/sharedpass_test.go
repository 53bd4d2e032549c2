package revocation

import (
	"encoding/hex"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ledgerline/meridian/client/proof"
	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/trust"
)

type fakeMember struct {
	Member
	diskState leadership.DiskState
	isSharing bool
}

func (m fakeMember) Status() leadership.Status { return leadership.Status{DiskState: m.diskState} }
func (m fakeMember) UsesSharedSecret() bool    { return m.isSharing }

func (fakeMember) Addrs() []string                           { return nil }
func (fakeMember) State() leadership.State                   { return leadership.State{} }
func (fakeMember) Secrets() []*trust.Secret                  { return nil }
func (fakeMember) Renewals() uint64                          { return 0 }
func (fakeMember) RenewedPass([proof.HolderSize]byte) []byte { return nil }

// Its disk may be from before the upgrade was finalized, and a thief's relay can tunnel to it.
func TestAMemberThatMayHaveAnOldDiskLeadsNoGatewayToTheSharedSecret(t *testing.T) {
	gateway, _ := proof.NewRecipient()
	for self, want := range map[fakeMember]int{
		{diskState: leadership.Verified, isSharing: true}:   http.StatusOK,
		{diskState: leadership.Unverified}:                  http.StatusOK,
		{diskState: leadership.Unverified, isSharing: true}: http.StatusServiceUnavailable,
	} {
		mux := http.NewServeMux()
		Open(nil, nil, "", revoked.Seeds{}, func() uint64 { return 1 }).Handle(mux, self, nil, nil)
		target := revoked.Path + "?recipient=" + hex.EncodeToString(gateway.Public())
		answer := httptest.NewRecorder()
		mux.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, target, nil))
		if answer.Code != want {
			t.Errorf("at %+v a gateway gets the status %d, and not %d", self, answer.Code, want)
		}
	}
}

type memberWithStatus struct {
	Member
	status leadership.Status
}

func (m memberWithStatus) Status() leadership.Status { return m.status }

func TestOnlyAVoterWithNoFinalizingInItsLogVouches(t *testing.T) {
	group := []leadership.MemberStatus{{Name: "a"}, {Name: "b"}, {Name: "c", Learner: true}}
	for _, c := range []struct {
		name    string
		level   int
		vouches bool
	}{{"a", 1, true}, {"a", 2, false}, {"c", 1, false}} {
		status := leadership.Status{Name: c.name, Members: group, LoggedFormatLevel: c.level}
		var answer revoked.Answer
		vouch(memberWithStatus{status: status}, &answer)
		if answer.CannotVouch == c.vouches || answer.Voters != 2 {
			t.Errorf("%+v vouches wrongly: %+v", c, answer)
		}
	}
}
