package bypass

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/internal/port"
)

const (
	// A gRPC message opens with a byte that says if it is compressed, and four for its length.
	prefixBytes     = 5
	maxMessageBytes = 4 << 10
	// maxInboxBytes is above any window that we offer. A client that sends more loses its
	// connection.
	maxInboxBytes = 2 << 20
	// The client gets a WINDOW_UPDATE each time that refillBytes have been read, which is a quarter
	// of the smallest window.
	refillBytes = firstWindow / 4
)

var (
	errEnded   = status.Error(codes.Canceled, "the stream has ended")
	errOverrun = errors.New("the client sent more than flow control allows")
)

// message is what gogo/protobuf generates.
type message interface {
	Unmarshal([]byte) error
	Size() int
	MarshalTo([]byte) (int, error)
}

// stream is a call whose messages go around grpc-go. It has ended once conn.stream no longer points
// to it.
type stream struct {
	grpc.ServerStream
	conn  *conn
	id    uint32
	token string

	// The fields down to begin are guarded by conn.mu. inbox holds the DATA that has arrived.
	inbox []byte
	// read is how many bytes of inbox have been consumed.
	read int
	// halfClosed says that the client will send no more.
	halfClosed bool
	// taken is like conn.taken, for the stream's own window. Bytes count only once they are
	// consumed, so a client cannot run ahead of its handler.
	taken int
	// window is how many bytes the client will take on this stream.
	window int64
	// headersSent says that the response's headers have left, so DATA may follow.
	headersSent bool
	// receiving says that the handler is waiting in RecvMsg.
	receiving bool
	// lentBytes, unless it is zero, is the size of the next request, which has been lent to begin.
	// See Shortcut.
	lentBytes int
	begin     func(request []byte) bool

	// These belong to the caller of SendMsg, or to the Shortcut while a request is lent.
	begun, last    bool
	encoded, frame []byte
}

func (s *stream) end() {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if s.conn.stream == s {
		s.conn.endStream()
	}
}

// dataArrived takes a DATA frame, and returns what grpc-go is to see of it: nothing, or an empty
// frame that ends the stream.
func (s *stream) dataArrived(f frame) ([]byte, error) {
	content, ok := f.content()
	if !ok || s.halfClosed {
		return f, nil
	}
	if len(s.inbox)-s.read+len(content) > maxInboxBytes {
		return nil, errOverrun
	}
	if 2*s.read >= len(s.inbox) {
		s.inbox = append(s.inbox[:0], s.inbox[s.read:]...)
		s.read = 0
	}
	had := cap(s.inbox)
	s.inbox = append(s.inbox, content...)
	if grown := cap(s.inbox) - had; grown > 0 {
		port.Charge(s.conn.Conn, grown)
	}
	s.taken += len(f.payload()) - len(content)
	s.conn.taken += len(f.payload())
	s.halfClosed = f.has(http2.FlagDataEndStream)
	if !s.lend(content) {
		s.conn.changed.Broadcast()
	}
	if s.halfClosed {
		return appendFrame(f[:0], http2.FrameData, http2.FlagDataEndStream, s.id, nil), nil
	}
	return nil, nil
}

// RecvMsg waits for the next request. It does not clear the message first, so that the caller can
// supply the nested parts that decoding would otherwise allocate.
func (s *stream) RecvMsg(into any) error {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.stream == s {
		if s.lentBytes > 0 {
			s.awaitChange()
			continue
		}
		if s.needsRefill() {
			s.refill()
			continue
		}
		unread := s.inbox[s.read:]
		if len(unread) >= prefixBytes {
			size := binary.BigEndian.Uint32(unread[1:])
			if unread[0] != 0 || size > maxMessageBytes {
				return status.Errorf(codes.ResourceExhausted,
					"a request must be uncompressed and at most %d bytes", maxMessageBytes)
			}
			if end := prefixBytes + int(size); len(unread) >= end {
				s.consume(end)
				return decode(unread[prefixBytes:end], into.(message))
			}
		}
		if s.halfClosed && len(unread) == 0 {
			return io.EOF
		} else if s.halfClosed {
			return status.Error(codes.Internal, "the stream ends inside a request")
		}
		s.awaitChange()
	}
	return errEnded
}

func (s *stream) awaitChange() {
	s.receiving = true
	s.conn.changed.Wait()
	s.receiving = false
}

func (s *stream) consume(bytes int) {
	s.read += bytes
	s.taken += bytes
}

func (s *stream) needsRefill() bool { return max(s.taken, s.conn.taken) >= refillBytes }

func decode(b []byte, into message) error {
	if err := into.Unmarshal(b); err != nil {
		return status.Errorf(codes.Internal, "cannot decode the request: %v", err)
	}
	return nil
}

// refill sends the WINDOW_UPDATE frames for what has been consumed. It releases conn.mu meanwhile.
func (s *stream) refill() {
	c := s.conn
	updates := appendWindowUpdate(appendWindowUpdate(nil, 0, c.taken), s.id, s.taken)
	c.taken = 0
	s.taken = 0
	c.mu.Unlock()
	defer c.mu.Lock()
	s.write(updates)
}

func (s *stream) SendMsg(what any) error {
	if !s.begun {
		s.begun = true
		s.SendHeader(nil) // It fails only if the handler has sent them, or the stream has ended.
	}
	if err := s.encode(what.(message)); err != nil {
		return status.Errorf(codes.Internal, "cannot encode the response: %v", err)
	}
	for rest := s.encoded; len(rest) > 0; {
		n := s.reserve(min(len(rest), maxPayloadBytes))
		if n == 0 {
			return errEnded
		}
		s.frame = appendFrame(s.frame[:0], http2.FrameData, 0, s.id, rest[:n])
		rest = rest[n:]
		if s.last && len(rest) == 0 {
			s.conn.holdBack(s.frame)
		} else if err := s.write(s.frame); err != nil {
			return err
		}
	}
	return nil
}

func (s *stream) encode(m message) error {
	size := m.Size()
	s.encoded = binary.BigEndian.AppendUint32(append(s.encoded[:0], 0), uint32(size))
	s.encoded = slices.Grow(s.encoded, size)[:prefixBytes+size]
	_, err := m.MarshalTo(s.encoded[prefixBytes:])
	return err
}

// SendLast sends a message in the same write as the call's status, so that the client finds both at
// once. The handler must then return. For a call that is not bypassed, grpc-go usually does the
// same.
func SendLast(call grpc.ServerStream, what any) error {
	if s, ok := call.(*stream); ok {
		s.last = true
	}
	return call.SendMsg(what)
}

// reserve waits until the client will take some of the bytes wanted. It returns 0 if the stream
// ends first.
func (s *stream) reserve(wanted int) int {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.stream == s {
		n := min(int64(wanted), s.window, c.window)
		// If the call's status followed half a message, the client would report a broken stream and
		// not that status. So a message is split only if the client's windows are too small ever to
		// be sure of room for it.
		if s.headersSent && (n == int64(wanted) || (n > 0 && c.streamWindow < 4*int64(wanted))) {
			s.spendWindow(n)
			return int(n)
		}
		c.changed.Wait()
	}
	return 0
}

func (s *stream) spendWindow(bytes int64) {
	s.window -= bytes
	s.conn.window -= bytes
	s.conn.borrowed += bytes
	s.conn.pingsEarned = min(s.conn.pingsEarned+1, maxPingsEarned)
}

// write closes the connection if it fails, since half a frame may have left.
func (s *stream) write(frames []byte) error {
	if err := s.conn.send(frames); err != nil {
		s.conn.Close()
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}
