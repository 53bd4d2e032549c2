package bypass

import (
	"encoding/binary"

	"golang.org/x/net/http2"
)

// These sizes are fixed by RFC 9113, or are its defaults. grpc-go never offers to take larger
// frames, or to keep a larger header table.
const (
	headerBytes     = 9
	maxPayloadBytes = 16 << 10
	headerTableSize = 4096
	firstWindow     = 65535
)

// frame is an HTTP/2 frame, header included, in the buffer that it was read into. http2.Framer
// would copy it, and cannot pass it on unchanged.
type frame []byte

// frameBytes is the size of the frame that has this header.
func frameBytes(header []byte) int {
	return headerBytes + int(binary.BigEndian.Uint32(header)>>8)
}

// firstFrame returns nil unless b begins with a whole frame.
func firstFrame(b []byte) frame {
	if len(b) < headerBytes || len(b) < frameBytes(b) {
		return nil
	}
	return b[:frameBytes(b)]
}

func (f frame) kind() http2.FrameType     { return http2.FrameType(f[3]) }
func (f frame) has(flag http2.Flags) bool { return http2.Flags(f[4]).Has(flag) }
func (f frame) streamID() uint32          { return uint31(f[5:]) }
func (f frame) payload() []byte           { return f[headerBytes:] }

func (f frame) isHeaders() bool {
	return f.kind() == http2.FrameHeaders || f.kind() == http2.FrameContinuation
}

// content is the payload of a DATA, HEADERS or CONTINUATION frame without its padding and priority.
func (f frame) content() (content []byte, ok bool) {
	p := f.payload()
	var skip, padding int
	if f.kind() != http2.FrameContinuation && f.has(http2.FlagDataPadded) {
		if len(p) == 0 {
			return nil, false
		}
		skip = 1
		padding = int(p[0])
	}
	if f.kind() == http2.FrameHeaders && f.has(http2.FlagHeadersPriority) {
		skip += 5
	}
	if skip+padding > len(p) {
		return nil, false
	}
	return p[skip : len(p)-padding], true
}

func uint31(b []byte) uint32 { return binary.BigEndian.Uint32(b) &^ (1 << 31) }

func appendFrame(
	b []byte, kind http2.FrameType, flags http2.Flags, streamID uint32, payload []byte,
) []byte {
	b = binary.BigEndian.AppendUint32(b, uint32(len(payload))<<8|uint32(kind))
	b = binary.BigEndian.AppendUint32(append(b, byte(flags)), streamID)
	return append(b, payload...)
}

func appendWindowUpdate(b []byte, streamID uint32, bytes int) []byte {
	if bytes == 0 {
		return b
	}
	return appendFrame(b, http2.FrameWindowUpdate, 0, streamID,
		binary.BigEndian.AppendUint32(nil, uint32(bytes)))
}
