// Package network gives each process of a local cluster a host of its own, and impairs the real
// packets between chosen hosts. It works on unmodified binaries, and needs neither netem nor root.
//
// A host is a network namespace with one address. Hosts are joined by macvlan, and a packet on a
// healthy link never leaves the kernel. Loss is a classic BPF filter at the receiver, so it costs
// next to nothing even at peak load. Delay, a cap, duplication and reordering need a queue: for
// those links alone, a route sends the packets to a TUN device, and a forwarder in this process
// hands them to the receiver when they are due. journal/impaired-networks.md has the measurements.
//
// All addresses are in the loopback range and in namespaces of our own, so no packet can leave the
// machine, and nothing is left behind when the process dies.
package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	switchName    = "switch"
	interfaceName = "eth0"
	tunName       = "impaired"
	// maxHosts is the size of the subnet. The last byte of a host's address is its number.
	maxHosts = 256
)

// Network is a switch and its hosts. A process can have only one at a time. It is safe for
// concurrent use.
type Network struct {
	// Home is the host of this process, and of its children unless they are started elsewhere.
	Home *Host
	// Observer is a host that reaches every other host, and that no impairment touches. The lab
	// uses it to watch a cluster without suffering the faults that it injects.
	Observer *Host

	isBridged bool
	byNumber  [maxHosts]atomic.Pointer[Host]
	delays    lateness

	mu    sync.Mutex
	hosts []*Host // All but the Observer.
	rules []*rule
	// forgetting counts the calls of Forget that are in force, and forgotten the times that it has
	// risen from zero.
	forgetting, forgotten int
}

// Host is one machine on a Network.
type Host struct {
	IP netip.Addr

	namespace *os.File
	forwarder *forwarder
	// forwarded says, for each receiver's number, whether this host's packets to that receiver are
	// routed through the forwarder.
	forwarded [maxHosts]bool
	// filter is the program that drops packets on arrival, or nil.
	filter []unix.SockFilter
}

func (h *Host) number() int { return int(h.IP.As4()[3]) }

func addressOf(number int) netip.Addr { return netip.AddrFrom4([4]byte{127, 1, 0, byte(number)}) }

// New makes a network with two hosts, Home and Observer. The process must have called Isolate.
func New() (*Network, error) { return newNetwork(false) }

func newNetwork(isBridged bool) (*Network, error) {
	if !Isolated() {
		return nil, errors.New("this process has no network namespace of its own: call Isolate")
	}
	namespace, err := newNamespace()
	if err != nil {
		return nil, err
	}
	n := &Network{Observer: &Host{IP: addressOf(1), namespace: namespace}, isBridged: isBridged}
	if isBridged {
		err = n.buildBridge()
	} else {
		err = n.Observer.Do(n.Observer.buildSwitch)
	}
	if err == nil {
		namespace, err = currentNamespace()
	}
	if err == nil {
		n.Home, err = n.attach(namespace)
	}
	if err != nil {
		n.Close()
		return nil, fmt.Errorf("cannot build a network of namespaces: %w", err)
	}
	return n, nil
}

// AddHost connects one more machine.
func (n *Network) AddHost() (*Host, error) {
	namespace, err := newNamespace()
	if err != nil {
		return nil, err
	}
	return n.attach(namespace)
}

// Hosts lists every host but the Observer.
func (n *Network) Hosts() []*Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	return append([]*Host(nil), n.hosts...)
}

