package xdp_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/faults/network"
	"github.com/ledgerline/meridian/internal/lab/labtest"
	"github.com/ledgerline/meridian/internal/tso/udp"
	"github.com/ledgerline/meridian/internal/tso/xdp"
)

func TestMain(m *testing.M) {
	if err := network.Isolate(); err != nil && !errors.Is(err, network.ErrNoNamespaces) {
		panic(err)
	}
	os.Exit(m.Run())
}

var serverAddr = netip.MustParseAddrPort("192.0.2.1:2379")

// wire is a server's socket and a gateway's, at the two ends of a veth pair.
type wire struct {
	t       *testing.T
	host    *network.Host
	port    *xdp.Port
	server  *udp.Socket
	gateway *net.UDPConn
	serial  uint64
}

func newWire(t *testing.T, listen netip.Addr) *wire {
	if !network.Isolated() {
		labtest.Need(t, network.ErrNoNamespaces)
	}
	hosts, err := network.New()
	labtest.Must(t, err)
	t.Cleanup(hosts.Close)
	w := &wire{t: t, host: hosts.Observer}
	w.plugIn()
	t.Cleanup(func() { _ = netlink.LinkDel(named("server")) })
	addr := netip.AddrPortFrom(listen, serverAddr.Port())
	w.port, err = xdp.Open("server", addr)
	if errors.Is(err, xdp.ErrNoPrivilege) {
		labtest.Need(t, err)
	}
	labtest.Must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { w.port.Run(ctx, func() {}) })
	t.Cleanup(running.Wait)
	t.Cleanup(stop)
	w.server, err = udp.OpenSocket(addr)
	labtest.Must(t, err)
	t.Cleanup(w.server.Close)
	w.server.UseXDP(w.port, 0)
	labtest.Must(t, w.host.Do(func() (err error) {
		w.gateway, err = net.ListenUDP("udp4", nil)
		return err
	}))
	t.Cleanup(func() { w.gateway.Close() })
	return w
}

func named(device string) netlink.Link {
	return &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: device}}
}

func raise(device, prefix string) error {
	addr, _ := netlink.ParseAddr(prefix)
	return errors.Join(netlink.AddrAdd(named(device), addr), netlink.LinkSetUp(named(device)))
}

func (w *wire) plugIn() {
	attrs := netlink.NewLinkAttrs()
	attrs.Name = "gateway"
	attrs.NumRxQueues = 2
	attrs.NumTxQueues = 2
	cable := netlink.NewVeth(attrs)
	cable.PeerName = "server"
	home, err := os.Open("/proc/thread-self/ns/net")
	labtest.Must(w.t, err)
	defer home.Close()
	cable.PeerNamespace = netlink.NsFd(home.Fd())
	labtest.Must(w.t, w.host.Do(func() error {
		return errors.Join(netlink.LinkAdd(cable), raise("gateway", "192.0.2.2/24"))
	}))
	labtest.Must(w.t, raise("server", "192.0.2.1/24"))
}

// echo has the server send back one frame. It fails unless that was read in the expected way.
func (w *wire) echo(kind fastlane.Kind, size int, throughXDP bool) error {
	w.serial++
	var plain fastlane.Session
	body := bytes.Repeat([]byte{byte(w.serial)}, size)
	f := fastlane.Frame{Kind: kind, Serial: w.serial, Body: body}
	sent := plain.Seal(new(fastlane.Packet), f)
	if _, err := w.gateway.WriteToUDPAddrPort(sent, serverAddr); err != nil {
		return err
	}
	deadline := time.Now().Add(5 * time.Second)
	for n := 0; n == 0; {
		n, _ = w.server.ReceiveXDP()
		cameThroughXDP := n > 0
		if n == 0 {
			n = w.server.Receive(w.server)
		}
		if (n > 0 && cameThroughXDP != throughXDP) || time.Now().After(deadline) {
			return fmt.Errorf("%d frames came, through AF_XDP: %v", n, cameThroughXDP)
		}
	}
	_, f, _ = w.server.Received(0)
	w.server.Send(&plain, f, nil, w.server.Sender(0))
	w.server.Flush()
	_ = w.gateway.SetReadDeadline(deadline)
	got := make([]byte, fastlane.MaxDatagram)
	n, from, err := w.gateway.ReadFromUDPAddrPort(got)
	if err == nil && (from != serverAddr || !bytes.Equal(got[:n], sent)) {
		return fmt.Errorf("%v sent back %x for %x", from, got[:n], sent)
	}
	return err
}

