package bypass

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"net"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// conn is the connection that grpc-go sees: the real one, less the DATA frames of at most one stream.
// Further streams of the method, while that one lasts, take the ordinary way.
type conn struct {
	net.Conn
	bypass *Bypass

	// These belong to grpc-go's reading goroutine.
	in      *bufio.Reader
	greeted bool
	unread  []byte // For grpc-go. It may lie in the buffer of in.
	headers *hpack.Decoder
	// matches and compressed describe the header block that is being decoded.
	matches, compressed bool

	// unsent is what grpc-go has written of a frame, or of a header block, that is not yet whole. Our frames
	// must not land inside one.
	unsent []byte

	mu      sync.Mutex // Never held while using the network.
	changed sync.Cond
	closed  bool
	stream  *stream
	// window is how much DATA the client will take on this connection, from us and grpc-go together.
	// grpc-go believes it to be window + borrowed; the client's next updates pay that off unseen.
	window, borrowed int64
	streamWindow     int64 // What the client allows a new stream.
	// taken is the DATA that we kept from grpc-go, and have not yet made room for again.
	taken int
	// heldBack is frames of ours that leave ahead of grpc-go's next, in the same write.
	heldBack []byte
	// probed says that we owe the client an answer to its bandwidth probe.
	probed bool
	// pingEarned says that we have sent DATA since the client's last ping.
	pingEarned bool
}

// probe is the ping that a grpc-go client sends on getting any DATA, unless its last is unanswered, to learn
// if its windows are too small. With one small message in flight, that would double the packets for nothing.
// It has no deadline, so it is answered when grpc-go next has DATA to send.
const probe = "\x02\x04\x10\x10\x09\x0e\x07\x07"

const maxHeaderValueBytes = 1 << 20

func newConn(raw net.Conn, b *Bypass) *conn {
	c := &conn{
		Conn: raw, bypass: b, in: bufio.NewReaderSize(raw, headerBytes+maxPayloadBytes),
		window: firstWindow, streamWindow: firstWindow,
	}
	c.changed.L = &c.mu
	c.headers = hpack.NewDecoder(headerTableSize, func(field hpack.HeaderField) {
		c.matches = c.matches || field.Name == ":path" && field.Value == b.method
		c.compressed = c.compressed || field.Name == "grpc-encoding" && field.Value != "identity"
	})
	c.headers.SetMaxStringLength(maxHeaderValueBytes)
	return c
}

// NetConn lets trust.TLSOf see through the wrapper.
func (c *conn) NetConn() net.Conn { return c.Conn }

func (c *conn) Close() error {
	c.mu.Lock()
	c.closed = true
	c.endStream()
	c.mu.Unlock()
	return c.Conn.Close()
}

func (c *conn) endStream() {
	if c.stream != nil {
		c.bypass.streams.Delete(c.stream.ticket)
		c.stream = nil
	}
	c.changed.Broadcast()
}

// streamOf returns the bypassed stream if f belongs to it.
func (c *conn) streamOf(f frame) *stream {
	if c.stream != nil && c.stream.id == f.streamID() {
		return c.stream
	}
	return nil
}

