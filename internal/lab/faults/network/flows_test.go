package network

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// newFlow returns the same host with a socket at an ephemeral port.
func (e endpoint) newFlow(t *testing.T) endpoint {
	must(t, e.Do(func() (err error) {
		e.conn, err = net.ListenUDP("udp", nil)
		return err
	}))
	t.Cleanup(func() { e.conn.Close() })
	return e
}

// withAndWithoutAQueue plays a test against the kernel's filter, and against the forwarder.
func withAndWithoutAQueue(t *testing.T, play func(*testing.T, *Network, endpoint, endpoint)) {
	for name, delay := range map[string]time.Duration{"filtered": 0, "queued": 1} {
		t.Run(name, func(t *testing.T) {
			n, hosts := newEndpoints(t, 2)
			_, err := n.Impair(Impairment{Delay: delay}, Links{n.Hosts(), n.Hosts()})
			must(t, err)
			play(t, n, hosts[0], hosts[1])
		})
	}
}

func TestAForgottenFlowIsDroppedAndANewOnePasses(t *testing.T) {
	withAndWithoutAQueue(t, func(t *testing.T, n *Network, a, b endpoint) {
		old := a.newFlow(t)
		for range 3 {
			mend, err := n.Forget(unix.IPPROTO_TCP, Links{n.Hosts(), n.Hosts()})
			must(t, err)
			old.mustReach(t, b)
			must(t, mend())

			old = a.newFlow(t)
			mend, err = n.Forget(0, Links{n.Hosts(), n.Hosts()})
			must(t, err)
			old.send(t, b, 1)
			a.newFlow(t).send(t, b, 2)
			if got := b.receive(1, time.Minute); len(got) != 1 || got[0] != 2 {
				t.Fatalf("the first to arrive were %v", got)
			}
			must(t, mend())
		}
	})
}

func TestOnePathInFourTakesAQuarterOfTheFlows(t *testing.T) {
	withAndWithoutAQueue(t, func(t *testing.T, n *Network, a, b endpoint) {
		_, err := n.Impair(Impairment{Drops: OnePathInFour}, Links{n.Hosts(), n.Hosts()})
		must(t, err)
		for i := range 2 * burst {
			a.newFlow(t).send(t, b, i)
		}
		if got := len(b.receive(2*burst, 2*time.Second)); got < 110 || got > 185 {
			t.Errorf("%d of 200 flows have passed", got)
		}
	})
}

func TestAReboundFlowHasAnotherPortAndStillGetsAnswers(t *testing.T) {
	n, hosts := newEndpoints(t, 2)
	_, err := n.Impair(Impairment{Rebinds: true}, Links{n.Hosts(), n.Hosts()})
	must(t, err)
	caller := hosts[0].newFlow(t)
	caller.send(t, hosts[1], 1)
	datagram := make([]byte, 4)
	must(t, hosts[1].conn.SetReadDeadline(time.Now().Add(time.Minute)))
	_, from, err := hosts[1].conn.ReadFromUDPAddrPort(datagram)
	must(t, err)
	if from.Port() == netip.MustParseAddrPort(caller.conn.LocalAddr().String()).Port() {
		t.Error("the flow has kept its port")
	}
	_, err = hosts[1].conn.WriteToUDPAddrPort(datagram, from)
	must(t, err)
	if len(caller.receive(1, time.Minute)) == 0 {
		t.Error("the answer was lost")
	}
}
