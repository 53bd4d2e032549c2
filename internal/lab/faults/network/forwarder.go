package network

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	tunPath        = "/dev/net/tun"
	maxPacketBytes = 1500
	// tunQueuePackets is how many packets may wait while the forwarder is not scheduled. The kernel
	// drops any more.
	tunQueuePackets = 30_000
	// maxHeldPackets bounds the memory of one forwarder, at about 200 MB.
	maxHeldPackets = 1 << 17
	// readBurst is the most packets that a forwarder reads before it delivers those that are due.
	readBurst = 64
	// idlePoll is how soon an idle forwarder notices that it should stop.
	idlePoll = 100 * time.Millisecond
	// bufferTime is the longest that a packet queues at a bandwidth cap. A packet that would wait
	// longer is dropped, as it would be by a full buffer in a switch.
	bufferTime = 100 * time.Millisecond
	// forwarderNiceness gives a forwarder priority over the load, if the process may raise
	// priorities.
	forwarderNiceness = -15
	// forwarderSlice is the time slice that a forwarder asks for. From Linux 6.12 on, a thread with
	// a shorter slice preempts others when it wakes.
	forwarderSlice = 100 * time.Microsecond
)

// forwarder delays the packets that one host sends on its impaired links. It has a thread to
// itself, and sleeps in ppoll, since Go's timers may be a whole millisecond late.
type forwarder struct {
	network   *Network
	tun       int
	linkIndex int
	rules     atomic.Pointer[ruleTable]
	stopping  atomic.Bool
	running   sync.WaitGroup

	held   packetHeap
	spare  []*packet
	serial uint64
}

type packet struct {
	due time.Time
	// serial keeps packets that are due at the same time in order.
	serial uint64
	size   int
	bytes  [maxPacketBytes]byte
}

// startForwarder runs on the host.
func startForwarder(n *Network) (*forwarder, error) {
	tun, err := unix.Open(tunPath, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", tunPath, err)
	}
	f := &forwarder{network: n, tun: tun}
	f.rules.Store(new(ruleTable))
	err = f.createDevice()
	if err != nil {
		f.closeDevice()
		return nil, fmt.Errorf("adding a TUN device: %w", err)
	}
	f.running.Go(f.run)
	return f, nil
}

func (f *forwarder) createDevice() error {
	request, err := unix.NewIfreq(tunName)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	err = unix.IoctlIfreq(f.tun, unix.TUNSETIFF, request)
	if err != nil {
		return err
	}
	link, err := netlink.LinkByName(tunName)
	if err != nil {
		return err
	}
	f.linkIndex = link.Attrs().Index
	err = netlink.LinkSetTxQLen(link, tunQueuePackets)
	if err != nil {
		return err
	}
	return netlink.LinkSetUp(link)
}

// stop tells the forwarder to stop. It does not close the TUN device, because other forwarders
// write to that until they have stopped too.
func (f *forwarder) stop() {
	if f != nil {
		f.stopping.Store(true)
	}
}

func (f *forwarder) wait() {
	if f != nil {
		f.running.Wait()
	}
}

func (f *forwarder) closeDevice() {
	if f != nil {
		_ = unix.Close(f.tun)
	}
}

func (f *forwarder) run() {
	runtime.LockOSThread() // The thread ends with the goroutine, and its priority with it.
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: uint64(forwarderSlice)}, 0)
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), forwarderNiceness)
	readable := []unix.PollFd{{Fd: int32(f.tun), Events: unix.POLLIN}}
	for !f.stopping.Load() {
		more := f.read()
		pause := f.deliver()
		if !more {
			timeout := unix.NsecToTimespec(int64(pause))
			_, _ = unix.Ppoll(readable, &timeout, nil)
		}
	}
}

// read takes a burst of packets from the TUN device, and reports whether more may be waiting.
func (f *forwarder) read() bool {
	var bytes [maxPacketBytes]byte
	for range readBurst {
		size, err := unix.Read(f.tun, bytes[:])
		if err != nil {
			return false
		}
		if isIPv4 := size >= ipHeaderBytes && bytes[0]>>4 == 4; isIPv4 {
			f.admit(bytes[:size], f.rules.Load()[bytes[receiverNumberOffset]], time.Now())
		}
	}
	return true
}