func (n *Network) attach(namespace *os.File) (*Host, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	number := len(n.hosts) + 2
	if number >= maxHosts-1 {
		namespace.Close()
		return nil, fmt.Errorf("the network is full, with %d hosts", len(n.hosts))
	}
	h := &Host{IP: addressOf(number), namespace: namespace}
	n.hosts = append(n.hosts, h)
	var err error
	if !n.isBridged {
		err = n.Observer.Do(h.plugIn)
	} else if n.Home != nil { // Home is attached first, and has the bridge itself.
		err = h.plugIntoBridge()
	}
	if err != nil {
		return nil, err
	}
	err = h.Do(func() (err error) {
		err = h.configure()
		if err == nil {
			h.forwarder, err = startForwarder(n)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	n.byNumber[number].Store(h)
	return h, nil
}

// buildSwitch runs on the Observer. The switch is the common parent of every host's macvlan device.
// It must be up, although packets between those devices never leave through it, and one end of a
// veth pair serves for that.
func (h *Host) buildSwitch() error {
	attrs := netlink.NewLinkAttrs()
	attrs.Name = switchName
	parent := netlink.NewVeth(attrs)
	parent.PeerName = switchName + "-end"
	err := netlink.LinkAdd(parent)
	if err != nil {
		return fmt.Errorf("adding a veth pair: %w", err)
	}
	peer, err := netlink.LinkByName(parent.PeerName)
	if err != nil {
		return err
	}
	err = errors.Join(netlink.LinkSetUp(parent), netlink.LinkSetUp(peer), h.plugIn())
	if err != nil {
		return err
	}
	return h.configure()
}

// plugIn runs on the Observer. It creates the host's network interface, as a macvlan device in the
// host's namespace.
func (h *Host) plugIn() error {
	parent, err := netlink.LinkByName(switchName)
	if err != nil {
		return err
	}
	attrs := netlink.NewLinkAttrs()
	attrs.Name = interfaceName
	attrs.ParentIndex = parent.Attrs().Index
	attrs.Namespace = netlink.NsFd(h.namespace.Fd())
	err = netlink.LinkAdd(&netlink.Macvlan{LinkAttrs: attrs, Mode: netlink.MACVLAN_MODE_BRIDGE})
	if err != nil {
		return fmt.Errorf("adding a macvlan device: %w", err)
	}
	return nil
}

// configure runs on the host, and gives it its address.
func (h *Host) configure() error {
	err := errors.Join(
		raiseLoopback(),
		setKernel("ipv4/conf/all/route_localnet", "1"),
		// A forwarded packet arrives on the TUN device, but the route back to its sender may use
		// the macvlan device. Reverse-path filtering would drop it for that.
		setKernel("ipv4/conf/all/rp_filter", "0"),
		setKernel("ipv4/conf/default/rp_filter", "0"),
		setKernel("ipv4/conf/"+interfaceName+"/rp_filter", "0"),
	)
	if err != nil {
		return err
	}
	link, err := netlink.LinkByName(interfaceName)
	if err != nil {
		return err
	}
	err = netlink.AddrAdd(link, &netlink.Addr{IPNet: prefix(h.IP, 24)})
	if err != nil {
		return err
	}
	err = netlink.LinkSetUp(link)
	if err != nil {
		return err
	}
	// The kernel adds no route for a subnet of the loopback range by itself.
	return netlink.RouteReplace(&netlink.Route{
		LinkIndex: link.Attrs().Index, Dst: prefix(addressOf(0), 24),
		Src: h.IP.AsSlice(), Scope: netlink.SCOPE_LINK,
	})
}

// raiseLoopback brings up the loopback device with only the address 127.0.0.1/32. By default it
// would own all of 127.0.0.0/8, and the hosts' addresses could then not be routed to each other.
func raiseLoopback() error {
	lo, err := netlink.LinkByName("lo")
	if err != nil || lo.Attrs().Flags&net.FlagUp != 0 {
		return err
	}
	err = netlink.LinkSetUp(lo)
	if err != nil {
		return err
	}
	localhost := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	return errors.Join(
		netlink.AddrDel(lo, &netlink.Addr{IPNet: prefix(localhost, 8)}),
		netlink.AddrAdd(lo, &netlink.Addr{IPNet: prefix(localhost, 32), Scope: unix.RT_SCOPE_HOST}),
	)
}

func prefix(ip netip.Addr, bits int) *net.IPNet {
	return &net.IPNet{IP: ip.AsSlice(), Mask: net.CIDRMask(bits, 32)}
}

// setKernel changes a setting of the calling thread's network namespace.
func setKernel(name, value string) error {
	return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0)
}

// Close takes the network apart. The process can then call New again.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, h := range n.hosts {
		h.forwarder.stop()
	}
	for _, h := range n.hosts {
		h.forwarder.wait()
	}
	for _, h := range n.hosts {
		h.forwarder.closeDevice()
		h.namespace.Close()
	}
	cable, err := netlink.LinkByName(interfaceName)
	if err == nil {
		_ = netlink.LinkDel(cable)
	}
	n.Observer.namespace.Close()
	n.hosts = nil
}

// Do calls f on this host: the sockets that f opens and the processes that it starts belong to the
// host's namespace. That does not hold for goroutines that f starts, because a namespace belongs to
// a thread. On a nil host, f runs in the caller's namespace.
func (h *Host) Do(f func() error) error {
	if h == nil {
		return f()
	}
	return inNamespace(h.Enter, f)
}

// Enter moves the calling thread, which must be locked, to this host. A nil host leaves it alone.
func (h *Host) Enter() error {
	if h == nil {
		return nil
	}
	return enter(h.namespace)
}

// Dial opens a TCP connection from this host.
func (h *Host) Dial(ctx context.Context, addr string) (conn net.Conn, err error) {
	err = h.Do(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", WithIP(addr))
		return err
	})
	return conn, err
}

// PacketsSent counts all that the host has sent to others, whether it arrived or not.
func (h *Host) PacketsSent() (packets uint64, err error) {
	err = h.Do(func() error {
		links, err := netlink.LinkList()
		for _, link := range links {
			if attrs := link.Attrs(); attrs.Name == interfaceName || attrs.Name == tunName {
				packets += attrs.Statistics.TxPackets
			}
		}
		return err
	})
	return packets, err
}

// inNamespace calls f on a thread that leave has moved to another network namespace, and then moves
// the thread back.
func inNamespace(leave, f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	origin, err := currentNamespace()
	if err != nil {
		return err
	}
	defer origin.Close()
	err = leave()
	if err != nil {
		return err
	}
	defer func() {
		err := enter(origin)
		if err != nil {
			panic(fmt.Sprintf("a thread cannot return to its network namespace: %v", err))
		}
	}()
	return f()
}

func newNamespace() (namespace *os.File, err error) {
	unshare := func() error {
		return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET))
	}
	err = inNamespace(unshare, func() error {
		namespace, err = currentNamespace()
		return err
	})
	return namespace, err
}

func currentNamespace() (*os.File, error) { return os.Open("/proc/thread-self/ns/net") }

func enter(namespace *os.File) error {
	return os.NewSyscallError("setns", unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
}
