package fastlane

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// maxUnsent bounds what waits for a peer that does not read. Beyond it the session is closed.
	maxUnsent = 256 << 10
	// maxQuestion bounds what a door reads from a caller, and maxReply what a caller reads from a door.
	maxQuestion = headerSize + doorSize + MaxAddr
	maxReply    = 1<<16 - 1

	keyLabel = "EXPORTER-meridian-fast-lane-1"
)

// ErrRefused is in the chain of a Goodbye, which trying again will not mend.
var ErrRefused = errors.New("refused by the door")

// Session is either end of a connection, with the keys for its datagrams.
type Session struct {
	ID      uint64
	in, out seal

	conn     net.Conn
	reader   *bufio.Reader
	maxFrame int
	frame    []byte

	mu sync.Mutex
	// unsent and spare swap at each write.
	unsent, spare []byte
	flushing      bool
	flush         func()
}

func newSession(conn net.Conn, maxFrame int) *Session {
	s := &Session{conn: conn, reader: bufio.NewReaderSize(conn, 512), maxFrame: maxFrame}
	s.flush = s.flushUnsent
	return s
}

// Accept reads a Hello, after the magic. It returns the caller's address if that is a door.
func Accept(conn net.Conn) (s *Session, door string, err error) {
	s = newSession(conn, maxQuestion)
	hello, err := s.Read()
	if err == nil && hello.Kind != Hello {
		err = errors.New("a fast lane session starts with Hello")
	}
	if err == nil {
		s.in, s.out, err = deriveSeals(conn)
	}
	return s, string(hello.Body), err
}

// Welcome completes Accept.
func (s *Session) Welcome(cluster uint64) {
	s.Send(Frame{Kind: Welcome, Body: le.AppendUint64(nil, cluster)})
}

// open is the caller's side of the handshake.
func open(conn net.Conn, door string) (s *Session, cluster uint64, err error) {
	s = newSession(conn, maxReply)
	s.unsent = []byte(Magic)
	s.Send(Frame{Kind: Hello, Body: []byte(door)})
	welcome, err := s.Read()
	if err != nil {
		return nil, 0, err
	}
	cluster, ok := welcome.Number()
	if !ok || welcome.Kind != Welcome {
		return nil, 0, errors.New("it does not speak the fast lane: check the address")
	}
	s.ID = welcome.Session
	s.out, s.in, err = deriveSeals(conn)
	return s, cluster, err
}

// deriveSeals takes a key for each direction from the TLS handshake (RFC 8446, 7.5), if there was one.
func deriveSeals(conn net.Conn) (toDoor, fromDoor seal, err error) {
	secured, ok := conn.(*tls.Conn)
	if !ok {
		return seal{}, seal{}, nil
	}
	state := secured.ConnectionState()
	keys, err := state.ExportKeyingMaterial(keyLabel, nil, 32)
	if err == nil {
		toDoor, err = newSeal(keys[:16])
	}
	if err == nil {
		fromDoor, err = newSeal(keys[16:])
	}
	return toDoor, fromDoor, err
}

// Seal makes a datagram in p.
func (s *Session) Seal(p *Packet, f Frame) []byte {
	f.Session = s.ID
	return s.out.close(p, f)
}

// Open checks that a frame parsed from p belongs to this session, and unseals its body in place.
func (s *Session) Open(p *Packet, f *Frame) bool { return f.Session == s.ID && s.in.open(p, f) }

// Read returns the next frame on the connection, valid until the next call.
func (s *Session) Read() (Frame, error) {
	start, err := s.reader.Peek(3)
	if err != nil {
		return Frame{}, err
	}
	size := int(le.Uint16(start))
	if start[2] != Version {
		return Frame{}, fmt.Errorf("expected fast lane version %d, got %d: check the address and TLS, or upgrade the older side", Version, start[2])
	}
	if size < headerSize || size > s.maxFrame {
		return Frame{}, fmt.Errorf("a fast lane frame has %d to %d bytes, not %d", headerSize, s.maxFrame, size)
	}
	s.frame = slices.Grow(s.frame[:0], 2+size)[:2+size]
	if _, err := io.ReadFull(s.reader, s.frame); err != nil {
		return Frame{}, err
	}
	f, _ := Parse(s.frame[2:])
	if f.Kind == Goodbye {
		return Frame{}, fmt.Errorf("%w: %s", ErrRefused, f.Body)
	}
	return f, nil
}

// Send writes a frame to the connection, and never blocks.
func (s *Session) Send(f Frame) {
	if s.queue(f) {
		go s.flush()
	}
}

// Reply is Send for the session's reader, which saves waking another goroutine. It may block until the
// connection's deadline.
func (s *Session) Reply(f Frame) {
	if s.queue(f) {
		s.flush()
	}
}

func (s *Session) queue(f Frame) (mustFlush bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) > maxUnsent {
		_ = s.conn.SetDeadline(time.Unix(1, 0)) // This ends Read, whose caller closes.
		return false
	}
	s.unsent = s.appendFrame(s.unsent, f)
	mustFlush, s.flushing = !s.flushing, true
	return mustFlush
}

func (s *Session) appendFrame(b []byte, f Frame) []byte {
	f.Session = s.ID
	return append(f.appendHeader(le.AppendUint16(b, uint16(headerSize+len(f.Body)))), f.Body...)
}

func (s *Session) flushUnsent() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unsent) > 0 {
		s.unsent, s.spare = s.spare[:0], s.unsent
		s.mu.Unlock()
		if _, err := s.conn.Write(s.spare); err != nil {
			s.conn.Close() // Part of a frame may have gone, so nothing may follow it.
		}
		s.mu.Lock()
	}
	s.flushing = false
}

// Refuse says why the session ends, to a peer that is still reading.
func (s *Session) Refuse(why error) {
	_ = s.conn.SetWriteDeadline(time.Now().Add(time.Second))
	_, _ = s.conn.Write(s.appendFrame(nil, Frame{Kind: Goodbye, Body: []byte(why.Error())}))
}
