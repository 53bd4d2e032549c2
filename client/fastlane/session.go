package fastlane

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// maxUnsent is the most bytes that may wait for a peer that does not read. Beyond it the
	// session is ended.
	maxUnsent = 64 << 10
	// maxKeptBuffer is the largest buffer in bytes that a charged session keeps while it is idle.
	maxKeptBuffer = 2 << 10
	// These bound the size in bytes of a frame on a connection, from a caller and from a frontend.
	// A gateway is allowed little, so that it cannot make a frontend allocate much.
	maxCallerFrame   = headerSize + frontendSize + MaxAddr
	maxFrontendFrame = 1<<16 - 1

	// MaxReport bounds the body of a Report, which only another frontend may send.
	MaxReport = 4 << 10

	// keyLabel selects the datagram keys among those that TLS can export.
	keyLabel = "EXPORTER-meridian-fast-lane-1"
)

// ErrRefused is wrapped in the error for a Goodbye frame, and for a port that turns a caller away.
var ErrRefused = errors.New("refused by the frontend")

// Session is either end of a connection, with the keys for its datagrams.
type Session struct {
	ID uint64
	// Features is set by a frontend before it calls Welcome. The caller learns it from that frame.
	Features Features
	// WantsCalls tells a frontend that the caller would like to make calls.
	WantsCalls bool
	// WantsErrands tells a member that the caller would send Lookups as datagrams.
	WantsErrands bool
	// WantsLeaderClock tells a member that the caller reads the longer PollReply.
	WantsLeaderClock bool
	// WantsZones tells a frontend that the caller reads zones in a roster.
	WantsZones bool
	// WantsAddresses tells a frontend to set Addresses, which the Welcome then takes to the caller.
	WantsAddresses bool
	Addresses      []string
	// WantsFounding tells a frontend to set Founding, which the Welcome then takes to the caller.
	WantsFounding bool
	Founding      uint64
	// WantsCheckIns tells a frontend that the caller would send a CheckIn in place of a Check.
	WantsCheckIns bool
	// WantsLingering tells a frontend that the caller's batches can linger.
	WantsLingering bool
	// OnlyCalls tells a frontend that a gateway has this session beside one that a ticket has
	// opened. It says so with FeatureTickets in its Hello.
	OnlyCalls bool
	// Charge, if a frontend sets it before Welcome, hears of each change in the bytes that wait to
	// be sent. It may close the connection.
	Charge func(bytes int)
	// MustProve tells the caller that the frontend's answers cannot be believed without a proof.
	MustProve bool
	// in and out are the keys for the datagrams that this end receives and sends.
	in, out seal
	// lookupKey is set if a ticket has opened the session, and conn is then nil.
	lookupKey []byte

	conn     net.Conn
	reader   *bufio.Reader
	maxFrame int
	// frame is the buffer for the frame that Read returned last.
	frame []byte

	mu sync.Mutex
	// Frames are appended to unsent while a write of spare is in progress, and then the two swap.
	unsent, spare []byte
	// flushing says that some goroutine is writing, and will also write what is appended.
	flushing bool
	// flush is the method value of flushUnsent, which is made once to save an allocation.
	flush func()
}

func newSession(conn net.Conn, maxFrame int) *Session {
	s := &Session{conn: conn, reader: bufio.NewReaderSize(conn, 512), maxFrame: maxFrame}
	s.flush = s.flushUnsent
	return s
}

// Accept is the frontend's side of the handshake. It reads a Hello from a connection whose magic
// has been consumed, and returns the caller's address if that is a frontend. It returns a Session
// even with an error, so that Refuse can tell the caller why.
func Accept(conn net.Conn) (s *Session, frontend string, err error) {
	s = newSession(conn, maxCallerFrame)
	hello, err := s.Read()
	if err == nil && hello.Kind != Hello {
		err = errors.New("a fast lane session starts with Hello")
	}
	s.WantsCalls = Features(hello.Serial)&FeatureCalls != 0
	s.WantsErrands = Features(hello.Serial)&FeatureLookupErrands != 0
	s.WantsLeaderClock = Features(hello.Serial)&FeatureLeaderClock != 0
	s.WantsAddresses = Features(hello.Serial)&FeatureAddresses != 0
	s.WantsFounding = Features(hello.Serial)&FeatureFounding != 0
	s.WantsZones = Features(hello.Serial)&FeatureZones != 0
	s.WantsCheckIns = Features(hello.Serial)&FeatureCheckIns != 0
	if s.WantsCheckIns {
		s.maxFrame = headerSize + MaxCheckIn
	}
	s.WantsLingering = Features(hello.Serial)&FeatureLingering != 0
	s.OnlyCalls = Features(hello.Serial)&FeatureTickets != 0
	if s.WantsCalls {
		s.maxFrame = headerSize + MaxCall
	}
	if len(hello.Body) > 0 {
		s.maxFrame = headerSize + MaxReport
	}
	if err == nil {
		s.in, s.out, err = deriveSeals(conn)
	}
	return s, string(hello.Body), err
}

// Welcome completes the handshake that Accept began. Set ID and Features first.
func (s *Session) Welcome(cluster uint64) {
	body := le.AppendUint64(nil, cluster)
	if s.Founding != 0 {
		s.Features |= FeatureFounding
		body = le.AppendUint64(body, s.Founding)
	}
	body = append(body, strings.Join(s.Addresses, ",")...)
	s.Send(Frame{Kind: Welcome, Serial: uint64(s.Features), Body: body})
}

