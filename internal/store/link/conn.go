package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/ledgerline/meridian/client/dial"
	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/store/suspicion"
	"github.com/ledgerline/meridian/internal/trust"
)

// Magic begins every connection between storage nodes.
const Magic = "MRST"

const (
	version       = 2
	maxFrameBytes = 32 << 20 // Twice the largest request that a client can send.
	maxHelloBytes = 2 << 10
	// A frame above smallFrameBytes gets its buffer only once its length divided by startDivisor
	// has arrived. So a length that is claimed and never sent costs little.
	smallFrameBytes = 64 << 10
	startDivisor    = 32
	dialTimeout     = 2 * time.Second
	// helloTimeout is long, because hanging up on a node that is merely busy looks to it like a
	// crash.
	helloTimeout = 10 * time.Second
	// stallTimeout is how long a connection may make no progress before it is given up for a new
	// one.
	stallTimeout = 30 * time.Second
	// deadPathTimeout ends a connection for messages whose data the other machine does not
	// acknowledge. Pings never fill the socket's buffer, so no write stalls. TCP would go on
	// doubling its pauses, and stay silent for up to 2 minutes after a cut had healed. With this
	// limit, no pause exceeds suspicion.DeadAfter.
	deadPathTimeout = 2 * suspicion.DeadAfter
)

// hello is the first frame from the node that dialled.
type hello struct {
	Version  int
	Cluster  uint64
	From, To uint64
	Addr     string
	// StartStamp names the sender's incarnation.
	StartStamp incarnation.Stamp `json:"Ticket"`
	Purpose    purpose
	// Barrier, if it is set, asks the recipient to attest in advance. See level1_barrier.go.
	Barrier incarnation.Stamp `json:"Bar,omitzero"`
}

// purpose is what a connection is for.
type purpose string

const (
	// forMessages is the one connection that carries all of the sender's messages.
	forMessages purpose = "messages"
	forStream   purpose = "stream"
	// forQuestion carries questions and answers in turn.
	forQuestion purpose = "question"
	// forCheck ends after the handshake, whose answer is all that the sender wants.
	forCheck purpose = "check"
)

// welcome answers a hello.
type welcome struct {
	Version       int
	Cluster, Node uint64
	// StartStamp names the incarnation that answers.
	StartStamp incarnation.Stamp `json:"Ticket"`
	// Record is what the answering node remembers of the one that dialled. If its StartStamp is not
	// the dialler's own, the dialler has been fenced.
	Record incarnation.PeerRecord `json:"Memory"`
	// LastCommand is as in Config. Nothing here reads it, but it must be sent: release 0.1.1 takes
	// a node that tells no more than 14 for release 0.1.0, and then skips its checks of that node.
	LastCommand int `json:",omitempty"`
	// TakesPieces is false from a release that needs each message in one frame. See bulk.go.
	TakesPieces bool `json:",omitempty"`
}

// Stream is a connection between two nodes that carries frames, each a length and that many bytes.
type Stream struct {
	conn  net.Conn
	in    *bufio.Reader
	hears func() bool
	mesh  *Mesh
	// peer is the node at the other end, and remote is its incarnation.
	peer   *peer
	remote incarnation.Incarnation
	// remoteAddr is where the other end said that it listens, if it was the one that dialled.
	remoteAddr string
	// takesPieces is as in the other end's welcome, if this end dialled.
	takesPieces bool
	// chargedBytes is the size of the last frame, which counts against the connection's limit.
	chargedBytes int
}

func appendFrame(to, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(to, uint32(len(body))), body...)
}

