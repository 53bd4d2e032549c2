package port

import (
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

// The handlers here serve any certificate, as a careless new one might.
func TestObserversAreConfined(t *testing.T) {
	ca := trusttest.New(t)
	_, addr := serve(t, ca.Identity(trust.Member, "a"))
	eve := ca.Identity(trust.Observer, "eve")
	dialer := Dialer{Machine: machine.Real(), Identity: eve}
	for path, isOpen := range map[string]bool{
		"/metrics": true, "/dashboard/main.js": true, "/api/ranges/7": true,
		"/new": false, "/metrics/new": false, "/api/ranges/7/new": false,
		"/dashboard/../new": false,
	} {
		said, err := get(dialer.HTTP(), "http://"+addr+path)
		if err != nil || (said == "observer eve") != isOpen {
			t.Errorf("%s is answered wrongly: %q, %v", path, said, err)
		}
	}
	if _, who, _ := askWho(t, eve, addr); !strings.HasPrefix(who, "HTTP/") {
		t.Errorf("a protocol of ours is answered wrongly: %q", who)
	}
	for name, roles := range rights {
		if slices.Contains(roles, trust.Observer) != (name == "/grpc.health.v1.Health") {
			t.Errorf("%s is answered wrongly", name)
		}
	}
}
