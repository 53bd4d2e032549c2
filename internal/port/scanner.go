package port

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

// prefixScanner splits bytes that come in pieces of any size into prefixes and the bodies between.
type prefixScanner struct {
	// skip is how much of the present body is still to come. The caller sets it after each prefix.
	skip   int
	prefix [frameHeaderBytes]byte
	filled int
}

// next takes from b the rest of the present body, and then the next prefix, which is nil unless it
// is complete.
func (s *prefixScanner) next(b []byte, prefixBytes int) (body, prefix, rest []byte) {
	body = b[:min(s.skip, len(b))]
	s.skip -= len(body)
	copied := copy(s.prefix[s.filled:prefixBytes], b[len(body):])
	s.filled += copied
	if s.filled == prefixBytes {
		s.filled = 0
		prefix = s.prefix[:prefixBytes]
	}
	return body, prefix, b[len(body)+copied:]
}

// frameScanner finds the HTTP/2 frames in one direction of a connection.
type frameScanner struct {
	frames prefixScanner
	last   http2.FrameHeader
}

// scan passes each frame's header to header, and each piece of a DATA frame's payload to data.
func (s *frameScanner) scan(b []byte, header func(http2.FrameHeader), data func(uint32, []byte)) {
	for len(b) > 0 {
		var body, prefix []byte
		body, prefix, b = s.frames.next(b, frameHeaderBytes)
		if len(body) > 0 && s.last.Type == http2.FrameData {
			data(s.last.StreamID, body)
		}
		if prefix == nil {
			return
		}
		s.last = http2.FrameHeader{
			Length:   binary.BigEndian.Uint32(prefix) >> 8,
			Type:     http2.FrameType(prefix[3]),
			Flags:    http2.Flags(prefix[4]),
			StreamID: binary.BigEndian.Uint32(prefix[5:]) &^ (1 << 31),
		}
		s.frames.skip = int(s.last.Length)
		header(s.last)
	}
}
