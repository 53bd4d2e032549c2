package frontend

import (
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/gateway"
)

// dialLog is a gateway's network that only notes which addresses are dialled.
type dialLog struct {
	gateway.Network
	dialled map[string]*gateway.Frontend
}

func (d dialLog) Connect(f *gateway.Frontend)  { d.dialled[f.Addr] = f }
func (d dialLog) Disconnect(*gateway.Frontend) {}
func (d dialLog) Check(*gateway.Frontend)      {}

// A thief fills the roster with the shortest addresses, which sort before those of the members.
func TestAGatewayFindsANewMemberInTheFullestRoster(t *testing.T) {
	var listings []gateway.Listing
	for i := range maxHeardBytes / (fastlane.Frontend{Addr: "ab"}).Size() {
		listings = append(listings, gateway.Listing{Addr: string([]byte{byte(i >> 8), byte(i)})})
	}
	listings = append(listings, gateway.Listing{Addr: "old:1", Member: true, Leader: true})
	network := dialLog{dialled: map[string]*gateway.Frontend{}}
	g := gateway.New[int](gateway.Config{Network: network, Seeds: []string{"old:1"}})
	g.Review(time.Second)
	g.Up(network.dialled["old:1"])
	g.TakeRoster(time.Second, listings)
	g.TakeRoster(2*time.Second, append(listings, gateway.Listing{Addr: "new:1", Member: true}))
	g.Review(3 * time.Second)
	if network.dialled["new:1"] == nil {
		t.Errorf("the gateway has not dialled a member that follows %d entries", len(listings))
	}
}
