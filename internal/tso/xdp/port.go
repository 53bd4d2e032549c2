package xdp

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/machine"
)

const (
	// maxQueues bounds the locked memory. Requests on further queues go to the UDP sockets.
	maxQueues = 16
	// checkEvery is how soon a change of the device is noticed. The UDP sockets serve meanwhile.
	checkEvery = 500 * time.Millisecond
)

// ErrNoPrivilege says that the kernel has refused the process.
var ErrNoPrivilege = errors.New(
	"it needs the capabilities CAP_BPF, CAP_IPC_LOCK, CAP_NET_ADMIN and CAP_NET_RAW")

// device is what the program depends on. If any of it changes, the program must be replaced.
type device struct {
	index int
	// addrs are the device's IPv4 addresses on which the frontend listens.
	addrs []netip.Addr
}

func findDevice(name string, listen netip.Addr) (device, error) {
	found, err := net.InterfaceByName(name)
	if err != nil {
		return device{}, fmt.Errorf("%w: `ip address` lists the devices", err)
	}
	if len(found.HardwareAddr) != len(Path{}.ownMAC) {
		return device{}, errors.New("it is not an Ethernet device")
	}
	addrs, err := found.Addrs()
	if err != nil {
		return device{}, err
	}
	d := device{index: found.Index}
	for _, addr := range addrs {
		prefix, _ := netip.ParsePrefix(addr.String())
		if ip := prefix.Addr(); ip.Is4() && (ip == listen || listen.IsUnspecified()) {
			d.addrs = append(d.addrs, ip)
		}
	}
	if len(d.addrs) == 0 {
		return device{}, fmt.Errorf("it has no IPv4 address that --listen %s covers", listen)
	}
	return d, nil
}

// Port takes the requests for one UDP port from one device, whenever the device allows that. A nil
// Port takes none.
type Port struct {
	name   string
	listen netip.AddrPort
	// queues is nil while the program is detached.
	queues atomic.Pointer[[]*Queue]

	// These belong to Open, and then to Run.
	device  device
	program link.Link
}

// Open attaches to a device. It fails on what the operator must mend. A device that is only busy,
// as it is for a moment after a process has been killed, is left to Run.
func Open(name string, listen netip.AddrPort) (*Port, error) {
	p := &Port{name: name, listen: netip.AddrPortFrom(listen.Addr().Unmap(), listen.Port())}
	err := p.follow()
	switch {
	case err == nil || errors.Is(err, unix.EBUSY):
		return p, nil
	case errors.Is(err, os.ErrPermission) || errors.Is(err, unix.ENOBUFS):
		return nil, fmt.Errorf("--xdp %s: %w: %w", name, err, ErrNoPrivilege)
	}
	return nil, fmt.Errorf("--xdp %s: %w", name, err)
}

// Queues returns those that are in use. The caller must not change the list, and should ask again
// in each pass: a queue that has been given up since is harmless, but gets nothing.
func (p *Port) Queues() []*Queue {
	if p == nil {
		return nil
	}
	if queues := p.queues.Load(); queues != nil {
		return *queues
	}
	return nil
}

// Run follows the device until the context ends, and then detaches. It calls changed whenever the
// queues have been replaced.
func (p *Port) Run(ctx context.Context, changed func()) {
	defer p.detach()
	var lastErr error
	for machine.Sleep(ctx, checkEvery) {
		before := p.queues.Load()
		err := p.follow()
		if err != nil && (lastErr == nil || err.Error() != lastErr.Error()) {
			slog.Warn("cannot use AF_XDP, so gateways are served through UDP sockets until it can",
				"device", p.name, "why", err)
		}
		lastErr = err
		if p.queues.Load() != before {
			changed()
		}
	}
}

// follow leaves the program attached to the device as it is now, or else detached.
func (p *Port) follow() error {
	d, err := findDevice(p.name, p.listen.Addr())
	if p.program != nil && d.index == p.device.index && slices.Equal(d.addrs, p.device.addrs) {
		return nil
	}
	p.detach()
	if err != nil {
		return err
	}
	queues, err := openQueues(d)
	if err == nil {
		p.program, err = attachProgram(d, p.listen.Port(), queues)
	}
	if err != nil {
		closeAll(queues)
		return err
	}
	p.device = d
	p.queues.Store(&queues)
	slog.Info("serving gateways through AF_XDP", "device", p.name, "queues", len(queues))
	return nil
}

// openQueues returns those that it has opened even if it fails.
func openQueues(d device) (queues []*Queue, _ error) {
	for number := range maxQueues {
		q, err := openQueue(d.index, number)
		if errors.Is(err, errNoSuchQueue) && number > 0 {
			break
		}
		if err != nil {
			return queues, err
		}
		queues = append(queues, q)
	}
	return queues, nil
}

func (p *Port) detach() {
	if p.program == nil {
		return
	}
	_ = p.program.Close() // It fails only if the device is gone, and the program with it.
	p.program = nil
	closeAll(*p.queues.Swap(nil))
}

func closeAll(queues []*Queue) {
	for _, q := range queues {
		q.close()
	}
}
