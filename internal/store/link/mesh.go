// Package link connects storage nodes. Each has one connection to every node that it talks to, however many
// ranges they share, and judges that node's life by it. Messages may be lost, and are opaque here.
//
// Every message also says how many synced writes its sender has made. The receiver remembers the highest
// count, which is how a node that returns with an older disk is found out.
package link

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/port"
)

const (
	// PingInterval is how often Watch must be called.
	PingInterval = time.Second
	silenceLimit = 3 * PingInterval
	startupTime  = 5 * time.Second
	redialPause  = 50 * time.Millisecond
	// maxQueuedBytes bounds what waits for one node. Beyond it messages are dropped, and Raft sends them again.
	maxQueuedBytes = 16 << 20
	keptQueueBytes = 64 << 10
)

// A frame between nodes is the sender's count of writes, one of these, and for a message its bytes.
const (
	framePing = iota // The sender is watching the receiver, and wants to hear from it.
	framePong
	frameMessage

	frameHeadBytes = 8 + 1
)

// Memory is the latest that is known of a node's disk.
type Memory struct {
	// Spell is the ID of the node's Spell, and Run is drawn at each of its starts.
	Spell, Run uint64
	Writes     uint64
}

// Spell is the runs of a node since its disk was last known to be current, and the count of writes at which they
// began. A node that has met none of them judges the disk by that count, which restarting does not raise.
type Spell struct{ ID, Writes uint64 }

// Config is a node's end of the mesh.
type Config struct {
	Dialer        port.Dialer
	Cluster, Node uint64
	Addr          string
	// Writes, Spell and Memories are as found on the disk.
	Writes   uint64
	Spell    Spell
	Memories map[uint64]Memory
	// Grace is added to the time that other nodes have to be heard from, after this one starts.
	Grace time.Duration

	// Receive takes a message. While it blocks, nothing more is read from that node.
	Receive func(from uint64, message []byte) error
	// Stream serves a stream that another node opened, which is closed when it returns.
	Stream func(ctx context.Context, from uint64, s *Stream) error
	// HolderOf names the certificate that may speak for a node, or is "" if any may. It is asked only under TLS.
	HolderOf func(ctx context.Context, node uint64) (string, error)
	// Exposed is called when another node proves that this one's disk is old.
	Exposed func(evidence error)
}

// Mesh is one node's links to all others. It is safe for concurrent use.
type Mesh struct {
	Config
	ctx       context.Context
	started   Memory
	graceEnds time.Duration
	writes    atomic.Uint64
	running   sync.WaitGroup
	refusals  rate.Sometimes

	mu    sync.Mutex
	peers map[uint64]*peer
	// unsaved is the memories that changed since they were last handed out to be stored.
	unsaved map[uint64]Memory
}

type peer struct {
	id      uint64
	vouched atomic.Bool
	wake    chan struct{}

	// The rest is guarded by Mesh.mu.
	addr   string
	memory Memory
	queue  []byte
	// sending says that a goroutine empties the queue.
	sending bool
	// inbound is the connection that its messages come on.
	inbound *Stream
	heardAt time.Duration
	// hungUp says that inbound was closed while it was watched, which shows a crash sooner than silence does.
	hungUp  bool
	watched bool
	pinged  bool
}

// New returns a mesh that works until ctx ends.
func New(ctx context.Context, config Config) *Mesh {
	m := &Mesh{
		Config: config, ctx: ctx, started: Memory{config.Spell.ID, rand.Uint64(), config.Writes},
		graceEnds: config.Dialer.Machine.Now() + config.Grace,
		refusals:  rate.Sometimes{Interval: time.Minute},
		peers:     map[uint64]*peer{}, unsaved: map[uint64]Memory{},
	}
	m.writes.Store(config.Writes)
	return m
}

func (m *Mesh) peer(node uint64) *peer {
	p := m.peers[node]
	if p == nil {
		p = &peer{id: node, wake: make(chan struct{}, 1), memory: m.Memories[node]}
		p.heardAt = max(m.Dialer.Machine.Now(), m.graceEnds)
		m.peers[node] = p
	}
	return p
}

// SetAddr says where a node listens. It has started, so little is left of its Grace.
func (m *Mesh) SetAddr(node uint64, addr string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peer(node)
	p.addr, p.heardAt = addr, min(p.heardAt, m.Dialer.Machine.Now()+startupTime)
}

// Introduce readies the mesh for Watch to want a node.
func (m *Mesh) Introduce(node uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peer(node)
}

// Wrote raises the count of synced writes that messages carry.
func (m *Mesh) Wrote(writes uint64) { m.writes.Store(writes) }

// Unsaved visits the memories of other nodes that have changed since the last call.
func (m *Mesh) Unsaved(visit func(node uint64, memory Memory)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for node, memory := range m.unsaved {
		visit(node, memory)
	}
	clear(m.unsaved)
}

// Knows says whether the coordinator has listed a node.
func (m *Mesh) Knows(node uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return node == m.Node || m.peers[node] != nil && m.peers[node].addr != ""
}

// Vouched says whether a node has been asked since this one started, and remembers no write that the disk lacks.
func (m *Mesh) Vouched(node uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.peer(node).vouched.Load()
}

// GiveUp counts a node that is gone for good as having vouched: whatever it remembered went with it.
func (m *Mesh) GiveUp(node uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peer(node).vouched.Store(true)
}