// readFrame reads one frame. Its memory counts against the connection's limit until the next one is
// asked for, and so also while its receiver waits to hand it on.
func (s *Stream) readFrame(limit uint32) ([]byte, error) {
	port.Charge(s.conn, -s.chargedBytes)
	s.chargedBytes = 0
	var head [4]byte
	if _, err := io.ReadFull(s.in, head[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(head[:])
	if size > limit {
		return nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, limit)
	}
	s.chargedBytes = int(size)
	port.Charge(s.conn, s.chargedBytes)
	var start []byte
	if size > smallFrameBytes {
		start = make([]byte, size/startDivisor)
	}
	if _, err := io.ReadFull(s.in, start); err != nil {
		return nil, err
	}
	body := make([]byte, size)
	copy(body, start)
	if _, err := io.ReadFull(s.in, body[len(start):]); err != nil {
		return nil, err
	}
	return body, nil
}

// Send writes one frame.
func (s *Stream) Send(body []byte) error {
	frame := make([]byte, 0, 4+frameHeadBytes+len(body))
	s.mesh.mu.Lock()
	frame = s.mesh.appendStamped(frame, s.peer, frameMessage, body)
	s.peer.told = s.mesh.stamp.Writes
	s.mesh.mu.Unlock()
	return s.write(frame)
}

func (s *Stream) write(frames []byte) error {
	s.mesh.Dialer.Machine.ExitIfPutBack()
	_ = s.conn.SetWriteDeadline(time.Now().Add(stallTimeout))
	_, err := s.conn.Write(frames)
	return err
}

// Receive reads one frame.
func (s *Stream) Receive() ([]byte, error) {
	_, body, err := s.receiveFrame()
	return body, err
}

func (s *Stream) receiveFrame() (kind byte, body []byte, err error) {
	frame, err := s.receive(maxFrameBytes, stallTimeout)
	if err != nil {
		return 0, nil, err
	}
	return s.mesh.hear(s, frame)
}

func (s *Stream) receive(limit uint32, timeout time.Duration) ([]byte, error) {
	_ = s.conn.SetReadDeadline(time.Now().Add(timeout))
	body, err := s.readFrame(limit)
	if err == nil && !s.hears() {
		err = errCutOff
	}
	return body, err
}

var (
	errCutOff = errors.New("the other node is cut off")
	errBanned = errors.New("the other node was given up when its ranges were rebuilt")
	errFenced = errors.New(
		"the other process has been superseded by a later incarnation of its node")
)

// Close ends the stream.
func (s *Stream) Close() { _ = s.conn.Close() }

func (s *Stream) sendJSON(prefix string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.write(appendFrame([]byte(prefix), body))
}

func (s *Stream) receiveJSON(value any) error {
	body, err := s.receive(maxHelloBytes, helloTimeout)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}

// Open makes a stream to another node, where Config.Stream receives it.
func (m *Mesh) Open(ctx context.Context, to uint64) (*Stream, error) {
	return m.dial(ctx, to, forStream)
}

func (m *Mesh) dial(ctx context.Context, to uint64, why purpose) (*Stream, error) {
	m.mu.Lock()
	p := m.peer(to)
	addr := p.addr
	barrier := m.barrier
	m.mu.Unlock()
	if m.isBanned(p) {
		return nil, errBanned
	}
	if addr == "" {
		return nil, fmt.Errorf("the address of node %d is unknown", to)
	}
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := m.Dialer.Dial(dialCtx, addr)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if why == forMessages {
		dial.EndIfUnacknowledged(conn, deadPathTimeout)
		dial.LimitUnsent(conn, maxUnsentBytes)
	}
	// Little ever comes back to the node that dialled, and there are hundreds of these buffers.
	s := &Stream{conn: conn, in: bufio.NewReaderSize(conn, 64), mesh: m, peer: p}
	s.hears = func() bool { return m.Dialer.Machine.Hears(addr) }
	var answer welcome
	err = s.sendJSON(Magic, hello{
		version, m.Cluster, m.Node, to, m.Addr, m.startStamp, why, barrier,
	})
	if err == nil {
		err = s.receiveJSON(&answer)
	}
	if err == nil {
		err = m.checkHolder(conn, answer.Node)
	}
	if err == nil {
		err = m.checkWelcome(p, answer)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	m.noteBarrier(p, barrier, answer.Record)
	s.remote = answer.StartStamp.Incarnation
	s.takesPieces = answer.TakesPieces
	return s, nil
}

// refuse returns an error that will not mend by itself, and logs at most one such error a minute.
func (m *Mesh) refuse(format string, args ...any) error {
	err := fmt.Errorf(format, args...)
	m.refusals.Do(func() { slog.Warn("refused a storage node", "why", err) })
	return err
}

// checkHolder keeps one storage node from passing for another.
func (m *Mesh) checkHolder(conn net.Conn, node uint64) error {
	other := trust.CallerOf(conn)
	if other.Name == "" {
		return nil
	}
	holder, err := m.HolderOf(m.ctx, node)
	if err == nil && holder != "" && holder != other.Name {
		return m.refuse("%s may not speak for node %d, which belongs to %s", other, node, holder)
	}
	return err
}

// checkWelcome compares what a peer remembers of this node with this node's disk. The outcome is
// that the peer has attested the disk, has exposed it as old, or has shown that this process is
// superseded.
func (m *Mesh) checkWelcome(p *peer, answer welcome) error {
	switch {
	case answer.Version != version:
		return m.refuse("node %d speaks version %d, and this one %d: upgrade the older",
			p.id, answer.Version, version)
	case answer.Cluster != m.Cluster:
		return m.refuse("node %d's address is held by a node of cluster %d: check its --addr",
			p.id, answer.Cluster)
	case answer.Node != p.id:
		return fmt.Errorf("node %d's address now belongs to node %d", p.id, answer.Node)
	}
	if _, admitted := m.admit(p, answer.StartStamp, ""); !admitted {
		return errFenced
	}
	if answer.Record.StartStamp != m.startStamp {
		latest := answer.Record.Fence()
		// This process's own barrier is also signed and later, but proves no rival.
		isRival := latest.Incarnation.Run != m.History.Current.Run &&
			latest.Incarnation.Supersedes(m.History.Current)
		if !m.History.Secret.Signed(latest) || !isRival {
			return m.refuse("node %d claims a later incarnation of this node, with no proof", p.id)
		}
		m.Superseded(latest.Incarnation)
		return fmt.Errorf("node %d has fenced this process", p.id)
	}
	m.mu.Lock()
	told := p.told
	m.mu.Unlock()
	history := m.History
	history.Secret = p.secret
	err := history.Check(answer.Record.Last, told)
	if errors.Is(err, incarnation.ErrOldDisk) {
		m.Exposed(fmt.Errorf("node %d has proof that %w", p.id, err))
		return err
	}
	if err != nil {
		return m.refuse("node %d claims to remember a write of this node, but %w", p.id, err)
	}
	if !p.attested.Swap(true) {
		m.Attested(p.id)
	}
	return nil
}

// answerHello answers the hello on a connection that another node made.
func (m *Mesh) answerHello(ctx context.Context, conn net.Conn) (*Stream, hello, error) {
	var h hello
	if caller := trust.CallerOf(conn); !caller.Is(trust.Store) {
		return nil, h, fmt.Errorf("%s is no storage node", caller)
	}
	s := &Stream{conn: conn, in: bufio.NewReader(conn), mesh: m}
	s.hears = func() bool { return h.Addr == "" || m.Dialer.Machine.Hears(h.Addr) }
	if err := s.receiveJSON(&h); err != nil {
		return nil, h, err
	}
	if !s.hears() {
		return nil, h, errCutOff
	}
	if err := m.checkHolder(conn, h.From); err != nil {
		return nil, h, err
	}
	answer := welcome{Version: version, Cluster: m.Cluster, Node: m.Node, StartStamp: m.startStamp}
	answer.LastCommand = m.LastCommand
	answer.TakesPieces = true
	if h.Version != version || h.Cluster != m.Cluster || h.To != m.Node || h.From == m.Node {
		_ = s.sendJSON("", answer) // It tells the other node what is wrong.
		return nil, h, fmt.Errorf("node %d wanted another node or version", h.From)
	}
	m.mu.Lock()
	s.peer = m.peer(h.From)
	m.shareBacklog(s.peer, trust.CallerOf(conn).Name)
	m.mu.Unlock()
	if m.isBanned(s.peer) {
		return nil, h, errBanned // Any answer would attest its disk.
	}
	s.remote = h.StartStamp.Incarnation
	s.remoteAddr = h.Addr
	var admitted bool
	answer.Record, admitted = m.admit(s.peer, h.StartStamp, h.Addr)
	if !admitted {
		_ = s.sendJSON("", answer) // It tells the other process to stop.
		return nil, h, errFenced
	}
	answer.Record.Barrier = m.raiseBarrier(s.peer, s.remote, h.Barrier)
	err := m.syncFence(ctx, s.peer, fence{s.remote, answer.Record.Barrier.Incarnation})
	if err != nil {
		return nil, h, err
	}
	if (h.Purpose == forStream || h.Purpose == forQuestion) && !s.peer.attested.Load() {
		// This end sends stamps on a stream too. They would replace the one that the peer
		// remembers, so that one must be checked first.
		check, err := m.dial(ctx, h.From, forCheck)
		if err != nil {
			return nil, h, err
		}
		check.Close()
	}
	return s, h, s.sendJSON("", answer)
}