// open is the caller's side of the handshake.
func open(conn net.Conn, frontend string, wants Features) (s *Session, cluster uint64, err error) {
	s = newSession(conn, maxFrontendFrame)
	s.unsent = []byte(Magic)
	s.Send(Frame{Kind: Hello, Serial: uint64(wants), Body: []byte(frontend)})
	welcome, err := s.Read()
	if err != nil {
		return nil, 0, s.explainRefusal(err)
	}
	if len(welcome.Body) < 8 || welcome.Kind != Welcome {
		return nil, 0, errors.New("it does not speak the fast lane: check the address")
	}
	s.ID = welcome.Session
	s.Features = Features(welcome.Serial)
	rest := s.takeFounding(welcome.Body[8:])
	if wants&FeatureAddresses != 0 {
		s.Addresses = splitAddresses(rest)
	}
	s.MustProve = MustProve(stateOf(conn))
	if s.MustProve && s.Features&FeatureProofs == 0 {
		return nil, 0, errors.New("it is no member, and offers no proofs: upgrade that relay")
	}
	s.out, s.in, err = deriveSeals(conn)
	return s, le.Uint64(welcome.Body), err
}

// takeFounding reads the founding at the start of b, if the features say that it is there.
func (s *Session) takeFounding(b []byte) (rest []byte) {
	if s.Features&FeatureFounding == 0 || len(b) < 8 {
		return b
	}
	s.Founding = le.Uint64(b)
	return b[8:]
}

// deriveSeals takes a key for each direction from the TLS handshake (RFC 8446, 7.5), if there was
// one.
func deriveSeals(conn net.Conn) (toFrontend, fromFrontend seal, err error) {
	secured, ok := conn.(*tls.Conn)
	if !ok {
		return seal{}, seal{}, nil
	}
	state := secured.ConnectionState()
	keys, err := state.ExportKeyingMaterial(keyLabel, nil, 32)
	if err != nil {
		return seal{}, seal{}, err
	}
	return sealsFrom(keys)
}

// sealsFrom splits the 32 bytes from TLS's key exporter into a key for each direction.
func sealsFrom(keys []byte) (toFrontend, fromFrontend seal, err error) {
	toFrontend, err = newSeal(keys[:16])
	if err == nil {
		fromFrontend, err = newSeal(keys[16:])
	}
	return toFrontend, fromFrontend, err
}

// Seal encodes a frame as a datagram of this session, in p, and returns its bytes.
func (s *Session) Seal(p *Packet, f Frame) []byte {
	f.Session = s.ID
	return s.out.close(p, f)
}

// Open checks that a frame parsed from p belongs to this session, and unseals its body in place.
func (s *Session) Open(p *Packet, f *Frame) bool { return f.Session == s.ID && s.in.open(p, f) }

// Read returns the next frame on the connection, whose body is valid until the next call. A Goodbye
// is returned as an error.
func (s *Session) Read() (Frame, error) {
	// The length has two bytes, and the version follows. The version is checked first, because the
	// length means nothing if the peer speaks another protocol.
	start, err := s.reader.Peek(3)
	if err != nil {
		return Frame{}, err
	}
	size := int(le.Uint16(start))
	if start[2] != Version {
		return Frame{}, fmt.Errorf("expected fast lane version %d, got %d: "+
			"check the address and TLS, or upgrade the older side", Version, start[2])
	}
	if size < headerSize || size > s.maxFrame {
		return Frame{}, fmt.Errorf("a fast lane frame has %d to %d bytes, not %d",
			headerSize, s.maxFrame, size)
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

// SendInline is like Send, but writes on the calling goroutine, which saves waking another. It may
// block until the connection's deadline.
func (s *Session) SendInline(f Frame) {
	if s.queue(f) {
		s.flush()
	}
}

// End makes Read fail, by setting a deadline in the past. The reader then closes the connection.
func (s *Session) End() {
	if s.HasConnection() {
		_ = s.conn.SetDeadline(time.Unix(1, 0))
	}
}

// queue appends a frame to unsent. It returns true if no goroutine is writing, and the caller must
// then call flush.
func (s *Session) queue(f Frame) (mustFlush bool) {
	if !s.HasConnection() {
		return false
	}
	if s.Charge != nil {
		s.Charge(2 + headerSize + len(f.Body))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) > maxUnsent {
		s.End()
		return false
	}
	s.unsent = s.appendFrame(s.unsent, f)
	mustFlush = !s.flushing
	s.flushing = true
	return mustFlush
}

// appendFrame encodes a frame for the connection, where its length comes first.
func (s *Session) appendFrame(b []byte, f Frame) []byte {
	f.Session = s.ID
	b = le.AppendUint16(b, uint16(headerSize+len(f.Body)))
	b = f.appendHeader(b)
	return append(b, f.Body...)
}

func (s *Session) flushUnsent() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unsent) > 0 {
		s.unsent, s.spare = s.spare, s.unsent
		s.unsent = s.unsent[:0]
		s.mu.Unlock()
		if _, err := s.conn.Write(s.spare); err != nil {
			s.conn.Close() // Part of a frame may have gone, so nothing may follow it.
		}
		if s.Charge != nil {
			s.Charge(-len(s.spare))
			if cap(s.spare) > maxKeptBuffer {
				s.spare = nil
			}
		}
		s.mu.Lock()
	}
	s.flushing = false
}

// Refuse sends a Goodbye, which tells the peer why its session ends.
func (s *Session) Refuse(why error) {
	_ = s.conn.SetWriteDeadline(time.Now().Add(time.Second))
	_, _ = s.conn.Write(s.appendFrame(nil, Frame{Kind: Goodbye, Body: []byte(why.Error())}))
}
