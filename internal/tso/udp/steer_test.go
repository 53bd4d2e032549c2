package udp

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/client/fastlane"
)

const gatewayLoops = 3

// sharePort opens three sockets for gateways and one for polls, on one port.
func sharePort(t *testing.T) (sockets []*Socket, addr netip.AddrPort) {
	addr = netip.MustParseAddrPort("127.0.0.1:0")
	for range gatewayLoops + 1 {
		s, err := OpenSocket(addr)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.Close)
		bound, _ := unix.Getsockname(s.fd)
		sockets = append(sockets, s)
		addr = netip.AddrPortFrom(addr.Addr(), uint16(bound.(*unix.SockaddrInet4).Port))
	}
	return sockets, addr
}

// spread sends a frame from each of twelve sessions, and counts what each socket gets.
func spread(t *testing.T, sockets []*Socket, addr netip.AddrPort, kind fastlane.Kind) []int {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const sessions = 12
	for id := range uint64(sessions) {
		conn.Write((&fastlane.Session{ID: 7<<32 | id}).Seal(new(fastlane.Packet),
			fastlane.Frame{Kind: kind}))
	}
	got := make([]int, len(sockets))
	for total, limit := 0, time.Now().Add(
		time.Minute,
	); total < sessions && time.Now().Before(limit); {
		for i, s := range sockets {
			n := s.Receive(s)
			got[i] = got[i] + n
			total = total + n
		}
	}
	return got
}

func TestDatagramsGoToAsFewLoopsAsTheLoadNeeds(t *testing.T) {
	sockets, addr := sharePort(t)
	s := new(Steering)
	s.Start(sockets[0], len(sockets), gatewayLoops, func() {})
	for _, step := range []struct {
		name        string
		do          func()
		asks, polls []int
	}{
		{"idle", func() { s.Review(0, false) }, []int{12, 0, 0, 0}, []int{0, 0, 0, 12}},
		{"some load", func() { s.Review(coresPerLoop, false) }, []int{6, 6, 0, 0},
			[]int{0, 0, 0, 12}},
		{"the peak", func() { s.Review(0, true) }, []int{4, 4, 4, 0}, []int{0, 0, 0, 12}},
		{"a surge", func() { s.Review(0, false); s.Widen(false) }, []int{4, 4, 4, 0},
			[]int{0, 0, 0, 12}},
		{"many relays", func() { s.Widen(true) }, []int{4, 4, 4, 0}, []int{3, 3, 3, 3}},
		{"the review after those", func() { s.Review(0, false) },
			[]int{4, 4, 4, 0}, []int{3, 3, 3, 3}},
		{"calm again", func() { s.Review(0, false) }, []int{12, 0, 0, 0}, []int{0, 0, 0, 12}},
	} {
		step.do()
		asks := spread(t, sockets, addr, fastlane.Ask)
		polls := spread(t, sockets, addr, fastlane.Poll)
		if !slices.Equal(asks, step.asks) || !slices.Equal(polls, step.polls) {
			t.Errorf("%s: asks went to %v and polls to %v, not %v and %v",
				step.name, asks, polls, step.asks, step.polls)
		}
		if peers := spread(t, sockets, addr, fastlane.Peer); !slices.Equal(peers, step.polls) {
			t.Errorf("%s: Raft's messages went to %v, not %v", step.name, peers, step.polls)
		}
	}
}

func TestASocketSaysHowLongItsLastDatagramWaited(t *testing.T) {
	const pause = 20 * time.Millisecond
	sockets, addr := sharePort(t)
	new(Steering).Start(sockets[0], len(sockets), gatewayLoops, func() {})
	s := sockets[0]
	// The kernel begins to stamp datagrams a moment after it is first asked.
	for range 500 {
		s.SendOne(make([]byte, fastlane.SessionOffset+1), addr)
		time.Sleep(pause)
		received := s.Receive(s)
		if waited := s.LastWaited(); received > 0 && waited >= pause/2 && waited < time.Minute {
			return
		}
	}
	t.Fatal("no datagram was said to have waited")
}