// admit applies the rules in turn to a packet that would otherwise be delivered at the time due. It
// queues each copy of the packet that the rules do not drop.
func (f *forwarder) admit(bytes []byte, rules []*rule, due time.Time) {
	if len(rules) == 0 {
		f.hold(bytes, due)
		return
	}
	r := rules[0]
	blocked := r.BlockUDP && bytes[protocolOffset] == unix.IPPROTO_UDP
	tooLarge := r.MaxPacketBytes > 0 && len(bytes) > r.MaxPacketBytes
	if blocked || tooLarge || r.Drops.has(bytes) || rand.Float64() < r.Loss {
		return
	}
	if r.Rebinds {
		bytes = slices.Clone(bytes) // An earlier rule may send the same bytes again.
		rebind(bytes)
	}
	if r.BitsPerSecond > 0 {
		var fits bool
		due, fits = r.bottleneck.pass(due, time.Duration(float64(8*len(bytes))/r.BitsPerSecond*1e9))
		if !fits {
			return
		}
	}
	f.admit(bytes, rules[1:], due.Add(r.drawDelay()))
	if rand.Float64() < r.Duplicate {
		f.admit(bytes, rules[1:], due.Add(r.drawDelay()))
	}
}

func (i Impairment) drawDelay() time.Duration {
	delay := i.Delay + rand.N(i.Jitter+1)
	if rand.Float64() < i.Reorder {
		delay += reorderDelay
	}
	return delay
}

func (f *forwarder) hold(bytes []byte, due time.Time) {
	if len(f.held) >= maxHeldPackets {
		return
	}
	if len(f.spare) == 0 {
		f.spare = append(f.spare, new(packet))
	}
	p := f.spare[len(f.spare)-1]
	f.spare = f.spare[:len(f.spare)-1]
	f.serial++
	p.due = due
	p.serial = f.serial
	p.size = copy(p.bytes[:], bytes)
	heap.Push(&f.held, p)
}

// deliver hands over the packets that are due, and returns the time until the next one is.
func (f *forwarder) deliver() time.Duration {
	var all, late int64
	defer func() { f.network.delays.add(all, late) }()
	for len(f.held) > 0 {
		early := time.Until(f.held[0].due)
		if early > 0 {
			return min(early, idlePoll)
		}
		p := heap.Pop(&f.held).(*packet)
		if receiver := f.network.byNumber[p.bytes[receiverNumberOffset]].Load(); receiver != nil {
			_, _ = unix.Write(receiver.forwarder.tun, p.bytes[:p.size])
		}
		f.spare = append(f.spare, p)
		all++
		if -early > time.Millisecond {
			late++
		}
	}
	return idlePoll
}

// bottleneck is a wire that carries one packet at a time, with a buffer in front of it.
type bottleneck struct {
	mu     sync.Mutex
	freeAt time.Time
}

// pass queues a packet that takes onWire to transmit, and returns the time at which its
// transmission ends. If the buffer is full, fits is false and the packet must be dropped.
func (b *bottleneck) pass(arrival time.Time, onWire time.Duration) (left time.Time, fits bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	wait := max(b.freeAt.Sub(arrival), 0)
	if wait > bufferTime {
		return arrival, false
	}
	b.freeAt = arrival.Add(wait + onWire)
	return b.freeAt, true
}

// lateness counts how well the forwarders keep time.
type lateness struct{ all, late atomic.Int64 }

func (l *lateness) add(all, late int64) {
	if all > 0 {
		l.all.Add(all)
		l.late.Add(late)
	}
}

// Forwarded counts the packets that forwarders have delivered, and those of them that were over
// 1 ms late. If many were late, the machine was too busy, and the links were slower than was asked.
func (n *Network) Forwarded() (all, late int64) { return n.delays.all.Load(), n.delays.late.Load() }

// packetHeap has the packet that is due first on top.
type packetHeap []*packet

func (h packetHeap) Len() int      { return len(h) }
func (h packetHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *packetHeap) Push(p any)   { *h = append(*h, p.(*packet)) }

func (h packetHeap) Less(i, j int) bool {
	if h[i].due.Equal(h[j].due) {
		return h[i].serial < h[j].serial
	}
	return h[i].due.Before(h[j].due)
}

func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
