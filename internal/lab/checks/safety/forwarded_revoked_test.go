package safety

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// The test stands for a member that has yet to learn of any revocation, as on an empty disk.
func TestTheLeaderRefusesARevokedCallerThatAMemberForwards(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{TLS: true, Members: 1})
	leader := labtest.Leader(t, c)
	member := guest(t, c, trust.Member, leader.Name)
	pd := guestPD(t, member, leader)
	web := member.HTTP()
	t.Cleanup(web.CloseIdleConnections)
	question := &pdpb.GetGCSafePointRequest{Header: guestHeader(t, c)}
	overGRPC := func(caller trust.Credential) error {
		_, err := pd.GetGCSafePoint(port.OnBehalfOf(t.Context(), caller), question)
		return err
	}
	overHTTP := func(caller trust.Credential) error {
		url := "http://" + leader.Addr + "/api/pause"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil)
		labtest.Must(t, err)
		request.Header.Set("Meridian-On-Behalf-Of", "admin;127.0.0.1:1;"+caller.Name)
		request.Header.Set("Meridian-Caller-Serial", string(caller.Serial))
		answer, err := web.RoundTrip(request)
		labtest.Must(t, err)
		defer answer.Body.Close()
		if answer.StatusCode != http.StatusOK {
			body, _ := io.ReadAll(answer.Body)
			return errors.New(string(body))
		}
		return nil
	}

	operator := adminclient.New(c.Addrs(), c.Dialer())
	for _, name := range []string{"by-name", "by-serial", "by-issuer-and-serial"} {
		identity := guest(t, c, trust.Admin, name).Identity
		cert := identity.Certificate()
		caller := trust.Credential{Caller: identity.Self(), Serial: trust.RevocationsOf(cert)[0]}
		labtest.Await(t, func() error { return errors.Join(overGRPC(caller), overHTTP(caller)) })

		order := admin.Revoke{Role: trust.Admin, Name: name}
		if name != "by-name" {
			order = admin.Revoke{Serial: trust.SerialOf(cert)}
		}
		if name == "by-issuer-and-serial" {
			order.Issuer = revoked.IssuerTag(cert.RawIssuer)
		}
		labtest.Await(t, func() error {
			return operator.Post(t.Context(), "/api/revoke", order, nil)
		})
		for _, err := range []error{overGRPC(caller), overHTTP(caller)} {
			if !strings.Contains(fmt.Sprint(err), trust.ErrRevoked.Error()) {
				t.Errorf("the admin that is revoked %s got %v", name, err)
			}
		}
	}
}
