// Package link connects storage nodes. Each has one connection to every node that it talks to,
// however many ranges they share, and judges that node's life by it. Messages may be lost, and are
// opaque here.
//
// Every frame carries its sender's stamp. The receiver drops the frames of an incarnation that it
// has fenced, and remembers the last stamp of the others, which is how a node that returns with an
// older disk is found out. Package incarnation has the rules.
package link

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/suspicion"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// PingInterval is how often Watch must be called.
	PingInterval = time.Second
	// startupTime is how long a node that has just registered has to make itself heard.
	startupTime = 5 * time.Second
	redialPause = 50 * time.Millisecond
	// maxQueuedBytes bounds what waits for one node. Beyond it messages are dropped, and Raft sends
	// them again.
	maxQueuedBytes = 16 << 20
	// keptQueueBytes is the largest buffer that is reused for the next write.
	keptQueueBytes = 64 << 10
)

// A frame begins with the count of writes and the signature from the sender's stamp. Then comes one
// of these kinds, and for a message its bytes.
const (
	framePing = iota // The sender is watching the receiver, and wants to hear from it.
	framePong
	frameMessage
	// These carry one message in several frames. See bulk.go.
	frameFirstPiece
	frameNextPiece
	frameLastPiece

	frameHeadBytes = 8 + incarnation.SignatureBytes + 1
)

// Config is a node's end of the mesh.
type Config struct {
	Dialer        port.Dialer
	Cluster, Node uint64
	Addr          string
	// History is this node's own, and Records is what its disk remembers about the others.
	History incarnation.History
	Records map[uint64]incarnation.PeerRecord
	// Grace is added to the time that other nodes have to be heard from, after this one starts.
	Grace time.Duration
	// LastCommand is the highest number of a command in a range's log that this node can apply.
	LastCommand int

	// IsBulk says that other messages may overtake this one. Those for which it is true keep their
	// order, and so do the rest. It may be nil.
	IsBulk func(message []byte) bool
	// Receive takes a message. While it blocks, nothing more is read from that node. Here and in
	// Stream and Sync, ctx ends if this side closes the connection, and trust.CallerFrom finds the
	// other node's certificate in it.
	Receive func(ctx context.Context, from uint64, message []byte) error
	// Stream serves a stream that another node opened, which is closed when it returns.
	Stream func(ctx context.Context, from uint64, s *Stream) error
	// Answer answers a question that another node has put with Ask. It may be nil.
	Answer func(ctx context.Context, from uint64, question []byte) ([]byte, error)
	// Resumed is called before Receive is given the first message after a break: on a new
	// connection from a node that has been heard before, or after a silence for which it could be
	// taken for dead. It may be nil.
	Resumed func(ctx context.Context, from uint64)
	// HolderOf names the certificate that may speak for a node, or is "" if any may. It is asked
	// only under TLS.
	HolderOf func(ctx context.Context, node uint64) (string, error)
	// Sync returns once all that Unsaved has to hand out is on the disk.
	Sync func(ctx context.Context, from uint64) error
	// Attested is called once for each node that has fenced this one's earlier incarnations, and
	// remembers no write that the disk lacks.
	Attested func(node uint64)
	// AttestedInAdvance is called for each node that has done the same for the first incarnation of
	// a later generation.
	AttestedInAdvance func(node, generation uint64)
	// Exposed is called when another node proves that this one's disk is old, and Superseded when
	// it proves that a later incarnation exists.
	Exposed    func(evidence error)
	Superseded func(by incarnation.Incarnation)
}

// Mesh is one node's links to all others. It is safe for concurrent use.
type Mesh struct {
	Config
	ctx        context.Context
	startStamp incarnation.Stamp
	graceEnds  time.Duration
	running    sync.WaitGroup
	refusals   rate.Sometimes

	mu    sync.Mutex
	peers map[uint64]*peer
	// stamp goes on every frame, signed anew for each peer. It is the start stamp until the node
	// has made a promise.
	stamp incarnation.Stamp
	// barrier is zero until the node learns of a generation that is later than its incarnation's.
	// See level1_barrier.go.
	barrier incarnation.Stamp
	// unsaved is the records that have changed since they were last handed out to be stored.
	unsaved map[uint64]incarnation.PeerRecord
	// backlogs is by the name of a certificate.
	backlogs map[string]*backlog
}

