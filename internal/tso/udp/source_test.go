package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
)

func TestAWildcardSocketAnswersFromTheAddressThatWasCalled(t *testing.T) {
	caller, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	for _, wildcard := range []string{"0.0.0.0:0", "[::]:0"} {
		listen := netip.MustParseAddrPort(wildcard)
		s, err := OpenSocket(listen)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		to := s.AddrOf(caller.LocalAddr().(*net.UDPAddr).AddrPort())
		called := &net.TCPAddr{IP: net.IPv4(127, 0, 5, 1)}
		// The second datagram takes the slot of the first, and must not inherit its source.
		sources := []Source{SourceFor(net.TCPAddrFromAddrPort(listen), called), nil}
		for i, want := range []string{"127.0.5.1", "127.0.0.1"} {
			s.Send(new(fastlane.Session), fastlane.Frame{Kind: fastlane.Pong}, sources[i], &to)
			s.Flush()
			caller.SetReadDeadline(time.Now().Add(time.Minute))
			_, from, err := caller.ReadFromUDP(make([]byte, fastlane.MaxDatagram))
			if err != nil || from.IP.String() != want {
				t.Errorf("on %s the answer came from %v, not %s: %v", wildcard, from, want, err)
			}
		}
	}
}
