package port

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

func TestGatewaysCannotTakeTheConnectionsThatOtherRolesNeed(t *testing.T) {
	ca := trusttest.New(t)
	p, addr := serve(t, ca.Identity(trust.Member, "a"), func(p *Port) { p.conns.limit = 32 })
	connect := func(role trust.Role, name string, times int) {
		id := ca.Identity(role, name)
		for range times {
			askWho(t, id, addr)
		}
	}
	expect := func(want string) {
		t.Helper()
		p.conns.mu.Lock()
		defer p.conns.mu.Unlock()
		got := map[string]int{}
		for owner, a := range p.conns.identified.byOwner {
			got[strings.TrimRight(owner.Name, "0123456789")] += a.conns.Len()
		}
		if fmt.Sprint(got) != want {
			t.Errorf("the connections are %v, not %s", got, want)
		}
	}
	connect(trust.Store, "node", 2)
	for i := range 35 {
		connect(trust.Gateway, fmt.Sprint("gw", i), 1)
	}
	expect("map[gw:28 node:2]")

	connect(trust.Admin, "ann", 1)
	connect(trust.Relay, "relay", 2)
	connect(trust.Store, "thief", 20)
	expect("map[ann:1 gw:23 node:2 relay:2 thief:2]")
}

func TestAFullPortTellsAGRPCCallerWhy(t *testing.T) {
	ca := trusttest.New(t)
	p, addr := serve(t, ca.Identity(trust.Member, "a"), func(p *Port) { p.conns.limit = 16 })
	gateway := ca.Identity(trust.Gateway, "g")
	for range 15 {
		askWho(t, gateway, addr)
	}
	health := grpc_health_v1.NewHealthClient(dialEcho(t, gateway, p))
	eventually(t, "the caller is told why", func() bool {
		_, err := health.Check(t.Context(), nil)
		return status.Code(err) == codes.Unavailable &&
			strings.Contains(err.Error(), "gateway g has its share")
	})
}