type peer struct {
	id uint64
	// attested says that this process has checked its disk against what the peer remembers.
	attested atomic.Bool
	wake     chan struct{}
	// secret signs the stamps that this peer is sent.
	secret incarnation.Secret

	// The rest is guarded by Mesh.mu.
	addr   string
	record incarnation.PeerRecord
	// synced is the fence for this peer that is known to be on the disk.
	synced fence
	// storedBarrier is the last barrier of this node that the peer has stored, and offeringBarrier
	// says that a goroutine is offering it a later one.
	storedBarrier   incarnation.Stamp
	offeringBarrier bool
	// stamp is the last that was signed for the peer.
	stamp incarnation.Stamp
	// told is the highest count of writes that this process has put on a connection to the peer.
	told  uint64
	queue []byte
	bulk  bulkQueue
	// writingBytes have left the queues, and are being written. backlogBytes is what the three
	// together have added to backlog.
	writingBytes int
	backlogBytes int
	backlog      *backlog
	// movedAt is backlog.added as it was when backlogBytes last fell, or was last small.
	movedAt uint64
	// hangUp ends the connection that the queue is emptied into, or the attempt to make one.
	// sendingTo is the incarnation at its other end, once that is known.
	hangUp    context.CancelFunc
	sendingTo incarnation.Incarnation
	// sending says that a goroutine empties the queue.
	sending bool
	// idle is the connections that AskOften has kept for the next question. Some may have ended.
	idle []*Stream
	// inbound is the connection that its messages come on.
	inbound *Stream
	heardAt time.Duration
	// hungUp says that inbound was closed while the peer was watched, which shows a crash sooner
	// than silence does. watched says that this node pings the peer, and pinged that the peer has
	// pinged this node.
	hungUp  bool
	watched bool
	pinged  bool
	// banned says that nothing is sent to the peer or taken from it, in any incarnation.
	banned bool
}

// New returns a mesh that works until ctx ends.
func New(ctx context.Context, config Config) *Mesh {
	startStamp := config.History.Secret.Sign(config.History.Current, 0)
	return &Mesh{
		Config: config, ctx: ctx, startStamp: startStamp, stamp: startStamp,
		graceEnds: config.Dialer.Machine.Now() + config.Grace,
		refusals:  rate.Sometimes{Interval: time.Minute},
		peers:     map[uint64]*peer{}, unsaved: map[uint64]incarnation.PeerRecord{},
		backlogs: map[string]*backlog{},
	}
}

func (m *Mesh) peer(node uint64) *peer {
	p := m.peers[node]
	if p == nil {
		p = &peer{id: node, wake: make(chan struct{}, 1), record: m.Records[node]}
		p.heardAt = max(m.Dialer.Machine.Now(), m.graceEnds)
		p.backlog = new(backlog)
		p.secret = m.History.Secret.For(node)
		m.peers[node] = p
	}
	return p
}

// SetAddr says where a node listens. That node has evidently started, so Config.Grace no longer
// excuses its silence.
func (m *Mesh) SetAddr(node uint64, addr string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peer(node)
	now := m.Dialer.Machine.Now()
	// A node that is being heard has said where it is, and the coordinator's list may be older.
	if heard := p.inbound != nil && now-p.heardAt <= suspicion.DeadAfter; !heard || addr == "" {
		p.moveTo(addr)
	}
	p.heardAt = min(p.heardAt, now+startupTime)
}

// moveTo gives up the connection to an earlier address, which a machine that has lost power would
// never reset.
func (p *peer) moveTo(addr string) {
	if addr != p.addr && p.hangUp != nil {
		p.hangUp()
	}
	p.addr = addr
}

// Introduce makes a node known, so that Watch asks whether it is wanted.
func (m *Mesh) Introduce(node uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peer(node)
}

// Call connects to a node now, if there is no connection to it.
func (m *Mesh) Call(node uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.enqueue(m.peer(node), framePong, nil)
}

// PresumeDead saves waiting out the silence of a node that others have long stopped hearing. It has
// no effect on one that is connected, and ends with the node's first frame.
func (m *Mesh) PresumeDead(node uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peer(node)
	p.hungUp = p.hungUp || p.inbound == nil
}

// Ban stops all messages to and from a node, in any incarnation.
func (m *Mesh) Ban(node uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peer(node)
	p.banned = true
	p.hungUp = true
	p.moveTo("")
}

func (m *Mesh) isBanned(p *peer) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return p.banned
}

// Wrote sets the stamp that frames carry from now on.
func (m *Mesh) Wrote(stamp incarnation.Stamp) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stamp = stamp
}

// Stamp returns the stamp for the coordinator. It has the same count of writes that frames carry.
func (m *Mesh) Stamp() incarnation.Stamp {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stamp
}

// LastStampOf returns the last stamp that another node has sent, which is zero if there is none.
func (m *Mesh) LastStampOf(node uint64) incarnation.Stamp {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.peers[node]; p != nil {
		return p.record.Last
	}
	return m.Records[node].Last
}

// Unsaved visits the records of other nodes that have changed since the last call.
func (m *Mesh) Unsaved(visit func(node uint64, memory incarnation.PeerRecord)) {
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
	return node == m.Node || (m.peers[node] != nil && m.peers[node].addr != "")
}

