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

	"github.com/ledgerline/meridian/internal/port"
)

// conn is the connection that grpc-go sees: the real one, without the DATA frames of at most one
// stream. While that stream lasts, further streams of the same method go through grpc-go as usual.
type conn struct {
	net.Conn
	bypass *Bypass
	outbox *port.Outbox

	// These belong to grpc-go's reading goroutine.
	in         *bufio.Reader
	sawPreface bool
	// unread is what grpc-go has yet to read of the last frame. It may lie in the buffer of in.
	unread  []byte
	headers *hpack.Decoder
	// matches and compressed describe the header block that is being decoded.
	matches, compressed bool

	// unsent is what grpc-go has written of a frame, or of a header block, that is not yet whole.
	// Our frames must not land inside one.
	unsent []byte

	// mu guards what follows. It is never held while waiting for the network.
	mu      sync.Mutex
	changed sync.Cond
	closed  bool
	stream  *stream
	// writers counts the goroutines in send.
	writers int
	// window is how many bytes of DATA the client will take on this connection, from us and grpc-go
	// together. borrowed is what we have sent of it without grpc-go's knowledge, so grpc-go
	// believes the window to be window + borrowed. The client's next WINDOW_UPDATE frames first
	// repay that, and grpc-go sees only the rest.
	window, borrowed int64
	// streamWindow is the window with which the client starts each new stream.
	streamWindow int64
	// taken is the bytes of DATA that we have kept from grpc-go, and for which we have not yet sent
	// the client a WINDOW_UPDATE.
	taken int
	// heldBack is frames of ours that leave ahead of grpc-go's next, in the same write.
	heldBack []byte
	// owesBDPAck says that the client's last bdpPing has not been answered.
	owesBDPAck bool
	// pingsEarned counts our DATA frames that the client has not yet followed with a ping.
	pingsEarned int
}

// maxPingsEarned bounds the pings that a client can save up. One would be too few: a frame counts
// before it is written, so it can leave behind the answer to an earlier frame's ping, and the
// client then pings for it too. Only one frame is in that state at a time.
const maxPingsEarned = 2

// bdpPing is the payload of the ping with which a grpc-go client estimates the bandwidth-delay
// product (BDP). The client sends one whenever it gets DATA, unless its last is unanswered. With
// one small message in flight, that would double the packets for nothing. The ping has no deadline,
// so we answer it only when grpc-go next has DATA to send.
const bdpPing = "\x02\x04\x10\x10\x09\x0e\x07\x07"

// maxHeaderValueBytes is above what the port's gRPC servers accept in all the headers of a call.
const maxHeaderValueBytes = 64 << 10

