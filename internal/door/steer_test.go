package door

import (
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/fastlane"
)

// sharePort opens three sockets for gateways and one for polls, on one port.
func sharePort(t *testing.T) (sockets []*socket, addr netip.AddrPort) {
	was := loopCount
	loopCount = 3
	t.Cleanup(func() { loopCount = was })
	addr = netip.MustParseAddrPort("127.0.0.1:0")
	for range loopCount + 1 {
		s, err := openSocket(addr)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.close)
		bound, _ := unix.Getsockname(s.fd)
		sockets, addr = append(sockets, s), netip.AddrPortFrom(addr.Addr(), uint16(bound.(*unix.SockaddrInet4).Port))
	}
	return sockets, addr
}

// spread sends a frame from each of twelve sessions, and counts what each socket gets.
func spread(t *testing.T, sockets []*socket, addr netip.AddrPort, kind fastlane.Kind) []int {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const sessions = 12
	for id := range uint64(sessions) {
		conn.Write((&fastlane.Session{ID: 7<<32 | id}).Seal(new(fastlane.Packet), fastlane.Frame{Kind: kind}))
	}
	got := make([]int, len(sockets))
	for total, limit := 0, time.Now().Add(time.Minute); total < sessions && time.Now().Before(limit); {
		for i, s := range sockets {
			n := s.receive(s)
			got[i], total = got[i]+n, total+n
		}
	}
	return got
}

func TestDatagramsGoToAsFewLoopsAsTheLoadNeeds(t *testing.T) {
	sockets, addr := sharePort(t)
	s := &steering{socket: sockets[0].fd, sockets: len(sockets)}
	for _, step := range []struct {
		name        string
		do          func()
		asks, polls []int
	}{
		{"idle", func() { s.review(0) }, []int{12, 0, 0, 0}, []int{0, 0, 0, 12}},
		{"some load", func() { s.review(perLoop) }, []int{6, 6, 0, 0}, []int{0, 0, 0, 12}},
		{"the peak", func() { s.review(100 * perLoop) }, []int{4, 4, 4, 0}, []int{0, 0, 0, 12}},
		{"a surge", func() { s.review(0); s.widen(false) }, []int{4, 4, 4, 0}, []int{0, 0, 0, 12}},
		{"many relays", func() { s.widen(true) }, []int{4, 4, 4, 0}, []int{3, 3, 3, 3}},
		{"the review after those", func() { s.review(0) }, []int{4, 4, 4, 0}, []int{3, 3, 3, 3}},
		{"calm again", func() { s.review(0) }, []int{12, 0, 0, 0}, []int{0, 0, 0, 12}},
	} {
		step.do()
		asks, polls := spread(t, sockets, addr, fastlane.Ask), spread(t, sockets, addr, fastlane.Poll)
		if !slices.Equal(asks, step.asks) || !slices.Equal(polls, step.polls) {
			t.Errorf("%s: asks went to %v and polls to %v, not %v and %v", step.name, asks, polls, step.asks, step.polls)
		}
	}
}