func (c *conn) Read(b []byte) (n int, err error) {
	if !c.greeted {
		if c.unread, err = c.next(len(http2.ClientPreface)); err != nil {
			return 0, err
		}
		c.greeted = true
	}
	for len(c.unread) == 0 {
		header, err := c.in.Peek(headerBytes)
		if err != nil {
			return 0, err
		}
		f, err := c.next(frameBytes(header)) // Fails if the frame is too large.
		if err != nil {
			return 0, err
		}
		if c.unread, err = c.arrived(f); err != nil {
			return 0, err
		}
	}
	n = copy(b, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// next returns n bytes, which stay valid until the next read.
func (c *conn) next(n int) ([]byte, error) {
	b, err := c.in.Peek(n)
	if err != nil {
		return nil, err
	}
	c.in.Discard(n)
	return b, nil
}

// arrived takes a frame from the client, and returns what grpc-go is to see of it. A malformed one is passed
// on, for grpc-go to refuse.
func (c *conn) arrived(f frame) ([]byte, error) {
	if f.isHeaders() {
		return c.headersArrived(f)
	}
	if f.kind() == http2.FramePing && !f.has(http2.FlagPingAck) && len(f.payload()) == len(probe) {
		return c.pingArrived(f)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.streamOf(f)
	switch kind := f.kind(); {
	case kind == http2.FrameData && s != nil:
		return s.dataArrived(f)
	case kind == http2.FrameRSTStream && s != nil:
		c.endStream()
	case kind == http2.FrameSettings:
		c.settingsArrived(f.payload())
	case kind == http2.FrameWindowUpdate && len(f.payload()) == 4 && (s != nil || f.streamID() == 0):
		defer c.changed.Broadcast()
		more := int64(uint31(f.payload()))
		if s != nil {
			s.window += more
			return nil, nil
		}
		repaid := min(more, c.borrowed)
		c.window, c.borrowed = c.window+more, c.borrowed-repaid
		return appendWindowUpdate(f[:0], 0, int(more-repaid)), nil
	}
	return f, nil
}

// pingArrived keeps from grpc-go the pings that follow our DATA. It allows a client a ping for each DATA frame
// that it knows of, and would take the others for abuse.
func (c *conn) pingArrived(f frame) ([]byte, error) {
	c.mu.Lock()
	held := c.stream != nil && string(f.payload()) == probe
	earned := c.pingEarned
	c.probed, c.pingEarned = c.probed || held, false
	c.mu.Unlock()
	switch {
	case held:
		return nil, nil
	case earned:
		_, err := c.Conn.Write(appendFrame(nil, http2.FramePing, http2.FlagPingAck, 0, f.payload()))
		return nil, err
	}
	return f, nil
}

func (c *conn) settingsArrived(settings []byte) {
	for ; len(settings) >= 6; settings = settings[6:] {
		if http2.SettingID(binary.BigEndian.Uint16(settings)) != http2.SettingInitialWindowSize {
			continue
		}
		window := int64(binary.BigEndian.Uint32(settings[2:]))
		if c.stream != nil {
			c.stream.window += window - c.streamWindow
			c.changed.Broadcast()
		}
		c.streamWindow = window
	}
}

// headersArrived decodes every header block, since each may change the table that later ones refer to.
func (c *conn) headersArrived(f frame) ([]byte, error) {
	block, ok := f.content()
	if !ok {
		return f, nil
	}
	c.matches, c.compressed = false, false
	if _, err := c.headers.Write(block); err != nil || !f.has(http2.FlagHeadersEndHeaders) {
		return f, err
	}
	err := c.headers.Close()
	if err != nil || !c.matches || c.compressed || f.kind() != http2.FrameHeaders || f.has(http2.FlagHeadersEndStream) {
		return f, err
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream != nil || c.closed {
		return f, nil
	}
	c.stream = &stream{conn: c, id: f.streamID(), ticket: rand.Text(), window: c.streamWindow}
	c.bypass.streams.Store(c.stream.ticket, c.stream)
	// A sensitive field is never entered in the table, which therefore stays as the client believes it to be.
	var ticket bytes.Buffer
	hpack.NewEncoder(&ticket).WriteField(hpack.HeaderField{Name: ticketHeader, Value: c.stream.ticket, Sensitive: true})
	withTicket := appendFrame(nil, http2.FrameHeaders, 0, f.streamID(), block)
	return appendFrame(withTicket, http2.FrameContinuation, http2.FlagContinuationEndHeaders, f.streamID(), ticket.Bytes()), nil
}

// Write sends grpc-go's frames whole. A net.Conn keeps each write in one piece, so ours go between them.
func (c *conn) Write(b []byte) (int, error) {
	rest := append(c.unsent, b...)
	all := rest
	for {
		n := c.reserve(rest)
		if n == 0 {
			break
		}
		frames := rest[:n]
		if ours := c.release(); ours != nil {
			frames = append(ours, frames...)
		}
		if _, err := c.Conn.Write(frames); err != nil {
			return 0, err
		}
		c.sent(rest[:n])
		rest = rest[n:]
	}
	c.unsent = append(all[:0], rest...)
	return len(b), nil
}

// reserve returns how much of b can be sent now. It waits if the first frame needs the window that we borrowed.
func (c *conn) reserve(b []byte) (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for at := 0; ; {
		f := firstFrame(b[at:])
		if f == nil {
			return n
		}
		if f.kind() == http2.FrameData {
			for int64(len(f.payload())) > c.window && !c.closed {
				if n > 0 {
					return n
				}
				c.changed.Wait()
			}
			c.window -= int64(len(f.payload()))
			if c.probed {
				c.heldBack, c.probed = appendFrame(c.heldBack, http2.FramePing, http2.FlagPingAck, 0, []byte(probe)), false
			}
		}
		if at += len(f); !f.isHeaders() || f.has(http2.FlagHeadersEndHeaders) {
			n = at
		}
	}
}

func (c *conn) holdBack(frames []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.heldBack = append(c.heldBack, frames...)
}

func (c *conn) release() (frames []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	frames, c.heldBack = c.heldBack, nil
	return frames
}

// sent notes what grpc-go has told the client about the bypassed stream.
func (c *conn) sent(b []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for f := firstFrame(b); f != nil; f = firstFrame(b) {
		b = b[len(f):]
		switch s := c.streamOf(f); {
		case s == nil:
		case f.kind() == http2.FrameRSTStream, f.kind() == http2.FrameHeaders && f.has(http2.FlagHeadersEndStream):
			c.endStream()
		case f.kind() == http2.FrameHeaders:
			s.headed = true
			c.changed.Broadcast()
		}
	}
}
