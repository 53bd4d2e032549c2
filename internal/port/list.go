package port

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
)

// client-go packs the requests of all its callers into one message, whatever their sizes. grpc-go
// would end the stream at a message above the limit, and so fail every request in flight on it. To
// raise the limit would only move the problem, and cost memory.
//
// So such a message is read as it arrives. The requests that fit within the limit are kept, and the
// others are passed over, so that the handler can refuse those alone.

const (
	// listField is the number of the repeated field that has the requests.
	listField = 1
	// maxKeptBytes leaves room for the message's other fields, which follow the list.
	maxKeptBytes = maxMessageBytes - 1<<20
	// maxOmissions is far above the 128 requests that client-go puts in a message by default.
	maxOmissions   = 4096
	listChunkBytes = 16 << 10
)

var errUnusableList = status.Errorf(codes.ResourceExhausted,
	"the message is larger than max %d, and is not a plain list of requests", maxMessageBytes)

// Omission is an element of a list that was passed over. Its place is taken by an element with just
// its first field, which is empty.
type Omission struct {
	Index int
	// IsTooLarge says that it would not fit in a shorter list either.
	IsTooLarge bool
}

// RecvList is like RecvMsg, for a message whose field 1 is a list of requests. It takes a message
// of any length. The server must be one that NewGRPCServer has made.
func RecvList(stream grpc.ServerStream, message any) ([]Omission, error) {
	l := &listMessage{message: message}
	err := stream.RecvMsg(l)
	return l.omitted, err
}

// listMessage is how RecvList reaches the meteredServerStream under the generated wrappers.
type listMessage struct {
	message any
	omitted []Omission
}

// transportStream is the part of grpc-go's stream from which its own RecvMsg reads.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
}

func (s *meteredServerStream) recvList(l *listMessage) error {
	// The handler has handed on the requests of the last list, and charges each by itself.
	s.call.update(func(s *meteredStream) { s.excessBytes = 0 })
	stream := grpc.ServerTransportStreamFromContext(s.Context()).(transportStream)
	var prefix [messagePrefixBytes]byte
	if err := stream.ReadMessageHeader(prefix[:]); err != nil {
		return err
	}
	isCompressed := prefix[0] != 0
	length := int(binary.BigEndian.Uint32(prefix[1:]))
	done, err := connFrom(s.Context()).awaitShare(s.Context(), int64(length))
	if err != nil {
		return err
	}
	defer done()
	arrived := connFrom(s.Context()).expectRequest(int64(length))
	defer arrived()
	var data mem.BufferSlice
	switch {
	case length <= maxMessageBytes:
		data, err = stream.Read(length)
		defer data.Free()
		arrived()
		if err == nil && isCompressed && unpacksTooLong(data) {
			packed := data.Reader()
			defer packed.Close()
			return s.recvPackedList(l, packed)
		}
	case isCompressed:
		return s.recvPackedList(l, &messageBody{stream, length})
	default:
		body := bufio.NewReaderSize(&messageBody{stream, length}, listChunkBytes)
		r := listReader{body: body, call: s.call}
		err = r.readAll()
		arrived()
		l.omitted = r.omitted
		data = mem.BufferSlice{mem.SliceBuffer(r.kept)}
	}
	if err != nil {
		return amidMessage(err)
	}
	return s.decode(data, l.message)
}

func (s *meteredServerStream) decode(data mem.BufferSlice, message any) error {
	// The codec tells a compressed message by its first bytes.
	if err := s.codec.Unmarshal(data, message); err != nil {
		return undecodable(err)
	}
	return s.codec.finish(s.Context(), s.call, message)
}

// amidMessage keeps the end of a stream within a message from passing for an orderly one.
func amidMessage(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return undecodable(io.ErrUnexpectedEOF)
	}
	return err
}

// messageBody reads one message from a stream.
type messageBody struct {
	stream    transportStream
	leftBytes int
}

func (b *messageBody) Read(p []byte) (int, error) {
	if b.leftBytes == 0 {
		return 0, io.EOF
	}
	data, err := b.stream.Read(min(len(p), b.leftBytes))
	if err != nil {
		return 0, amidMessage(err)
	}
	defer data.Free()
	b.leftBytes -= data.Len()
	return data.CopyTo(p), nil
}

// listReader encodes a message anew, without the elements that do not fit.
type listReader struct {
	body     *bufio.Reader
	call     meteredCall
	kept     []byte
	elements int
	omitted  []Omission
}

func (r *listReader) readAll() error {
	for {
		tag, err := binary.ReadUvarint(r.body)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := r.readField(tag); err != nil {
			return err
		}
		if len(r.kept) > maxMessageBytes || len(r.omitted) > maxOmissions {
			return errUnusableList
		}
	}
}

func (r *listReader) readField(tag uint64) error {
	// This is the field's length, or the value of a number.
	value, err := binary.ReadUvarint(r.body)
	if err != nil {
		return err
	}
	r.kept = protowire.AppendVarint(r.kept, tag)
	number, kind := protowire.DecodeTag(tag)
	if kind == protowire.VarintType {
		r.kept = protowire.AppendVarint(r.kept, value)
		return nil
	}
	if kind != protowire.BytesType || value >= 1<<32 {
		return errUnusableList
	}
	length := int(value)
	if number == listField {
		r.elements++
		if length > 0 && len(r.kept)+length > maxKeptBytes {
			return r.omit(length)
		}
	}
	if len(r.kept)+length > maxMessageBytes {
		return errUnusableList
	}
	r.kept = protowire.AppendVarint(r.kept, value)
	return r.consume(length, func(chunk []byte) { r.kept = append(r.kept, chunk...) })
}

func (r *listReader) omit(length int) error {
	head, err := r.body.Peek(min(length, binary.MaxVarintLen32))
	if err != nil {
		return err
	}
	number, kind, n := protowire.ConsumeTag(head)
	if n < 0 || kind != protowire.BytesType {
		return errUnusableList
	}
	empty := protowire.AppendBytes(protowire.AppendTag(nil, number, kind), nil)
	r.kept = protowire.AppendBytes(r.kept, empty)
	omission := Omission{Index: r.elements - 1, IsTooLarge: length > maxKeptBytes}
	r.omitted = append(r.omitted, omission)
	return r.consume(length, func(chunk []byte) {
		r.call.update(func(s *meteredStream) { s.discarded(len(chunk)) })
	})
}

// consume takes bytes as they arrive, so that a length which is only declared costs no memory.
func (r *listReader) consume(length int, use func(chunk []byte)) error {
	for length > 0 {
		chunk, err := r.body.Peek(min(length, listChunkBytes))
		if err != nil {
			return err
		}
		use(chunk)
		_, _ = r.body.Discard(len(chunk)) // It cannot fail after Peek.
		length -= len(chunk)
	}
	return nil
}