// Silence is how long a watched node has not been heard from, and whether it should be taken for
// dead.
func (m *Mesh) Silence(node uint64, now time.Duration) (time.Duration, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.peer(node)
	return max(now-p.heardAt, 0), p.hungUp || now-p.heardAt > suspicion.DeadAfter
}

// Watch pings the nodes that are wanted, and answers those that watch this one.
func (m *Mesh) Watch(wanted func(node uint64) bool) {
	now := m.Dialer.Machine.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	for node, p := range m.peers {
		p.watched = wanted(node)
		if p.watched {
			m.enqueue(p, framePing, nil)
			m.offerBarrier(p)
			continue
		}
		if p.pinged {
			m.enqueue(p, framePong, nil)
		}
		// Nothing was asked of it, so its silence means nothing.
		p.heardAt = now
		p.hungUp = false
		p.pinged = false
	}
}

// Send queues a message and returns at once. The caller must not change the message afterwards.
func (m *Mesh) Send(to uint64, message []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.enqueue(m.peer(to), frameMessage, message)
}

// SendWithPing queues a message that leaves with the next frame, and so costs no write of its own.
func (m *Mesh) SendWithPing(to uint64, message []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.addFrame(m.peer(to), frameMessage, message)
}

// addFrame returns false if the frame was dropped.
func (m *Mesh) addFrame(p *peer, kind byte, message []byte) bool {
	if p.banned || len(p.queue) > maxQueuedBytes || m.ctx.Err() != nil {
		return false
	}
	if kind == frameMessage && m.mustYield(p, message) {
		p.bulk.add(message)
	} else {
		p.queue = m.appendStamped(p.queue, p, kind, message)
	}
	p.countBacklog()
	m.shed(p.backlog)
	return true
}