func newConn(raw net.Conn, b *Bypass) *conn {
	c := &conn{
		Conn: raw, bypass: b, in: bufio.NewReaderSize(raw, headerBytes+maxPayloadBytes),
		window: firstWindow, streamWindow: firstWindow, outbox: port.NewOutbox(raw),
	}
	c.changed.L = &c.mu
	c.headers = hpack.NewDecoder(headerTableSize, func(field hpack.HeaderField) {
		c.matches = c.matches || (field.Name == ":path" && field.Value == b.method)
		c.compressed = c.compressed || (field.Name == "grpc-encoding" && field.Value != "identity")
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

// endStream ends the bypassed stream, if there is one. The caller holds mu.
func (c *conn) endStream() {
	if c.stream != nil {
		c.bypass.streams.Delete(c.stream.token)
		port.Charge(c.Conn, -cap(c.stream.inbox))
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

// Read gives grpc-go the client's frames, apart from those that the bypass takes.
func (c *conn) Read(b []byte) (n int, err error) {
	if !c.sawPreface {
		c.unread, err = c.next(len(http2.ClientPreface))
		if err != nil {
			return 0, err
		}
		c.sawPreface = true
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
		c.unread, err = c.arrived(f)
		if err != nil {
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

// arrived takes a frame from the client, and returns what grpc-go is to see of it. A malformed one
// is passed on, for grpc-go to refuse.
func (c *conn) arrived(f frame) ([]byte, error) {
	if f.isHeaders() {
		return c.headersArrived(f)
	}
	if f.kind() == http2.FramePing && !f.has(http2.FlagPingAck) &&
		len(f.payload()) == len(bdpPing) {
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
	case kind == http2.FrameWindowUpdate && len(f.payload()) == 4 &&
		(s != nil || f.streamID() == 0):
		defer c.changed.Broadcast()
		more := int64(uint31(f.payload()))
		if s != nil {
			s.window += more
			return nil, nil
		}
		repaid := min(more, c.borrowed)
		c.window = c.window + more
		c.borrowed = c.borrowed - repaid
		return appendWindowUpdate(f[:0], 0, int(more-repaid)), nil
	}
	return f, nil
}

// pingArrived keeps from grpc-go the pings that follow our DATA. grpc-go allows a client one ping
// for each DATA frame that it knows it has sent, and would close the connection for the others.
func (c *conn) pingArrived(f frame) ([]byte, error) {
	c.mu.Lock()
	held := c.stream != nil && string(f.payload()) == bdpPing
	earned := c.pingsEarned > 0
	c.owesBDPAck = c.owesBDPAck || held
	c.pingsEarned = max(c.pingsEarned-1, 0)
	c.mu.Unlock()
	switch {
	case held:
		return nil, nil
	case earned:
		return nil, c.send(appendFrame(nil, http2.FramePing, http2.FlagPingAck, 0, f.payload()))
	}
	return f, nil
}

// settingsArrived follows a change of the client's initial window, which applies to open streams
// too.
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

// headersArrived starts to bypass a stream if its headers name the method. It decodes every header
// block, since each may change the HPACK table that later ones refer to.
func (c *conn) headersArrived(f frame) ([]byte, error) {
	block, ok := f.content()
	if !ok {
		return f, nil
	}
	c.matches = false
	c.compressed = false
	if _, err := c.headers.Write(block); err != nil || !f.has(http2.FlagHeadersEndHeaders) {
		return f, err
	}
	err := c.headers.Close()
	if err != nil || !c.matches || c.compressed || f.kind() != http2.FrameHeaders ||
		f.has(http2.FlagHeadersEndStream) {
		return f, err
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream != nil || c.closed {
		return f, nil
	}
	c.stream = &stream{conn: c, id: f.streamID(), token: rand.Text(), window: c.streamWindow}
	c.bypass.streams.Store(c.stream.token, c.stream)
	// A field that is marked sensitive is never entered in the HPACK table, so grpc-go's table
	// stays as the client believes it to be.
	var token bytes.Buffer
	hpack.NewEncoder(&token).WriteField(hpack.HeaderField{
		Name:      tokenHeader,
		Value:     c.stream.token,
		Sensitive: true,
	})
	withToken := appendFrame(nil, http2.FrameHeaders, 0, f.streamID(), block)
	return appendFrame(withToken, http2.FrameContinuation, http2.FlagContinuationEndHeaders,
		f.streamID(), token.Bytes()), nil
}

// Write sends only whole frames and header blocks of grpc-go's, and keeps the rest for the next
// call. Concurrent writes to a net.Conn are not interleaved, so our frames then land between
// grpc-go's.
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
		if err := c.send(frames); err != nil {
			return 0, err
		}
		c.sent(rest[:n])
		rest = rest[n:]
	}
	c.unsent = append(all[:0], rest...)
	return len(b), nil
}

// send returns when the socket has taken the frames.
func (c *conn) send(frames []byte) error {
	c.addWriters(1)
	defer c.addWriters(-1)
	_, err := c.Conn.Write(frames)
	if err != nil {
		return err
	}
	return c.outbox.Drain()
}

func (c *conn) addWriters(n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writers += n
}

// reserve returns how much of b can be sent now, and charges its DATA to the window. It waits if
// the first frame needs the part of the window that we have borrowed.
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
			if c.owesBDPAck {
				c.heldBack = appendFrame(c.heldBack, http2.FramePing,
					http2.FlagPingAck, 0, []byte(bdpPing))
				c.owesBDPAck = false
			}
		}
		at += len(f)
		if !f.isHeaders() || f.has(http2.FlagHeadersEndHeaders) {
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
	frames = c.heldBack
	c.heldBack = nil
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
			// The frame belongs to a stream that is not bypassed.
		case f.kind() == http2.FrameRSTStream,
			f.kind() == http2.FrameHeaders && f.has(http2.FlagHeadersEndStream):
			c.endStream()
		case f.kind() == http2.FrameHeaders:
			s.headersSent = true
			c.changed.Broadcast()
		}
	}
}
