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

	"github.com/ledgerline/meridian/internal/trust"
)

// Magic begins every connection between storage nodes.
const Magic = "MRST"

const (
	version       = 1
	maxFrameBytes = 32 << 20 // Twice the largest request that a client can send.
	maxHelloBytes = 1 << 10
	dialTimeout   = 2 * time.Second
	// helloTimeout is long, because hanging up on a node that is merely busy looks to it like a crash.
	helloTimeout = 10 * time.Second
	// patience is how long a connection may make no progress before it is given up for a new one.
	patience = 30 * time.Second
)

// hello is the first frame from the node that dialled.
type hello struct {
	Version  int
	Cluster  uint64
	From, To uint64
	Addr     string
	// Started is the sender's run, and the count of writes that it found on its disk.
	Started Memory
	// SpellWrites is the count at which its spell began.
	SpellWrites uint64
	// Stream asks for a connection of its own, instead of the one that carries the sender's messages.
	Stream bool
}

// welcome answers a hello.
type welcome struct {
	Version       int
	Cluster, Node uint64
	// Writes is set if the receiver has been told of more writes than the sender found on its disk.
	Writes uint64
}

// Stream is a connection between two nodes that carries frames, each a length and that many bytes.
type Stream struct {
	conn  net.Conn
	in    *bufio.Reader
	hears func() bool
}

func appendFrame(to, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(to, uint32(len(body))), body...)
}

func readFrame(in io.Reader, limit uint32) ([]byte, error) {
	var head [4]byte
	if _, err := io.ReadFull(in, head[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(head[:])
	if size > limit {
		return nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, limit)
	}
	body := make([]byte, size)
	_, err := io.ReadFull(in, body)
	return body, err
}

// Send writes one frame.
func (s *Stream) Send(body []byte) error { return s.write(appendFrame(nil, body)) }

func (s *Stream) write(frames []byte) error {
	_ = s.conn.SetWriteDeadline(time.Now().Add(patience))
	_, err := s.conn.Write(frames)
	return err
}

// Receive reads one frame.
func (s *Stream) Receive() ([]byte, error) { return s.receive(maxFrameBytes, patience) }

func (s *Stream) receive(limit uint32, timeout time.Duration) ([]byte, error) {
	_ = s.conn.SetReadDeadline(time.Now().Add(timeout))
	body, err := readFrame(s.in, limit)
	if err == nil && !s.hears() {
		err = errCutOff
	}
	return body, err
}

var errCutOff = errors.New("the other node is cut off")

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
func (m *Mesh) Open(ctx context.Context, to uint64) (*Stream, error) { return m.dial(ctx, to, true) }

func (m *Mesh) dial(ctx context.Context, to uint64, stream bool) (*Stream, error) {
	m.mu.Lock()
	p := m.peer(to)
	addr := p.addr
	m.mu.Unlock()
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
	// Little ever comes back to the node that dialled, and there are hundreds of these buffers.
	s := &Stream{conn, bufio.NewReaderSize(conn, 64), func() bool { return m.Dialer.Machine.Hears(addr) }}
	var answer welcome
	if err = s.sendJSON(Magic, hello{version, m.Cluster, m.Node, to, m.Addr, m.started, m.Spell.Writes, stream}); err == nil {
		err = s.receiveJSON(&answer)
	}
	if err == nil {
		err = m.checkHolder(conn, answer.Node)
	}
	if err == nil {
		err = m.weigh(p, answer)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// refuse is for what will not mend by itself, and so is worth a warning now and then.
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

// weigh takes what another node remembers of this one as evidence about this one's disk.
func (m *Mesh) weigh(p *peer, answer welcome) error {
	switch {
	case answer.Version != version:
		return m.refuse("node %d speaks version %d, and this one %d: upgrade the older", p.id, answer.Version, version)
	case answer.Cluster != m.Cluster:
		return m.refuse("node %d's address is held by a node of cluster %d: check its --addr", p.id, answer.Cluster)
	case answer.Node != p.id:
		p.vouched.Store(true) // Whatever it remembered went with its disk: there is nothing to wait for.
		return fmt.Errorf("node %d's address now belongs to node %d", p.id, answer.Node)
	case answer.Writes > 0:
		err := fmt.Errorf("node %d was told of write %d, but the disk ended at %d", p.id, answer.Writes, m.Spell.Writes)
		m.Exposed(err)
		return err
	}
	p.vouched.Store(true)
	return nil
}

// greet answers the hello on a connection that another node made.
func (m *Mesh) greet(conn net.Conn) (*Stream, hello, error) {
	var h hello
	if caller := trust.CallerOf(conn); !caller.Is(trust.Store) {
		return nil, h, fmt.Errorf("%s is no storage node", caller)
	}
	s := &Stream{conn, bufio.NewReader(conn), func() bool { return h.Addr == "" || m.Dialer.Machine.Hears(h.Addr) }}
	if err := s.receiveJSON(&h); err != nil {
		return nil, h, err
	}
	if !s.hears() {
		return nil, h, errCutOff
	}
	if err := m.checkHolder(conn, h.From); err != nil {
		return nil, h, err
	}
	answer := welcome{Version: version, Cluster: m.Cluster, Node: m.Node}
	meant := h.Version == version && h.Cluster == m.Cluster && h.To == m.Node
	if meant {
		answer.Writes = m.meet(h)
	}
	if err := s.sendJSON("", answer); err != nil {
		return nil, h, err
	}
	if !meant || answer.Writes > 0 {
		return nil, h, fmt.Errorf("node %d wanted another node, or has an old disk", h.From)
	}
	return s, h, nil
}
