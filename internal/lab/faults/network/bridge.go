package network

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/vishvananda/netlink"
)

// A bridged network gives each host a veth, which AF_XDP can use and a macvlan device does not
// allow. The bridge is Home's own interface, so a packet to or from Home crosses only one veth.

// vethQueues is enough for an AF_XDP socket on each loop of a server with ten cores.
const vethQueues = 16

// cables numbers the bridge's ports. The kernel removes those of a closed network only later, so
// their names cannot be used again.
var cables atomic.Int64

// NewBridged is like New, but connects the hosts by veth pairs.
func NewBridged() (*Network, error) { return newNetwork(true) }

// buildBridge runs on Home.
func (n *Network) buildBridge() error {
	attrs := netlink.NewLinkAttrs()
	attrs.Name = interfaceName
	// A bridge without an address of its own takes that of a port, and changes it as ports come.
	attrs.HardwareAddr = []byte{2, 0, 0, 0, 0, 1}
	if err := netlink.LinkAdd(&netlink.Bridge{LinkAttrs: attrs}); err != nil {
		return fmt.Errorf("adding a bridge: %w", err)
	}
	// A kernel that has br_netfilter passes every bridged packet through the firewall's hooks, at
	// its sender's cost. No real switch does. Other kernels lack the setting.
	_ = setKernel("bridge/bridge-nf-call-iptables", "0")
	if err := n.Observer.plugIntoBridge(); err != nil {
		return err
	}
	return n.Observer.Do(n.Observer.configure)
}

// plugIntoBridge runs on Home.
func (h *Host) plugIntoBridge() error {
	bridge, err := netlink.LinkByName(interfaceName)
	if err != nil {
		return err
	}
	attrs := netlink.NewLinkAttrs()
	attrs.Name = fmt.Sprint("cable", cables.Add(1))
	attrs.NumRxQueues = vethQueues
	attrs.NumTxQueues = vethQueues
	cable := netlink.NewVeth(attrs)
	cable.PeerName = interfaceName
	cable.PeerNamespace = netlink.NsFd(h.namespace.Fd())
	if err := netlink.LinkAdd(cable); err != nil {
		return fmt.Errorf("adding a veth pair: %w", err)
	}
	return errors.Join(netlink.LinkSetMaster(cable, bridge), netlink.LinkSetUp(cable))
}