// Silence is how long a watched node has not been heard from, and whether it should be taken for dead.
func (m *Mesh) Silence(node uint64, now time.Duration) (time.Duration, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peer(node)
	return max(now-p.heardAt, 0), p.hungUp || now-p.heardAt > silenceLimit
}

// Watch pings the nodes that are wanted, and answers those that watch this one.
func (m *Mesh) Watch(wanted func(node uint64) bool) {
	now := m.Dialer.Machine.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	for node, p := range m.peers {
		if p.watched = wanted(node); p.watched {
			m.enqueue(p, framePing, nil)
			continue
		}
		if p.pinged {
			m.enqueue(p, framePong, nil)
		}
		p.heardAt, p.hungUp, p.pinged = now, false, false // Nothing was asked of it, so its silence means nothing.
	}
}

// Send queues a message and returns at once.
func (m *Mesh) Send(to uint64, message []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.enqueue(m.peer(to), frameMessage, message)
}

func (m *Mesh) enqueue(p *peer, kind byte, message []byte) {
	if len(p.queue) > maxQueuedBytes || m.ctx.Err() != nil {
		return
	}
	p.queue = binary.BigEndian.AppendUint32(p.queue, uint32(frameHeadBytes+len(message)))
	p.queue = append(append(binary.BigEndian.AppendUint64(p.queue, m.writes.Load()), kind), message...)
	if !p.sending {
		p.sending = true
		m.running.Go(func() { m.send(p) })
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// send empties a node's queue for as long as one connection lasts.
func (m *Mesh) send(p *peer) {
	s, err := m.dial(m.ctx, p.id, false)
	if err == nil {
		err = m.pump(p, s)
	} else {
		time.Sleep(redialPause)
	}
	slog.Debug("no link", "node", m.Node, "to", p.id, "why", err)
	m.mu.Lock()
	defer m.mu.Unlock()
	p.sending, p.queue = false, nil
}

func (m *Mesh) pump(p *peer, s *Stream) error {
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	context.AfterFunc(ctx, s.Close)
	m.running.Go(func() {
		_ = s.conn.SetReadDeadline(time.Time{})
		_, _ = s.in.ReadByte() // Nothing comes but the news that the other end is gone.
		cancel()
	})
	var frames []byte
	for {
		m.mu.Lock()
		frames, p.queue = p.queue, frames[:0]
		m.mu.Unlock()
		if len(frames) > 0 {
			if err := s.write(frames); err != nil {
				return err
			}
		}
		if cap(frames) > keptQueueBytes {
			frames = nil
		}
		select {
		case <-p.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Accept takes a connection that began with Magic, unless the mesh's context has ended.
func (m *Mesh) Accept(conn net.Conn) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.ctx.Err(); err != nil {
		return err
	}
	m.running.Go(func() { m.serve(conn) })
	return nil
}

// Wait returns when the mesh's context has ended and all its connections are closed.
func (m *Mesh) Wait() {
	<-m.ctx.Done()
	m.mu.Lock() // Whoever held it may have missed the end, and started a goroutine.
	defer m.running.Wait()
	defer m.mu.Unlock()
}

func (m *Mesh) serve(conn net.Conn) {
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	s, h, err := m.greet(conn)
	if err == nil && h.Stream {
		err = m.Stream(ctx, h.From, s)
	} else if err == nil {
		err = m.listen(h, s)
	}
	if err != nil {
		slog.Debug("link ended", "node", m.Node, "from", h.From, "why", err)
	}
}

// meet notes a hello, unless it shows an old disk: then it returns the count of writes that proves it.
func (m *Mesh) meet(h hello) (writes uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peer(h.From)
	if h.Started.Run != p.memory.Run {
		found := h.Started.Writes
		if h.Started.Spell != p.memory.Spell {
			found = h.SpellWrites
		}
		if found < p.memory.Writes {
			return p.memory.Writes
		}
		p.memory = h.Started
	}
	p.addr = h.Addr
	return 0
}

func (m *Mesh) listen(h hello, s *Stream) error {
	m.mu.Lock()
	p := m.peer(h.From)
	if p.inbound != nil {
		p.inbound.Close()
	}
	p.inbound = s
	m.enqueue(p, framePong, nil) // A node that has just started should not wait for the next round to hear of this one.
	m.mu.Unlock()
	for {
		frame, err := s.Receive()
		if errors.Is(err, errCutOff) {
			continue
		}
		if err == nil && len(frame) < frameHeadBytes {
			err = io.ErrUnexpectedEOF
		}
		if err == nil && m.hear(p, h.Started.Run, frame) {
			err = m.Receive(p.id, frame[frameHeadBytes:])
		}
		if err != nil {
			m.mu.Lock()
			defer m.mu.Unlock()
			if p.inbound == s {
				p.inbound, p.hungUp = nil, p.watched
			}
			return err
		}
	}
}

// hear notes a frame, and says whether it holds a message to deliver.
func (m *Mesh) hear(p *peer, run uint64, frame []byte) bool {
	writes, kind, now := binary.BigEndian.Uint64(frame), frame[frameHeadBytes-1], m.Dialer.Machine.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	if run != p.memory.Run {
		return false
	}
	p.heardAt, p.hungUp, p.pinged = now, false, p.pinged || kind == framePing
	if writes > p.memory.Writes {
		p.memory.Writes = writes
		m.unsaved[p.id] = p.memory
	}
	return kind == frameMessage
}