// The server's kernel has a false MAC address for the gateway, so only AF_XDP can carry answers.
// The gateway's kernel verifies their checksums. There are enough to go round each ring twice.
func TestRequestsOfEverySizeAreAnsweredThroughXDP(t *testing.T) {
	for _, listen := range []netip.Addr{serverAddr.Addr(), netip.IPv6Unspecified()} {
		t.Run(listen.String(), func(t *testing.T) {
			w := newWire(t, listen)
			w.blindServersKernel()
			for i := range 10_000 {
				labtest.Must(t, w.echo(fastlane.Ask, i%fastlane.MaxDatagramBody, true))
			}
		})
	}
}

func (w *wire) blindServersKernel() {
	device, err := netlink.LinkByName("server")
	labtest.Must(w.t, err)
	labtest.Must(w.t, netlink.NeighSet(&netlink.Neigh{
		LinkIndex: device.Attrs().Index, State: netlink.NUD_PERMANENT,
		IP: net.ParseIP("192.0.2.2"), HardwareAddr: net.HardwareAddr{2, 0, 0, 0, 0, 9},
	}))
}

func TestOtherFramesAreLeftToTheSocket(t *testing.T) {
	w := newWire(t, serverAddr.Addr())
	for _, kind := range []fastlane.Kind{fastlane.Poll, fastlane.Ask, fastlane.Peer} {
		labtest.Must(t, w.echo(kind, 4, kind == fastlane.Ask))
	}
}

func TestAnswersFollowANewNextHop(t *testing.T) {
	w := newWire(t, serverAddr.Addr())
	w.blindServersKernel()
	labtest.Must(t, w.echo(fastlane.Ask, 4, true))
	labtest.Must(t, w.host.Do(func() error {
		return netlink.LinkSetHardwareAddr(named("gateway"), net.HardwareAddr{2, 0, 0, 0, 0, 7})
	}))
	labtest.Must(t, w.echo(fastlane.Ask, 4, true))
}

func TestTheSocketServesWhileTheDeviceIsNotTheSame(t *testing.T) {
	w := newWire(t, serverAddr.Addr())
	await := func(throughXDP bool) {
		labtest.Await(t, func() error { return w.echo(fastlane.Ask, 4, throughXDP) })
	}
	labtest.Must(t, errors.Join(netlink.LinkSetDown(named("server")),
		netlink.LinkSetName(named("server"), "renamed"), netlink.LinkSetUp(named("renamed"))))
	await(false)
	labtest.Must(t, netlink.LinkDel(named("renamed")))
	w.plugIn()
	await(true)
	// A device that is replaced between two checks has only another index.
	labtest.Must(t, netlink.LinkDel(named("server")))
	w.plugIn()
	await(true)
}

func TestOnlyABusyDeviceIsWaitedFor(t *testing.T) {
	newWire(t, serverAddr.Addr())
	for device, want := range map[string]string{
		"absent": "no such network interface", "lo": "not an Ethernet", "eth0": "no IPv4 address",
	} {
		if _, err := xdp.Open(device, serverAddr); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: %v", device, err)
		}
	}
	if second, err := xdp.Open("server", serverAddr); err != nil || second.Queues() != nil {
		t.Errorf("a busy device gave %d queues: %v", len(second.Queues()), err)
	}
}
