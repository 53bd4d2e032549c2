package client

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/ledgerline/meridian/internal/batch"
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
			homes[i] = d.chooseHome(d.preferences(), false)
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
		{[]fastlane.Flags{member, leader, member, 0, 0, 0, 0}, []float64{0, 0, 0, 0.25, 0.25, 0.25, 0.25}},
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

func TestGatewaysLeaveADoorThatIsBehindThoughItAnswersNoMore(t *testing.T) {
	roster := []fastlane.Door{{Addr: "behind:1", Loops: 4, Behind: 100}, {Addr: "other:1", Loops: 4}}
	if shares := settle(roster, 30); shares[0] > 0.47 {
		t.Fatalf("the doors have %.2f of the load", shares)
	}
}

func TestARelayThatGoesByThisMachinesNameIsPreferred(t *testing.T) {
	roster := []fastlane.Door{
		{Addr: "member:1", Flags: fastlane.IsMember | fastlane.IsLeader, Loops: 1}, {Addr: "relay:1", Loops: 1}, {Addr: hostname + ":1", Loops: 1},
	}
	if shares := settle(roster, 3); shares[2] != 1 {
		t.Fatalf("the doors have %.2f of the load", shares)
	}
}

func TestAClientWithNoDoorLeftTriesEveryMemberThatItHasHeardOf(t *testing.T) {
	const down = fastlane.IsMember | fastlane.IsDown
	for name, seed := range map[string]fastlane.Flags{"with a leader": fastlane.IsMember | fastlane.IsLeader, "without": fastlane.IsMember} {
		roster, dialled := []fastlane.Door{{Addr: "seed:1", Flags: seed, Loops: 1}}, make(chan bool)
		for i := range 6 {
			roster = append(roster, fastlane.Door{Addr: fmt.Sprintf("member%d:1", i), Flags: down})
		}
		c := &Client{seeds: []string{"seed:1"}, life: t.Context()}
		c.caller = fastlane.Caller{
			MaxBackoff: time.Second, Changed: func(*fastlane.Link, error) {},
			Dial: func(ctx context.Context, addr string) (net.Conn, error) {
				if addr == "member5:1" && ctx.Err() == nil {
					select {
					case dialled <- true:
					case <-ctx.Done():
					}
				}
				return nil, errors.New("nothing listens")
			},
		}
		c.linkSeeds()
		c.hearRoster(nil, fastlane.AppendDoors(nil, roster...))
		go c.tendDoors()
		for range 2 { // A link that is dropped at once gets one try at most.
			select {
			case <-dialled:
			case <-time.After(time.Minute):
				t.Fatalf("a roster %s: the last member is never tried", name)
			}
		}
	}
}

type ignored struct{}

func (ignored) Receive(uint64, Timestamp, error) {}

func TestOnlyAnAnswerToARetryDrawsAGatewayAwayFromHome(t *testing.T) {
	home, spare := &fastlane.Link{Addr: "home:1"}, &fastlane.Link{Addr: "spare:1"}
	c := &Client{began: time.Now(), queue: batch.New[request](policy), retry: time.NewTimer(time.Hour)}
	c.doors = doors{links: []*fastlane.Link{home, spare}, current: spare}
	answer := func(serial uint64) {
		c.receiveFrame(spare, fastlane.Frame{Kind: fastlane.Answer, Serial: serial, Body: binary.LittleEndian.AppendUint64(nil, 10*serial)})
	}
	_ = c.Request(ignored{}, 0)
	c.hearRoster(home, nil)
	if answer(1); c.doors.current != home {
		t.Fatal("a question that was out as the gateway turned home took it away again")
	}
	_ = c.Request(ignored{}, 0)
	c.ask(c.now() + time.Second)
	if answer(3); c.doors.current != spare {
		t.Fatal("the gateway stayed with a door that was overtaken")
	}
}
