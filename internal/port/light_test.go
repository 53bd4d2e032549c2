package port

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
)

// fillTable counts the connections of one identity that a port on a machine of 1 GiB takes.
func fillTable(isLight bool) (s *connTable, taken int) {
	s = newConnTableWithin(nil, 20_000, 1<<30)
	fleet := trust.Owner{Caller: trust.Caller{Role: trust.Gateway, Name: "fleet"}}
	for ; ; taken++ {
		conn := &accountedConn{table: s}
		s.open[conn] = struct{}{}
		s.unidentified.add(conn, trust.Owner{})
		if s.identify(conn, fleet, isLight) != nil {
			return s, taken
		}
	}
}

func TestAGibibyteHasRoomForTenThousandSessions(t *testing.T) {
	s, light := fillTable(true)
	if _, plain := fillTable(false); light < 10_000 || light > 12_000 || plain > 3000 {
		t.Errorf("it takes %d light connections, or %d others", light, plain)
	}
	// A session is cheap only because all that it holds beyond a little is charged.
	for conn := range s.open {
		if conn.isLight {
			conn.charge(answers, lightConnBytes)
			if conn.account.heldBytes[answers].Load() == 0 {
				t.Error("a light connection doubles its price for free")
			}
			break
		}
	}
}

func TestAGatewayThatFindsNoRoomIsToldWhy(t *testing.T) {
	ca := trusttest.New(t)
	for _, ids := range [][2]*trust.Identity{
		{}, {ca.Identity(trust.Member, "a"), ca.Identity(trust.Gateway, "fleet")},
	} {
		_, addr := serve(t, ids[0], func(p *Port) {
			p.conns.limit = 16
			p.LightMagic(fastlane.Magic)
		})
		for range 15 {
			if _, _, err := askWho(t, ids[1], addr); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		caller := fastlane.Caller{
			Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				return Dialer{Machine: machine.Real(), Identity: ids[1]}.Dial(ctx, addr)
			},
			MaxBackoff: 100 * time.Millisecond,
			Changed: func(_ *fastlane.Link, err error) {
				isTold := strings.Contains(err.Error(), "connections are open: start relays")
				if errors.Is(err, fastlane.ErrRefused) && isTold {
					cancel()
				}
			},
		}
		caller.Link(ctx, addr)
		<-ctx.Done()
		if ctx.Err() != context.Canceled {
			t.Error("the gateway is never told why")
		}
		cancel()
	}
}
