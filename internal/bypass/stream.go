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
)

const (
	// A gRPC message opens with a byte that says if it is compressed, and four for its length.
	prefixBytes     = 5
	maxMessageBytes = 4 << 10
	// maxInboxBytes is above any window that we offer. A client that sends more loses its connection.
	maxInboxBytes = 2 << 20
	// refillBytes are read before the client is told that there is room again: a quarter of the least window.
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

// stream is a call whose messages go around grpc-go. It has ended once it is not its connection's stream.
type stream struct {
	grpc.ServerStream
	conn   *conn
	id     uint32
	ticket string

	// These are under conn.mu.
	inbox      []byte
	read       int   // How much of inbox has been read.
	halfClosed bool  // The client will send no more.
	taken      int   // As conn.taken, but counted when read: a client cannot run ahead of its handler.
	window     int64 // How much the client will take on this stream.
	headed     bool  // The response's headers have left, so DATA may follow.

	// These belong to the caller of SendMsg.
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

func (s *stream) dataArrived(f frame) ([]byte, error) {
	content, ok := f.content()
	if !ok || s.halfClosed {
		return f, nil
	}
	if len(s.inbox)-s.read+len(content) > maxInboxBytes {
		return nil, errOverrun
	}
	if 2*s.read >= len(s.inbox) {
		s.inbox, s.read = append(s.inbox[:0], s.inbox[s.read:]...), 0
	}
	s.inbox = append(s.inbox, content...)
	s.taken += len(f.payload()) - len(content)
	s.conn.taken += len(f.payload())
	s.conn.changed.Broadcast()
	if s.halfClosed = f.has(http2.FlagDataEndStream); s.halfClosed {
		return appendFrame(f[:0], http2.FrameData, http2.FlagDataEndStream, s.id, nil), nil
	}
	return nil, nil
}

// RecvMsg does not clear the message first, so that the caller may lend it the parts that it would allocate.
func (s *stream) RecvMsg(into any) error {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.stream == s {
		if max(s.taken, c.taken) >= refillBytes {
			s.refill()
			continue
		}
		unread := s.inbox[s.read:]
		if len(unread) >= prefixBytes {
			size := binary.BigEndian.Uint32(unread[1:])
			if unread[0] != 0 || size > maxMessageBytes {
				return status.Errorf(codes.ResourceExhausted, "a request must be uncompressed and at most %d bytes", maxMessageBytes)
			}
			if end := prefixBytes + int(size); len(unread) >= end {
				s.read, s.taken = s.read+end, s.taken+end
				return decode(unread[prefixBytes:end], into.(message))
			}
		}
		if s.halfClosed && len(unread) == 0 {
			return io.EOF
		} else if s.halfClosed {
			return status.Error(codes.Internal, "the stream ends inside a request")
		}
		c.changed.Wait()
	}
	return errEnded
}

func decode(b []byte, into message) error {
	if err := into.Unmarshal(b); err != nil {
		return status.Errorf(codes.Internal, "cannot decode the request: %v", err)
	}
	return nil
}

// refill gives the client its windows back. It lets go of conn.mu meanwhile.
func (s *stream) refill() {
	c := s.conn
	updates := appendWindowUpdate(appendWindowUpdate(nil, 0, c.taken), s.id, s.taken)
	c.taken, s.taken = 0, 0
	c.mu.Unlock()
	defer c.mu.Lock()
	s.write(updates)
}

func (s *stream) SendMsg(what any) error {
	if !s.begun {
		s.begun = true
		s.SendHeader(nil) // It fails only if the handler has sent them, or the stream has ended.
	}
	m := what.(message)
	size := m.Size()
	s.encoded = binary.BigEndian.AppendUint32(append(s.encoded[:0], 0), uint32(size))
	s.encoded = slices.Grow(s.encoded, size)[:prefixBytes+size]
	if _, err := m.MarshalTo(s.encoded[prefixBytes:]); err != nil {
		return status.Errorf(codes.Internal, "cannot encode the response: %v", err)
	}
	for rest := s.encoded; len(rest) > 0; {
		n := s.reserve(min(len(rest), maxPayloadBytes))
		if n == 0 {
			return errEnded
		}
		s.frame, rest = appendFrame(s.frame[:0], http2.FrameData, 0, s.id, rest[:n]), rest[n:]
		if s.last && len(rest) == 0 {
			s.conn.holdBack(s.frame)
		} else if err := s.write(s.frame); err != nil {
			return err
		}
	}
	return nil
}

// SendLast sends a message in the same write as the call's status, so that the client finds both at once.
// The handler must then return. For a call that is not bypassed, grpc-go usually does the same.
func SendLast(call grpc.ServerStream, what any) error {
	if s, ok := call.(*stream); ok {
		s.last = true
	}
	return call.SendMsg(what)
}

// reserve waits until the client will take some of the bytes wanted. It returns 0 if the stream ends first.
func (s *stream) reserve(wanted int) int {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.stream == s {
		n := min(int64(wanted), s.window, c.window)
		// A status that follows half a message is lost on the client, so only a tiny window splits one.
		if s.headed && (n == int64(wanted) || n > 0 && c.streamWindow < 4*int64(wanted)) {
			s.window, c.window, c.borrowed = s.window-n, c.window-n, c.borrowed+n
			c.pingEarned = true
			return int(n)
		}
		c.changed.Wait()
	}
	return 0
}

// write closes the connection if it fails, since half a frame may have left.
func (s *stream) write(frames []byte) error {
	if _, err := s.conn.Conn.Write(frames); err != nil {
		s.conn.Close()
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}
