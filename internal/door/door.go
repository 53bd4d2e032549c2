// Package door is where gateways get their timestamps, in a member or in a relay. A door gathers the requests
// that have arrived, polls the members once, and splits the grant when a majority has witnessed it. It keeps
// nothing but the requests that wait, and it holds those through a failover.
package door

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/ledgerline/meridian/internal/batch"
	"github.com/ledgerline/meridian/internal/fastlane"
	"github.com/ledgerline/meridian/internal/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/oracle"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// ErrNoLeader carries the words that make PD's clients look for another member.
var ErrNoLeader = errors.New("no leader with a majority answered in time: see `meridian status`")

// Member is the member that a door is part of.
type Member interface {
	Stance() *leadership.Stance
	ClusterID() uint64
	// Addrs are those of all members.
	Addrs() []string
}

// Config describes a door.
type Config struct {
	Machine  *machine.Machine
	Identity *trust.Identity
	// Listen is the TCP port's address, which the door takes for UDP too. Addr is how others reach it.
	Listen net.Addr
	Addr   string
	// Member is nil in a relay, which starts from Seeds.
	Member Member
	Seeds  []string
	// Hold is how long a request may wait for a leader.
	Hold time.Duration
}

// Door is safe for concurrent use.
type Door struct {
	config   Config
	loops    []*loop
	turn     atomic.Uint32
	steering steering
	sessions sessions
	roster   roster
	// cluster is the one that a relay met first. It never serves another.
	cluster atomic.Uint64
	// generation is the highest that any member has shown. A majority of an earlier one may still be alive.
	generation atomic.Uint64
	// nearPeak lets the loops spin: this door is busy, or one that polls it.
	nearPeak atomic.Bool
	waits    prometheus.Histogram

	stop    context.CancelFunc
	running sync.WaitGroup
}

// loopCount is how many loops serve gateways. It leaves cores for the kernel's share of the work, and for a leader
// on the same machine. Eight is more than a network card feeds.
var loopCount = min(max((runtime.GOMAXPROCS(0)-1)/2, 1), 8)

// addProcessors gives the loops theirs, which they keep while they are busy.
var addProcessors = sync.OnceFunc(func() { runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + loopCount + 1) })

// Open starts a door. Its sessions come through Serve.
func Open(config Config) (*Door, error) {
	d := &Door{config: config, waits: newWaits()}
	d.roster.heard = map[string]announcement{}
	d.roster.frame.Store(new([]byte))
	count := loopCount
	if config.Member != nil {
		count++
	}
	for range count {
		l, err := d.openLoop()
		if err != nil {
			return nil, err
		}
		d.loops = append(d.loops, l)
	}
	d.steering.socket, d.steering.sockets = d.loops[0].front.fd, count
	d.steering.review(0)
	addProcessors()
	ctx, stop := context.WithCancel(context.Background())
	d.stop = stop
	for _, l := range d.loops {
		d.running.Go(l.run)
	}
	d.running.Go(func() { d.announce(ctx) })
	return d, nil
}

func (d *Door) openLoop() (l *loop, err error) {
	l = &loop{door: d, witness: len(d.loops) == loopCount, queue: batch.New[asker](policy)}
	if l.front, err = openSocket(d.config.Listen.(*net.TCPAddr).AddrPort()); err != nil {
		return nil, err
	}
	if l.back, err = openSocket(netip.AddrPort{}); err != nil {
		return nil, err
	}
	if l.inbox.bell, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		return nil, err
	}
	l.links.Store(new([]*fastlane.Link))
	dialer := port.Dialer{Machine: d.config.Machine, Identity: d.config.Identity, Expect: []trust.Role{trust.Member}}
	l.caller = fastlane.Caller{
		Dial: dialer.Dial, Door: d.config.Addr, MaxBackoff: 50 * time.Millisecond,
		Ping: l.ping, Join: d.join, Receive: l.receive, Changed: func(*fastlane.Link, error) {},
	}
	if len(d.loops) == 0 && d.config.Member == nil {
		l.caller.Changed = logChanges()
	}
	return l, nil
}

// ping takes the inbox's lock so that it cannot use the socket after Close.
func (l *loop) ping(datagram []byte, to netip.AddrPort) {
	l.inbox.mu.Lock()
	defer l.inbox.mu.Unlock()
	if !l.inbox.closed {
		l.back.sendOne(datagram, to)
	}
}

// logChanges reports a link's first failure, and not each attempt after it.
func logChanges() func(*fastlane.Link, error) {
	var down sync.Map
	return func(link *fastlane.Link, err error) {
		if was, known := down.Swap(link.Addr, err != nil); known && was == (err != nil) {
			return
		}
		if err != nil {
			slog.Warn("cannot reach a member", "addr", link.Addr, "why", err)
		} else {
			slog.Info("reached a member", "addr", link.Addr)
		}
	}
}

func (d *Door) join(cluster uint64) error {
	d.cluster.CompareAndSwap(0, cluster)
	if own := d.Cluster(); own != cluster {
		return fmt.Errorf("it is of cluster %d, and this door is of cluster %d: check --addr", cluster, own)
	}
	return nil
}

// Cluster is the cluster's ID, or zero until it is known.
func (d *Door) Cluster() uint64 {
	if d.config.Member != nil {
		return d.config.Member.ClusterID()
	}
	return d.cluster.Load()
}

// Close refuses what still waits, and stops.
func (d *Door) Close() {
	d.stop()
	for _, l := range d.loops {
		l.inbox.mu.Lock()
		l.inbox.closed = true
		l.inbox.ring()
		l.inbox.mu.Unlock()
	}
	d.running.Wait()
	for _, l := range d.loops {
		l.front.close()
		l.back.close()
		_ = unix.Close(l.inbox.bell)
	}
}

func (d *Door) pickLoop() *loop { return d.loops[d.turn.Add(1)%uint32(loopCount)] }

// Waiter takes the answer to one Ask: the last of its timestamps, and whose they are. It must not block.
type Waiter interface {
	Answer(last oracle.Timestamp, fence leadership.Fence, err error)
}

// Ask requests up to oracle.MaxCount timestamps from inside this process, or with a count of zero only the proof of
// who leads. The waiter is answered once, within Config.Hold.
func (d *Door) Ask(count uint32, w Waiter) {
	if !d.loops[0].inbox.post(letter{asker: asker{waiter: w}, count: count}) {
		w.Answer(0, leadership.Fence{}, ErrNoLeader)
	}
}

// Take is Ask, and waits.
func (d *Door) Take(ctx context.Context, count uint32) (oracle.Timestamp, leadership.Fence, error) {
	answer := make(awaited, 1)
	d.Ask(count, answer)
	select {
	case a := <-answer:
		return a.last, a.fence, a.err
	case <-ctx.Done():
		return 0, leadership.Fence{}, ctx.Err()
	}
}

type awaited chan outcome

type outcome struct {
	last  oracle.Timestamp
	fence leadership.Fence
	err   error
}

func (a awaited) Answer(last oracle.Timestamp, fence leadership.Fence, err error) {
	a <- outcome{last, fence, err}
}
