package safety

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/trust"
)

// A Router has few tunnels to a relay, and a member without a leader holds each for 2 s.
func TestARelaysTunnelsAvoidAMemberThatIsCutOffFromTheGroup(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 1, TLS: true, Faulty: true})
	stranded := cluster.Except(c.Members, labtest.Leader(t, c))[0]
	gateway := guest(t, c, trust.Gateway, "remote")
	gateway.Expect = []trust.Role{trust.Relay}
	// draw opens so many tunnels that chance alone would hardly ever miss a member.
	draw := func() (toStranded int, err error) {
		for range 50 {
			conn, err := gateway.Dial(labtest.Context(t), c.Relays[0].Addr)
			if err != nil {
				return 0, err
			}
			_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
			member, err := fastlane.OpenTunnel(conn)
			conn.Close()
			if err != nil {
				return 0, err
			}
			if member == stranded.Addr {
				toStranded++
			}
		}
		return toStranded, nil
	}
	await := func(isDrawn bool) {
		t.Helper()
		labtest.Await(t, func() error {
			count, err := draw()
			if err == nil && (count > 0) != isDrawn {
				return fmt.Errorf("%d of 50 tunnels lead to %s", count, stranded.Name)
			}
			return err
		})
	}
	await(true)
	cluster.Partition([]*cluster.Node{stranded}, cluster.Except(c.Members, stranded))
	await(false)
	c.Heal()
	await(true)
}