func (m *Mesh) enqueue(p *peer, kind byte, message []byte) {
	added := m.addFrame(p, kind, message)
	if !added {
		return
	}
	if !p.sending {
		p.sending = true
		ctx, cancel := context.WithCancel(m.ctx)
		p.hangUp = cancel
		m.running.Go(func() { m.send(ctx, p) })
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// appendStamped adds a whole frame. The caller holds m.mu.
func (m *Mesh) appendStamped(to []byte, p *peer, kind byte, body []byte) []byte {
	to = binary.BigEndian.AppendUint32(to, uint32(frameHeadBytes+len(body)))
	return append(m.appendHead(to, p, kind), body...)
}

// appendHead begins a frame. The caller holds m.mu.
func (m *Mesh) appendHead(to []byte, p *peer, kind byte) []byte {
	if p.stamp.Writes != m.stamp.Writes {
		p.stamp = p.secret.Sign(m.stamp.Incarnation, m.stamp.Writes)
	}
	to = binary.BigEndian.AppendUint64(to, p.stamp.Writes)
	to = append(to, p.stamp.Signature[:]...)
	return append(to, kind)
}

// send empties a node's queue for as long as one connection lasts.
func (m *Mesh) send(ctx context.Context, p *peer) {
	s, err := m.dial(ctx, p.id, forMessages)
	if err == nil {
		err = m.pump(ctx, p, s)
	} else {
		if errors.Is(err, syscall.ECONNREFUSED) && m.Dialer.Machine.Now() >= m.graceEnds {
			m.PresumeDead(p.id)
		}
		time.Sleep(redialPause)
	}
	slog.Debug("no link", "node", m.Node, "to", p.id, "why", err)
	m.mu.Lock()
	defer m.mu.Unlock()
	p.sending = false
	p.queue = nil
	p.bulk.drop()
	p.writingBytes = 0
	p.countBacklog()
	p.hangUp()
	p.hangUp = nil
	p.sendingTo = incarnation.Incarnation{}
}

func (m *Mesh) pump(ctx context.Context, p *peer, s *Stream) error {
	ctx, cancel := context.WithCancel(ctx)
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
		frames = frames[:0]
		frames, p.queue = p.queue, frames
		frames = m.appendBulk(frames, p, s.takesPieces)
		hasMore := p.bulk.bytes > 0
		p.writingBytes = len(frames)
		p.countBacklog()
		p.told = m.stamp.Writes
		p.sendingTo = s.remote
		fenced := s.remote != p.record.StartStamp.Incarnation
		m.mu.Unlock()
		if fenced {
			return errFenced
		}
		if len(frames) > 0 {
			if err := s.write(frames); err != nil {
				return err
			}
		}
		if cap(frames) > keptQueueBytes {
			frames = nil
			m.mu.Lock()
			p.writingBytes = 0
			p.countBacklog()
			m.mu.Unlock()
		}
		if hasMore {
			continue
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
	ctx, cancel := context.WithCancel(trust.WithCaller(m.ctx, trust.CallerOf(conn)))
	defer cancel()
	port.CancelOnClose(conn, cancel)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	s, h, err := m.answerHello(ctx, conn)
	if err == nil && h.Purpose == forStream {
		err = m.Stream(ctx, h.From, s)
	} else if err == nil && h.Purpose == forQuestion && m.Answer != nil {
		err = m.answerQuestions(ctx, s)
	} else if err == nil && h.Purpose == forMessages {
		err = m.listen(ctx, s)
	}
	if err != nil {
		slog.Debug("link ended", "node", m.Node, "from", h.From, "why", err)
	}
}

// admit accepts an incarnation of a peer unless it is fenced, and returns what is remembered of the
// peer. From this moment, nothing more is heard from any earlier incarnation. addr may be empty.
func (m *Mesh) admit(
	p *peer, startStamp incarnation.Stamp, addr string,
) (incarnation.PeerRecord, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	earlier := p.record.StartStamp.Incarnation
	if !p.record.Admit(startStamp) {
		slog.Debug("refused a fenced incarnation", "node", m.Node, "of", p.id)
		return p.record, false
	}
	if addr != "" {
		p.moveTo(addr)
	}
	if earlier != startStamp.Incarnation {
		m.unsaved[p.id] = p.record
	}
	if p.sendingTo != (incarnation.Incarnation{}) && p.sendingTo != startStamp.Incarnation {
		p.hangUp()
	}
	return p.record, true
}

// fence is the part of a peer's record that says which incarnations are admitted.
type fence struct{ startStamp, barrier incarnation.Incarnation }

// syncFence returns once the fence that admitted an incarnation is on the disk.
func (m *Mesh) syncFence(ctx context.Context, p *peer, admitted fence) error {
	m.mu.Lock()
	synced := p.synced == admitted
	m.mu.Unlock()
	if synced {
		return nil
	}
	if err := m.Sync(ctx, p.id); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	p.synced = admitted
	return nil
}

// listen delivers a peer's messages until its connection ends.
func (m *Mesh) listen(ctx context.Context, s *Stream) error {
	m.mu.Lock()
	p := s.peer
	if s.remote != p.record.StartStamp.Incarnation {
		m.mu.Unlock()
		return errFenced
	}
	if p.inbound != nil {
		go p.inbound.Close() // Under TLS this can wait for a peer that hangs.
	}
	p.inbound = s
	isResuming := p.record.Last != (incarnation.Stamp{})
	// A node that has just started should not wait for the next round to hear of this one.
	m.enqueue(p, framePong, nil)
	m.mu.Unlock()
	waitingSince := m.Dialer.Machine.Now()
	var pieces assembly
	for {
		kind, message, err := pieces.receiveFrom(s)
		if errors.Is(err, errCutOff) {
			continue
		}
		isResuming = isResuming || m.Dialer.Machine.Now()-waitingSince > suspicion.DeadAfter
		if err == nil && kind == frameMessage {
			if isResuming && m.Resumed != nil {
				m.Resumed(ctx, p.id)
			}
			isResuming = false
			err = m.Receive(ctx, p.id, message)
		}
		waitingSince = m.Dialer.Machine.Now()
		if err != nil {
			m.mu.Lock()
			defer m.mu.Unlock()
			if p.inbound == s {
				p.inbound = nil
				p.hungUp = p.watched
			}
			return err
		}
	}
}

// hear notes a frame, and returns its kind and body unless its sender has been fenced.
func (m *Mesh) hear(s *Stream, frame []byte) (kind byte, body []byte, err error) {
	if len(frame) < frameHeadBytes {
		return 0, nil, io.ErrUnexpectedEOF
	}
	stamp := incarnation.Stamp{Incarnation: s.remote, Writes: binary.BigEndian.Uint64(frame)}
	copy(stamp.Signature[:], frame[8:])
	kind = frame[frameHeadBytes-1]
	now := m.Dialer.Machine.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	p := s.peer
	if p.banned {
		return 0, nil, errBanned
	}
	before := p.record.Last
	if !p.record.Hear(stamp) {
		slog.Debug("dropped a frame of a fenced incarnation", "node", m.Node, "of", p.id)
		return 0, nil, errFenced
	}
	if p.record.Last != before {
		m.unsaved[p.id] = p.record
	}
	if s == p.inbound {
		p.heardAt = now
		p.hungUp = false
		p.pinged = p.pinged || kind == framePing
		// An old list may have replaced the address while the node was not being heard. No new
		// list is fetched for a node that is heard, so nothing else would put that right.
		if p.addr != "" && s.remoteAddr != "" {
			p.moveTo(s.remoteAddr)
		}
	}
	return kind, frame[frameHeadBytes:], nil
}
