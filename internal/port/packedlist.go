package port

import (
	"bufio"
	"compress/gzip"
	"errors"
	"io"

	"google.golang.org/grpc/mem"
)

// A list that is compressed, and above the limit as sent or as unpacked, is unpacked as it is read.
// That can take seconds, or as long as its sender likes. So it takes none of the permits that all
// identities share, and makes only its own identity's other such lists wait.

const (
	// maxLongUnpacks bounds the cores that one identity can keep busy in this way.
	maxLongUnpacks = 2
	// maxUnpackedListBytes is the longest message that gRPC can frame without compression.
	maxUnpackedListBytes = 1 << 32
)

// unpacksTooLong says whether a compressed message claims to be above the limit.
func unpacksTooLong(data mem.BufferSlice) bool {
	whole := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	return isPacked(whole.ReadOnlyData()) && unpackedSize(whole.ReadOnlyData()) > maxMessageBytes
}

// recvPackedList reads such a list from packed. What it keeps is charged as it grows, in place of
// the bytes that were sent.
func (s *meteredServerStream) recvPackedList(l *listMessage, packed io.Reader) error {
	done, err := AcquireSlot(s.Context(), "unpacking a long list", maxLongUnpacks)
	if err != nil {
		return err
	}
	defer done()
	var r listReader // It has no call, since the bytes that it passes over were never charged.
	var chargedBytes, unpackedBytes int64
	sent := readFunc(func(p []byte) (int, error) {
		n, err := packed.Read(p)
		s.call.update(func(s *meteredStream) { s.discarded(n) })
		return n, err
	})
	unpacker, err := gzip.NewReader(bufio.NewReaderSize(sent, listChunkBytes))
	if err != nil {
		return undecodable(err)
	}
	r.body = bufio.NewReaderSize(readFunc(func(p []byte) (int, error) {
		s.call.update(func(s *meteredStream) { s.excessBytes += int64(len(r.kept)) - chargedBytes })
		chargedBytes = int64(len(r.kept))
		if unpackedBytes > maxUnpackedListBytes || s.Context().Err() != nil {
			return 0, errUnusableList
		}
		n, err := unpacker.Read(p)
		unpackedBytes += int64(n)
		if err != nil && !errors.Is(err, io.EOF) {
			err = undecodable(err)
		}
		return n, err
	}), listChunkBytes)
	if err := r.readAll(); err != nil {
		return amidMessage(err)
	}
	l.omitted = r.omitted
	if err := s.decode(mem.BufferSlice{mem.SliceBuffer(r.kept)}, l.message); err != nil {
		return err
	}
	// Decoding has replaced the charge by what the request takes beyond its encoded length.
	s.call.update(func(s *meteredStream) { s.excessBytes += int64(len(r.kept)) })
	return nil
}

type readFunc func(p []byte) (int, error)

func (f readFunc) Read(p []byte) (int, error) { return f(p) }
