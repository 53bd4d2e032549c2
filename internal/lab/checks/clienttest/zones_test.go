package clienttest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/lab/mutant"
)

func TestAGatewayUsesItsOwnZoneWhileThatWorks(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 3, Zones: cluster.ThreeZones})
	zoneAt := map[string]zone.Name{}
	for _, n := range c.Nodes() {
		zoneAt[n.Addr] = n.Zone
	}
	awaitZone := func(gateway *client.Client, home zone.Name, wantAtHome bool) {
		t.Helper()
		labtest.Await(t, func() error {
			for range 20 {
				_, err := gateway.Timestamp(labtest.Context(t))
				labtest.Must(t, err)
			}
			if used := zoneAt[gateway.Stats().Frontend]; (used == home) != wantAtHome {
				return fmt.Errorf("the gateway in %s uses a frontend in %s", home, used)
			}
			return nil
		})
	}
	gateways := map[zone.Name]*client.Client{}
	for _, home := range cluster.ThreeZones {
		gateways[home] = dial(t, c.Addrs(), client.InZone(strings.ToUpper(string(home))))
		awaitZone(gateways[home], home, true)
	}
	west := cluster.InZone(c.Nodes(), "west")
	for _, n := range west {
		n.Freeze()
	}
	awaitZone(gateways["west"], "west", false)
	for _, n := range west {
		n.Thaw()
	}
	awaitZone(gateways["west"], "west", true)
}

func TestAMalformedZoneIsRefused(t *testing.T) {
	_, err := client.Dial(labtest.Context(t), members, client.InZone("east,west"))
	if err == nil || !strings.Contains(err.Error(), "stray ','") {
		t.Errorf("Dial returned %v", err)
	}
}

func TestFaultsInTheChoiceOfAZoneAreCaught(t *testing.T) {
	caught := func(run, says, file, old, edited string) {
		mutant.Caught(t, clientModule+"/gateway", run, says,
			mutant.Edit{File: "client/gateway/" + file, Old: old, New: edited})
	}
	caught("TestGatewaysStartInTheirNamedZone", "outside their zone", "roster.go",
		"census.isHomeUp && !f.atHome", "false")
	caught("TestGatewaysLeaveTheirNamedZoneAtOnce", "the stall", "choice.go",
		"return f.member && !f.atHome", "return f.member")
	caught("TestRostersWithoutZones", "outside their zone", "roster.go",
		`namesLeader && listing.Zone != ""`, "namesLeader")
}
