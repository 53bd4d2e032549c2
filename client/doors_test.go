package client

import (
	"fmt"
	"testing"

	"github.com/ledgerline/meridian/internal/fastlane"
)

// settle lets 2,000 gateways, the first hundred of them twenty times as busy, choose their homes for some seconds.
// All start at the first door. It returns each door's share of the messages.
func settle(roster []fastlane.Door, seconds int) []float64 {
	homes := make([]string, 2000)
	for i := range homes {
		homes[i] = roster[0].Addr
	}
	shares := make([]float64, len(roster))
	for range seconds {
		load := map[string]uint32{}
		for i, home := range homes {
			if load[home] += 500; i < 100 {
				load[home] += 19 * 500
			}
		}
		for i := range roster {
			roster[i].Messages = load[roster[i].Addr]
			shares[i] = float64(roster[i].Messages) / (3900 * 500)
		}
		for i, home := range homes {
			d := doors{roster: roster, links: []*fastlane.Link{{Addr: home}}}
			homes[i] = d.chooseHome(false)
		}
	}
	return shares
}

func TestGatewaysSpreadByCapacityAndLeaveTheLeader(t *testing.T) {
	const member, leader, down = fastlane.IsMember, fastlane.IsMember | fastlane.IsLeader, fastlane.IsMember | fastlane.IsDown
	for _, c := range []struct {
		flags []fastlane.Flags
		want  []float64
	}{
		{[]fastlane.Flags{leader, member, member}, []float64{0, 0.5, 0.5}},
		{[]fastlane.Flags{member, leader, down}, []float64{0.5, 0.5, 0}},
		{[]fastlane.Flags{member, leader, member, 0, 0}, []float64{1. / 6, 0, 1. / 6, 1. / 3, 1. / 3}},
	} {
		var roster []fastlane.Door
		for i, flags := range c.flags {
			roster = append(roster, fastlane.Door{Addr: fmt.Sprintf("door%d:1", i), Flags: flags, Loops: 4})
		}
		for i, share := range settle(roster, 30) {
			if share < c.want[i]*0.75 || share > c.want[i]*1.25 {
				t.Errorf("%v: door %d has %.2f of the load, not %.2f", c.flags, i, share, c.want[i])
			}
		}
	}
}
